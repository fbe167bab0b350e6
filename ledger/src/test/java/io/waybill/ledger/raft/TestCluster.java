package io.waybill.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.raft.flow.Rounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Real ledgers in this process, on real disks and sockets, whose network, clocks and mark store a test controls. */
public final class TestCluster implements AutoCloseable {
    final Map<String, String> halts = new ConcurrentHashMap<>();
    final Map<String, Duration> clockOffsets = new ConcurrentHashMap<>();
    final TestTime time;
    final MemoryMarks marks;
    final List<Member> founders;
    UnaryOperator<RaftConfig> tuning = UnaryOperator.identity();
    Function<String, MarkStore> storageOf;

    private UnaryOperator<RaftConfig> commitRule = UnaryOperator.identity();
    private final Path root;
    private final Map<String, Member> members = new ConcurrentHashMap<>();
    private final Map<String, RaftLedger> running = new ConcurrentSkipListMap<>();
    private final Set<List<String>> blocked = ConcurrentHashMap.newKeySet();

    public static final class MemoryMarks implements MarkStore {
        final Map<String, byte[]> stored;
        final Set<String> lowered = ConcurrentHashMap.newKeySet();
        final Set<String> refusedReads = ConcurrentHashMap.newKeySet();
        final List<MarkStore> further = new CopyOnWriteArrayList<>();
        volatile boolean down;
        volatile Consumer<String> beforeWrite = _ -> {};
        volatile Consumer<String> beforeRead = _ -> {};
        /** The writes that are confirmed and never land. */
        volatile Predicate<String> swallows = _ -> false;

        volatile Consumer<String> beforeList = _ -> {};
        volatile Duration clockOffset = Duration.ZERO;
        private final InstantSource time;

        public MemoryMarks() {
            this(InstantSource.system());
        }

        MemoryMarks(InstantSource time) {
            this(time, new ConcurrentHashMap<>());
        }

        MemoryMarks(InstantSource time, Map<String, byte[]> stored) {
            this.stored = stored;
            this.time = time;
        }

        @Override
        public List<MarkStore> locations() {
            return Stream.concat(Stream.of(this), further.stream()).toList();
        }

        @Override
        public byte[] read(String name) {
            if (down) {
                refusedReads.add(name);
            }
            requireUp();
            beforeRead.accept(name);
            return stored.get(name);
        }

        @Override
        public void write(String name, byte[] mark) {
            requireUp();
            beforeWrite.accept(name);
            if (swallows.test(name)) {
                return;
            }
            byte[] before = stored.put(name, mark);
            if (name.matches("\\p{XDigit}{16}/.*") && before != null && index(mark) < index(before)) {
                lowered.add(name);
            }
        }

        @Override
        public void delete(String name) {
            requireUp();
            stored.remove(name);
        }

        @Override
        public OptionalLong stamp(String name) {
            requireUp();
            return OptionalLong.of(time.instant().plus(clockOffset).toEpochMilli());
        }

        static long index(byte[] mark) {
            Unpacker in = new Unpacker(mark);
            in.tag();
            return in.number();
        }

        @Override
        public List<String> list(String folder) {
            requireUp();
            beforeList.accept(folder);
            return stored.keySet().stream()
                    .filter(name -> name.startsWith(folder))
                    .toList();
        }

        /** As when an operator puts a new, empty location first. Returns the former one. */
        MemoryMarks moveToASecondLocation() {
            MemoryMarks former = new MemoryMarks();
            former.stored.putAll(stored);
            stored.clear();
            further.add(former);
            return former;
        }

        private void requireUp() {
            if (down) {
                throw new UncheckedIOException(new IOException("The mark store is down"));
            }
        }
    }

    TestCluster(Path root, int voters) {
        this(root, voters, new TestTime());
    }

    TestCluster(Path root, int voters, TestTime time) {
        this(root, voters, time, new ConcurrentHashMap<>());
    }

