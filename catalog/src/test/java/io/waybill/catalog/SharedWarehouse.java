package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.MarkStore;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.ledger.raft.archive.ArchiveConfig;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.archive.RestoreRequest;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Clusters of one real ledger and one catalog each, which use one warehouse in turn. Its time can skip ahead. */
final class SharedWarehouse implements AutoCloseable {
    /** The retention that stands for no archive. */
    static final Duration OFF = Duration.ZERO;

    static final Duration BRIEF = Duration.ofMinutes(1);
    static final Duration LONG = Duration.ofHours(2);

    /** It starts in the past, since Iceberg's library cannot commit to a table that is dated ahead of its clock. */
    final TestCatalog client = new TestCatalog(Duration.ofDays(-10));

    final Folder marks = new Folder();
    final Folder archive = new Folder();

    private final Path root;
    private final List<Cluster> clusters = new ArrayList<>();
    private final AtomicLong skippedNanos = new AtomicLong();
    private final MachineClock clock = new MachineClock() {
        @Override
        public long wallMillis() {
            return client.ledger.now();
        }

        @Override
        public long nanoTime() {
            return System.nanoTime() + skippedNanos.get();
        }

        // A short sleep is a pause between two polls of something that takes real time.
        @Override
        public void sleep(Duration time) {
            if (time.toSeconds() < 2) {
                MachineClock.system().sleep(time);
            } else {
                skip(time);
            }
        }
    };

    SharedWarehouse(Path root) {
        this.root = root;
    }

