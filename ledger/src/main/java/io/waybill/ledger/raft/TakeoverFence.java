package io.waybill.ledger.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a node whose cluster has been replaced, and lets it act only on a recent word from storage that it has not. The
 * claim of one of the {@link Epochs} outlasts that word, so it also stops a node that is paused or cut off.
 *
 * <p>The fence also watches which cluster was last restored or has last taken over. Any other, such as one that began empty since, deletes nothing.
 */
final class TakeoverFence {
    static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    /** For how long storage's word lets a node serve, and so how long a claim lasts. All releases must agree on it. */
    static final Duration READS_LAST = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(TakeoverFence.class);
    private static final String HOLDER = "taken-over-by";
    private static final Duration LOOK_WAIT = Duration.ofSeconds(2);
    /** For how long that word lets a voter confirm changes. */
    private static final Duration CHANGES_LAST = Duration.ofSeconds(3);

    private enum State {
        UNREAD,
        OPEN,
        SHUT
    }

    private final MarkStore storage;
    private final StorageLease lease;
    private final LongSupplier cluster;
    private final Consumer<String> halt;
    private final Object asking = new Object();
    private CompletableFuture<Void> looking = completedFuture(null);
    private volatile State state = State.UNREAD;
    private volatile boolean replaced;

    TakeoverFence(RaftConfig config, LongSupplier cluster, Consumer<String> halt) {
        this.storage = config.marks();
        // A claim leaves its notice where the cluster leaves its marks, so no further location can speak for that.
        this.lease = new StorageLease(config.clock(), () -> !isReplacedIn(storage));
        this.cluster = cluster;
        this.halt = halt;
    }

    /** Whether storage has answered, and names no other cluster. */
    boolean isOpen() {
        return state == State.OPEN && !replaced;
    }

    /** Whether storage has answered so lately that no claim can have been completed since. */
    boolean allowsReads() {
        return !replaced && lease.isYoungerThan(READS_LAST);
    }

    /** The same for a change, which a claim outlasts by far. */
    boolean allowsChanges() {
        return !replaced && lease.isYoungerThan(CHANGES_LAST);
    }

    /** Asks storage itself if the last word is too old for a change, as after a start, a pause or an outage. */
    void requireNotReplaced() {
        if (!allowsChanges()) {
            requireNoNotice();
        }
    }

    /** Asks storage in any case. */
    void requireNoNotice() {
        if (!lease.renew() || replaced) {
            throw new UnavailableException("A restored cluster has replaced this one");
        }
    }

    /** Never waits, and does not depend on a {@link #look}, which any location can hold up. */
    void renewLeaseSoon() {
        if (cluster.getAsLong() != DataDirectory.NONE) {
            lease.renewSoon();
        }
    }

    /** Completes after a look, or after a short wait for one. */
    synchronized CompletableFuture<Void> lookSoon() {
        if (looking.isDone()) {
            looking = CompletableFuture.runAsync(this::look, Engine.THREADS);
        }
        return looking.copy().completeOnTimeout(null, LOOK_WAIT.toMillis(), MILLISECONDS);
    }

    /** Names this cluster as the only one that may delete files. */
    void open() {
        synchronized (asking) {
            try {
                storage.locations().forEach(location -> location.write(HOLDER, Longs.toByteArray(cluster.getAsLong())));
            } catch (RuntimeException e) {
                throw new UnavailableException("Cannot record in the warehouse which cluster holds it: " + e);
            }
            state = State.OPEN;
        }
    }

    /** While a location does not answer, the last word stands, unless another has worse news. */
    void look() {
        synchronized (asking) {
            if (cluster.getAsLong() == DataDirectory.NONE) {
                return;
            }
            boolean allOpen = true;
            for (MarkStore location : storage.locations()) {
                try {
                    allOpen &= isOpenIn(location);
                } catch (RuntimeException e) {
                    allOpen = false;
                    LOG.debug("Cannot read {} in storage", HOLDER, e);
                }
            }
            if (allOpen) {
                state = State.OPEN;
            }
        }
    }

    /** Looks for the notice whoever has taken over, since a late write can bring an earlier name back. */
    private boolean isOpenIn(MarkStore location) {
        long own = cluster.getAsLong();
        boolean held = location.readNumber(HOLDER).orElse(own) == own;
        if (!held && state != State.SHUT) {
            state = State.SHUT;
            LOG.warn("Another cluster has taken the warehouse over, so this one deletes no files");
        }
        return !isReplacedIn(location) && held;
    }

    /** Halts the node if so. */
    private boolean isReplacedIn(MarkStore location) {
        String own = DataDirectory.name(cluster.getAsLong());
        String notice = Epochs.REPLACED + own;
        OptionalLong successor = location.readNumber(notice);
        if (successor.isPresent()) {
            replaced = true;
            try {
                Epochs.relay(storage, own, successor.getAsLong());
            } catch (RuntimeException e) {
                LOG.warn(
                        "Cannot note in the warehouse's first location that this cluster is replaced: {}",
                        e.toString());
            }
            halt.accept("A restored cluster has replaced this one, as _waybill/marks/" + notice
                    + " in the warehouse says. Use that cluster");
        }
        return replaced;
    }
}