    /** @param storage what its mark store holds, which other clusters may share */
    TestCluster(Path root, int voters, TestTime time, Map<String, byte[]> storage) {
        this.root = root;
        this.time = time;
        this.marks = new MemoryMarks(time, storage);
        this.storageOf = _ -> marks;
        this.founders =
                IntStream.rangeClosed(1, voters).mapToObj(i -> member("n" + i)).toList();
    }

    static ConditionFactory await() {
        return Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(20))
                .dontCatchUncaughtExceptions();
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    /** Stale if the row exists, so a second copy of it would show. */
    static Command insert(String key, byte[] value) {
        return new Command(null, List.of(new Condition.Absent(bytes(key))), List.of(new Edit.Put(bytes(key), value)));
    }

    /** A command with nothing but a key, which is minted at a time. */
    static Command claim(long serial, Instant mintedAt) {
        UUID key = new UUID(mintedAt.toEpochMilli() << 16 | 0x7000, Long.MIN_VALUE | serial);
        return new Command(new Command.Claim(key, serial, bytes("outcome")), List.of(), List.of());
    }

    Member member(String id) {
        return members.computeIfAbsent(id, _ -> new Member(id, "127.0.0.1", freePort(), freePort()));
    }

    /** For a node that is to have another loopback address than the rest. */
    void place(String id, String host) {
        members.put(id, new Member(id, host, freePort(), freePort()));
    }

    Path directory(String id) {
        return root.resolve(id);
    }

    RaftConfig config(String id) {
        return tuning.apply(commitRule
                .apply(new RaftConfig(member(id), founders, directory(id), storageOf.apply(id)))
                .clock(time.machine(() -> clockOffsets.getOrDefault(id, Duration.ZERO)))
                .patience(Duration.ofSeconds(30))
                .mayReach(peer -> !blocked.contains(List.of(id, peer)))
                .onHalt(reason -> halts.put(id, reason)));
    }

    /** Sets the wall clocks of the founders and of storage, as a downtime or a suspension of all would. */
    void offsetAllClocks(Duration offset) {
        marks.clockOffset = offset;
        founders.forEach(founder -> clockOffsets.put(founder.id(), offset));
    }

    /** With false, the voters may vouch. */
    TestCluster markingEveryCommit(boolean value) {
        commitRule = config -> config.marksEveryCommit(value);
        return this;
    }

    TestCluster startAll() {
        founders.forEach(founder -> start(founder.id()));
        return awaitReady();
    }

    RaftLedger start(String id) {
        RaftLedger ledger = RaftLedger.open(config(id));
        running.put(id, ledger);
        return ledger;
    }

    /** A node that halts while it is still starting throws its reason. That goes into {@link #halts} too. */
    void startOrHalt(String id) {
        try {
            start(id);
        } catch (IllegalStateException halted) {
            halts.put(id, halted.getMessage());
        }
    }

    TestCluster awaitReady() {
        running.keySet().forEach(this::awaitReady);
        return this;
    }

    void awaitReady(String id) {
        await().untilAsserted(
                        () -> assertThat(node(id).status().problem()).as(id).isNull());
    }

    /** Waits until storage has a mark of all that a node now knows to be committed. */
    void awaitMarkOf(String id) {
        long index = node(id).status().commitIndex();
        await().until(() -> marks.stored.entrySet().stream()
                .anyMatch(mark -> mark.getKey().matches("\\p{XDigit}{16}/" + id + "(~.*)?")
                        && MemoryMarks.index(mark.getValue()) >= index));
    }

    /** Keeps the cluster busy until its next command can commit without marks. */
    TestCluster awaitVouching() {
        await().ignoreExceptions().until(this::vouchesAfterACommand);
        return this;
    }

    /** The same with the clocks stopped, so that no tick comes, and no voter seems idle or slow. */
    void stopTimeWhileVouching() {
        await().until(() -> {
            time.resume();
            awaitVouching();
            time.stop();
            // A voter that was about to close has done so by the time that a second command has committed.
            touch(leader());
            return vouchesAfterACommand();
        });
    }