    /** A running cluster with a managed table that has one file. */
    Cluster found(Duration retention) {
        Cluster first = new Cluster(retention).start();
        await().until(first.ledger::mayDeleteFiles);
        new ClusterFormat(first.ledger, "n1").negotiate(Set.of("n1")).join();
        first.serve().send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"db\"]}");
        client.create(
                "t",
                Map.of(
                        "waybill.managed", "true",
                        "waybill.managed.grace-ms", "100",
                        "write.data.path", client.warehouse + "/data"));
        first.overwrite();
        first.catchUp();
        return first;
    }

    Cluster foundEmpty() {
        return new Cluster(OFF).start();
    }

    /** The new cluster is not started. */
    Cluster restore(Cluster named, Instant point, Fencing fencing, Duration retention) {
        Cluster next = new Cluster(retention);
        RaftLedger.restore(
                new RestoreRequest(named == null ? null : named.id, point, fencing, next.report::add),
                next.config().archive(new ArchiveConfig(archive, LONG)),
                new Restore.Observer() {
                    @Override
                    public void dropped(Command command) {}

                    @Override
                    public void restored(Rows rows, long timeMillis) {}
                });
        return next;
    }

    Cluster restore(Path backup, Duration retention) {
        return restore(backup, Fencing.EVEN_IF_RUNNING, retention);
    }

    Cluster restore(Path backup, Fencing fencing, Duration retention) {
        Cluster next = new Cluster(retention);
        RaftLedger.restore(backup, fencing, next.config());
        return next;
    }

    List<String> fenced() {
        return marks.list("replaced/");
    }

    @Override
    public void close() {
        clusters.forEach(Cluster::stop);
    }

    static ConditionFactory await() {
        return Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(20))
                .pollInSameThread()
                .dontCatchUncaughtExceptions();
    }

    void skip(Duration time) {
        skippedNanos.addAndGet(time.toNanos());
        client.advance(time);
    }

    /** On a loopback address of this process's own, so that no other takes the port while the node is down. */
    private static Member newMember() {
        long pid = ProcessHandle.current().pid();
        String host = "127.%d.%d.%d".formatted(64 + (pid >> 16), pid >> 8 & 0xFF, pid & 0xFF);
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
            return new Member("n1", host, 1, socket.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    final class Cluster {
        /** What the restore that made it has printed. */
        final List<String> report = new ArrayList<>();

        RaftLedger ledger;
        String id;

        private final Member member = newMember();
        private final Path directory = root.resolve("cluster" + clusters.size());
        private Duration retention;

        private Cluster(Duration retention) {
            this.retention = retention;
            clusters.add(this);
        }

        Cluster start() {
            ledger = RaftLedger.open(config());
            catchUp();
            id = DataDirectory.name(Long.parseUnsignedLong(ledger.cluster(), 16));
            awaitMark();
            return this;
        }

        void runOn() {
            skip(Duration.ofSeconds(5));
            catchUp();
            awaitMark();
        }

        private void awaitMark() {
            long now = clock.wallMillis();
            await().until(() -> marks.lastWriteIn(id + "/").orElse(0) >= now);
        }

        void stop() {
            if (ledger != null) {
                ledger.close();
                ledger = null;
            }
        }

        void restartWith(Duration newRetention) {
            stop();
            retention = newRetention;
            start();
        }

        /** Goes back to it, all but the last step, which is its own takeover. */
        void comeBack() {
            stop();
            marks.delete("replaced/" + id);
            start();
        }

        void takeOver(boolean haltRunning) {
            ledger.takeOver(haltRunning);
            catchUp();
        }

        boolean isArchived() {
            return !retention.equals(OFF);
        }

        Path save() {
            Path backup = root.resolve("backup-" + UUID.randomUUID());
            ledger.backup(backup);
            return backup;
        }

        /** A restore point that has all that was committed before the call, and nothing that is committed after it. */
        Instant point() {
            Instant point = Instant.ofEpochMilli(ledger.now());
            await().until(() -> ledger.now() > point.toEpochMilli());
            catchUp();
            return point;
        }

        /** Replaces the table's rows, and expires every earlier snapshot. */
        void overwrite() {
            DataFile file = client.newFile(0);
            serve().table("t", "writer")
                    .newOverwrite()
                    .overwriteByRowFilter(Expressions.alwaysTrue())
                    .addFile(file)
                    .commit();
            TableMetadata base = client.load("t");
            List<Long> earlier = base.snapshots().stream()
                    .map(Snapshot::snapshotId)
                    .filter(snapshot -> snapshot != base.currentSnapshot().snapshotId())
                    .toList();
            if (!earlier.isEmpty()) {
                new TestOperations(client, "t", "engine")
                        .commit(
                                base,
                                TableMetadata.buildFrom(base)
                                        .removeSnapshots(earlier)
                                        .build());
            }
        }

        /** Lets more than a brief retention pass, and deletes what is then due. */
        void collect() {
            sweep();
            for (int step = 0; step < 3; step++) { // The ledger's time would doubt one long leap.
                skip(Duration.ofSeconds(25));
                catchUp();
            }
            sweep();
        }

        Reply load() {
            return serve().get(client.owner, Operation.LOAD_TABLE, "t", Map.of());
        }

        Reply send(Request request) {
            return serve().owner.handle(request);
        }

        /** Has the client talk to this cluster. */
        TestCatalog serve() {
            client.owner = client.newNode(outwaitingStandstills(ledger));
            return client;
        }

        /** A busy machine can hold the log up for 10 s. Changes then rightly get 503, which this client does not resend. */
        private static Ledger outwaitingStandstills(Ledger real) {
            return Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
                if (method.getName().equals("standstillMillis")) {
                    return await().pollDelay(Duration.ZERO).until(real::standstillMillis, millis -> millis == 0);
                }
                try {
                    return method.invoke(real, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
        }

        /** Returns once the ledger's time has followed every skip, and the archive has that. */
        void catchUp() {
            long now = clock.wallMillis();
            await().until(() -> ledger.now() >= now - 1000
                    && ledger.standstillMillis() == 0
                    && ledger.status().ready());
            assertThat(ledger.propose(new Command(null, List.of(), List.of())).thenCompose(_ -> ledger.archived()))
                    .succeedsWithin(Duration.ofMinutes(1));
        }

        private void sweep() {
            catchUp();
            serve().owner.sweep(Chore.COLLECTION, _ -> true);
        }

        private RaftConfig config() {
            return new RaftConfig(member, List.of(member), directory, marks)
                    .clock(clock)
                    .patience(Duration.ofMinutes(2))
                    .onHalt(_ -> {})
                    .archive(retention.equals(OFF) ? null : new ArchiveConfig(archive, retention));
        }
    }

    final class Folder implements MarkStore {
        volatile Consumer<String> beforeWrite = _ -> {};

        private final Map<String, byte[]> stored = new ConcurrentHashMap<>();
        private final Map<String, Long> times = new ConcurrentHashMap<>();

        @Override
        public byte[] read(String name) {
            return stored.get(name);
        }

        @Override
        public void write(String name, byte[] mark) {
            beforeWrite.accept(name);
            times.put(name, clock.wallMillis());
            stored.put(name, mark);
        }

        @Override
        public List<String> list(String folder) {
            return stored.keySet().stream()
                    .filter(name -> name.startsWith(folder))
                    .sorted()
                    .toList();
        }

        @Override
        public void delete(String name) {
            stored.remove(name);
        }

        OptionalLong lastWriteIn(String folder) {
            return list(folder).stream().mapToLong(times::get).max();
        }

        @Override
        public OptionalLong stamp(String name) {
            beforeWrite.accept(name);
            return OptionalLong.empty();
        }
    }
}
