package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.waybill.ledger.Command;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node's ledger, replicated with Raft. Any node takes any call, whether or not it leads or votes. */
public final class RaftLedger implements Ledger, AutoCloseable {
    private final Store store;
    private final Replication replication;

    private RaftLedger(Store store, Replication replication) {
        this.store = store;
        this.replication = replication;
    }

    /** Opens the node's data and starts to look for its cluster. Calls made meanwhile wait, as through an election. */
    public static RaftLedger open(RaftConfig config) {
        DataDirectory directory = new DataDirectory(config.directory, config.self);
        Store store = Store.open(directory.store());
        try {
            return new RaftLedger(store, Replication.start(config, directory, store));
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /**
     * Makes a backup the start of a new cluster. Call it for one founder, whose directory is empty. The others start
     * empty and copy from it.
     */
    public static void restore(Path backup, RaftConfig config) {
        checkArgument(config.founders.contains(config.self), "Restore on one of the members, not on %s", config.self);
        DataDirectory directory = new DataDirectory(config.directory, config.self);
        checkState(
                directory.cluster() == DataDirectory.NONE && !Files.exists(directory.raft()),
                "%s is in use by a node. Restore into an empty directory",
                config.directory);
        Store.restore(backup, directory.store(), config.clock.millis());
        directory.join(DataDirectory.newCluster());
    }

    @Override
    public CompletableFuture<Verdict> propose(Command command) {
        return replication.proposer.propose(Commands.encode(command));
    }

    @Override
    public CompletableFuture<Void> sync() {
        return replication.reads.sync();
    }

    @Override
    public Rows rows() {
        return store.rows();
    }

    @Override
    public <T> T read(Function<Rows, T> reader) {
        return store.read(reader);
    }

    @Override
    public @Nullable KeyRecord record(UUID key) {
        return store.record(key);
    }

    @Override
    public long now() {
        return store.timeMillis();
    }

    /** Never waits for the disk or the network. */
    public RaftStatus status() {
        return replication.status();
    }

    public Store.Stats stats() {
        return store.stats();
    }

    public Membership membership() {
        return replication.membership;
    }

    /** By id, {@code index:hash} of each member's whole content at one new log position. Silent members are left out. */
    public Map<String, String> replicaHashes() {
        byte[] request = Digests.newRequest();
        await(replication.proposer.propose(request));
        return replication.digests.collect(request, status().roster().all());
    }

    /** Saves everything decided before the call, at one log position, into a new directory. Commits go on meanwhile. */
    public void backup(Path directory) {
        checkArgument(!Files.exists(directory), "%s already exists", directory);
        await(sync());
        store.checkpoint(directory);
    }

    /** Hands over leadership, if this node has it, and stops. */
    @Override
    public void close() {
        replication.handOver();
        crash();
    }

    /** Stops with no word to the other nodes. */
    void crash() {
        replication.close();
        store.close();
    }

    private static void await(CompletableFuture<?> future) {
        try {
            future.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Throwables.getRootCause(e));
            throw e;
        }
    }
}