    /** Skips the time for which voters go on vouching after storage has begun to fail. */
    void outlastVouching() {
        time.skip(Duration.ofMillis(3001));
    }

    private boolean vouchesAfterACommand() {
        String leader = leader();
        touch(leader);
        return Connection.engineOf(node(leader)).gate().countsVouches();
    }

    /** Commits a command that changes nothing after its first time. */
    void touch(String id) {
        node(id).propose(insert("touched", bytes(""))).join();
    }

    void awaitClosed(String... ids) {
        await().until(() -> Stream.of(ids).allMatch(this::isClosed));
    }

    boolean isClosed(String id) {
        return isClosedIn(marks, id);
    }

    /** Whether a location has no note of a node, or a closing mark for its highest. */
    static boolean isClosedIn(MemoryMarks location, String id) {
        return location.list("notes/").stream()
                .filter(name -> name.contains("/" + id + "/"))
                .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .map(name -> location.stored.containsKey(name.replace("notes/", "closings/")))
                .orElse(true);
    }

    RaftLedger node(String id) {
        return running.get(id);
    }

    List<String> ids() {
        return List.copyOf(running.keySet());
    }

    String leader() {
        return await().until(
                        () -> ids().stream()
                                .filter(id -> id.equals(node(id).status().leader()))
                                .toList(),
                        leaders -> leaders.size() == 1)
                .getFirst();
    }

    List<String> others(String id) {
        return ids().stream().filter(other -> !other.equals(id)).toList();
    }

    void crash(String... ids) {
        Stream.of(ids).map(running::remove).toList().parallelStream().forEach(RaftLedger::crash);
    }

    void stop(String id) {
        running.remove(id).close();
    }

    void block(String from, String to) {
        blocked.add(List.of(from, to));
    }

    void unblock(String one, String other) {
        blocked.removeAll(List.of(List.of(one, other), List.of(other, one)));
    }

    void isolate(String id) {
        members.keySet().forEach(other -> {
            block(id, other);
            block(other, id);
        });
    }

    void heal() {
        blocked.clear();
    }

    void write(String id, String key) {
        assertThat(node(id).propose(insert(key, bytes(key))).join()).isEqualTo(new Verdict.Applied());
    }

    /** Proposes a row that cannot be committed now, and returns once it is in the log of every running node. */
    void proposeInVain(String id, String key) {
        long before = Connection.engineOf(node(id)).lastEntry().getIndex();
        var _ = node(id).propose(insert(key, bytes("")));
        await().until(() -> running.values().stream()
                .allMatch(node -> Rounds.haveAProposalAfter(before, Connection.engineOf(node))));
    }

    boolean has(String id, String key) {
        node(id).sync().join();
        return node(id).rows().get(bytes(key)) != null;
    }

    void assertReplicasAgree() {
        awaitReady();
        // A node that is slow to hash is left out, so all are asked again. They must agree each time.
        List<Set<String>> seen = new ArrayList<>();
        await().until(() -> {
            Map<String, String> hashes = node(leader()).replicaHashes();
            seen.add(Set.copyOf(hashes.values()));
            return hashes.keySet().equals(Set.copyOf(ids()));
        });
        assertThat(seen).allSatisfy(hashes -> assertThat(hashes).hasSizeLessThan(2));
    }

    static void delete(Path directory) throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Like cp, skips the files that vanish meanwhile. */
    static void copy(Path from, Path to) throws IOException {
        try {
            Files.copy(from, to);
            for (Path child : Files.isDirectory(to) ? MoreFiles.listFiles(from) : List.<Path>of()) {
                copy(child, to.resolve(child.getFileName()));
            }
        } catch (NoSuchFileException _) {
            // the node is running
        }
    }

    @Override
    public void close() {
        crash(ids().toArray(String[]::new));
    }

    static int freePort() {
        return TestPorts.next();
    }
}
