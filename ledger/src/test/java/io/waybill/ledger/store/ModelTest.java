package io.waybill.ledger.store;

import static io.waybill.ledger.store.Driver.DAY;
import static io.waybill.ledger.store.Driver.EPOCH;
import static io.waybill.ledger.store.Driver.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Command.Claim;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random commands over many days, in random batches, against a model that never batches, caches or forgets. Between
 * batches the store is restarted, loaded with keys, restored from a backup, or replaced by one that installs its checkpoint.
 */
class ModelTest {
    private static final int ROUNDS = 900;
    private static final byte[] END = {-1, -1, -1};

    private final Model model = new Model();
    private final List<UUID> keys = new ArrayList<>();
    private final MemoryBackend heap = new MemoryBackend();
    private Replica memory = new Replica(heap);
    private Random random;
    private long index;
    private int paths;

    @TempDir
    Path directory;

    private Node node;

    /** It fell behind some rounds ago, and its caches and filters know only what it saw. */
    private Node spare;

    private record Node(Path path, Store store) {
        static Node open(Path path) {
            return new Node(path, Store.open(path));
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("model.seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void bothBackendsAgreeWithTheModel(long seed) {
        random = new Random(seed);
        node = Node.open(newPath());
        spare = Node.open(newPath());
        List<Runnable> events = List.of(this::installInSpare, this::restart, this::loadKeys, this::restore);
        for (int round = 1; round <= ROUNDS; round++) {
            applyAndCompare(this::command, round % 100 == 1 ? 300 : 1 + random.nextInt(round % 20 == 0 ? 120 : 12));
            if (round % 75 == 0) {
                events.get((int) (seed + round / 75) % events.size()).run();
            } else if (random.nextInt(10) == 0) {
                // This writes the piles, which would otherwise answer most reads and hide the caches below them.
                node.store.raiseFormat();
            }
            compareReads(memory);
            compareReads(node.store);
        }
        assertThat(model.now - EPOCH).isGreaterThan(4 * DAY);
    }

    @AfterEach
    void close() {
        node.store.close();
        spare.store.close();
    }

    private void applyAndCompare(Supplier<Command> source, int commands) {
        List<Entry> entries = new ArrayList<>();
        List<Verdict> expected = new ArrayList<>();
        while (entries.size() < commands) {
            long time = model.now + (random.nextInt(8) == 0 ? random.nextInt(-2, 3) * HOUR / 4 : random.nextInt(9000));
            Command command = source.get();
            entries.add(Driver.entry(++index, time, command));
            expected.add(model.apply(command, time));
        }
        for (Replica replica : List.of(memory, node.store)) {
            assertThat(replica.apply(entries).stream().map(ModelTest::describe))
                    .isEqualTo(expected.stream().map(ModelTest::describe).toList());
        }
    }

    private void compareReads(Replica replica) {
        long seed = random.nextLong();
        List<String> expected = describe(model, new Random(seed));
        assertThat(replica.<List<String>>read(rows -> describe(rows, new Random(seed))))
                .isEqualTo(expected);
        assertThat(describe(replica.rows(), new Random(seed))).isEqualTo(expected);
        for (int i = 0; i < 10 && !keys.isEmpty(); i++) {
            UUID key = knownKey();
            assertThat(describe(replica.record(key))).isEqualTo(describe(model.record(key)));
        }
    }

    private void installInSpare() {
        Path checkpoint = newPath();
        node.store.checkpoint(checkpoint);
        spare.store.install(checkpoint);
        assertThat(spare.store.digest().join()).isEqualTo(memory.digest().join());
        Node behind = node;
        node = spare;
        spare = behind;
    }

    private void restart() {
        node.store.close();
        node = Node.open(node.path);
    }

    /** The keys are of the past two hours and the next, so some are in periods that the store has not begun. */
    private void loadKeys() {
        List<KeyLoader.Decision> decisions = new ArrayList<>();
        Batch batch = new Batch();
        for (long mintedAt = model.now - 2 * HOUR; mintedAt < model.now + HOUR; mintedAt += HOUR / 10) {
            Claim claim = new Claim(Driver.key(mintedAt, random), random.nextLong(), value());
            long decidedAt = Math.min(mintedAt, model.now);
            decisions.add(new KeyLoader.Decision(claim, decidedAt));
            KeyRecords.add(batch, claim, decidedAt);
            model.records.put(claim.key(), new KeyRecord(claim.fingerprint(), claim.outcome(), decidedAt));
            keys.add(claim.key());
        }
        heap.write(batch);
        node.store.close();
        KeyLoader.load(List.of(node.path), decisions.size(), n -> decisions.get((int) n), _ -> {});
        node = Node.open(node.path);
    }

    /** One key that was dated ahead is refused by name, which writes its record without the log. */
    private void restore() {
        Path backup = newPath();
        Path restored = newPath();
        Backups.save(node.store, backup);
        node.store.close();
        Backups.restore(backup, restored);
        node = Node.open(restored);
        UUID early = Driver.key(model.now + 12 * HOUR, random);
        node.store.prepare(List.of(early), 0, List.of());

        Batch batch = new Batch();
        KeyRecords.expire(heap, batch, early);
        Position.restoredFrom(heap).writeTo(batch);
        heap.write(batch);
        memory = new Replica(heap);

        model.records.put(early, new KeyRecord(0, new byte[0], 0));
        model.restoredAt = Model.AT_NEXT_ENTRY;
        keys.add(early);
        index = 0;
        applyAndCompare(() -> Driver.keyed(early), 1);
    }

    private Path newPath() {
        return directory.resolve("" + paths++);
    }

    private Command command() {
        return new Command(
                random.nextInt(4) == 0 ? null : new Claim(key(), random.nextLong(), Driver.bytes(3, random)),
                Stream.generate(this::condition).limit(random.nextInt(2)).toList(),
                Stream.generate(this::edit).limit(random.nextInt(5)).toList());
    }

    private UUID key() {
        if (!keys.isEmpty() && random.nextBoolean()) {
            return knownKey();
        }
        keys.add(Driver.key(model.now - (random.nextBoolean() ? 0 : random.nextInt(-40, 110) * HOUR / 4), random));
        return keys.getLast();
    }

    private UUID knownKey() {
        return keys.get(keys.size() - 1 - random.nextInt(Math.min(keys.size(), random.nextBoolean() ? 30 : 3000)));
    }

    private Condition condition() {
        return switch (random.nextInt(4)) {
            case 0 -> new Condition.Absent(row());
            case 1 -> new Condition.StartsWith(row(), value());
            case 2 -> new Condition.Empty(row(), row());
            default -> {
                byte[] prefix = row();
                yield new Condition.Empty(prefix, endOf(prefix));
            }
        };
    }

    private Edit edit() {
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> new Edit.Delete(row());
            // A deleted range turns the filters of a pile off and empties the row cache, so most days have none.
            case 3 -> model.now / DAY % 3 == 0 ? new Edit.DeleteRange(row(), row()) : new Edit.Delete(row());
            case 4 -> new Edit.Note(new byte[] {(byte) random.nextInt(256)}, value());
            case 5 -> new Edit.Add(row(), random.nextLong());
            default -> new Edit.Put(row(), value());
        };
    }

    private byte[] row() {
        return row(random);
    }

    /**
     * Few enough keys to collide, among them the empty one, prefixes of others, and bytes with the sign bit. Some are
     * longer than the prefixes and abbreviations that the store compares first.
     */
    private static byte[] row(Random random) {
        int shared = new int[] {0, 0, 3, 7}[random.nextInt(4)];
        byte[] key = new byte[shared + random.nextInt(3)];
        Arrays.fill(key, (byte) shared);
        for (int i = shared; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(4) * 85);
        }
        return key;
    }

    /** Some are too large to be cached as they are written, and some to be cached at all. */
    private byte[] value() {
        byte[] value = new byte[new int[] {0, 0, 1, 1, 1, 1, 100, 4200}[random.nextInt(8)]];
        Arrays.fill(value, (byte) random.nextInt(3));
        return value;
    }

    private static byte[] endOf(byte[] prefix) {
        return Arrays.compareUnsigned(prefix, new byte[] {-1}) >= 0 || prefix.length == 0
                ? END
                : new Packer().raw(prefix).packEnd();
    }

    private static List<String> describe(Rows rows, Random random) {
        List<String> lines = new ArrayList<>();
        rows.scan(new byte[0], END, (key, value) -> {
            assertThat(rows.get(key)).isEqualTo(value);
            return lines.add(describe(key) + describe(value));
        });
        for (int i = 0; i < 20; i++) {
            byte[] from = row(random);
            lines.add(describe(rows.get(from)));
            byte[] to = i % 4 == 0 ? row(random) : endOf(from);
            rows.scan(from, to, (key, value) -> lines.add(describe(key) + describe(value)) && random.nextBoolean());
            lines.add(describe(rows.note(new byte[] {(byte) random.nextInt(256)})));
        }
        return lines;
    }

    private static String describe(Verdict verdict) {
        return verdict instanceof Verdict.Duplicate(KeyRecord record) ? describe(record) : verdict.toString();
    }

    private static String describe(KeyRecord record) {
        return record == null
                ? "no record"
                : record.fingerprint() + describe(record.outcome()) + record.decidedAtMillis();
    }

    private static String describe(byte[] bytes) {
        return bytes == null || bytes.length < 10 ? Arrays.toString(bytes) : bytes.length + " of " + bytes[0];
    }

    private static final class Model implements Rows {
        static final long AT_NEXT_ENTRY = -1;

        private record Note(byte[] value, long time) {}

        private final Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        private final Map<byte[], Note> notes = new TreeMap<>(Arrays::compareUnsigned);
        private final Map<UUID, KeyRecord> records = new HashMap<>();
        long now = EPOCH;
        long restoredAt;
        private boolean started;

        Verdict apply(Command command, long time) {
            now = started ? Math.max(now, time) : time;
            started = true;
            restoredAt = restoredAt == AT_NEXT_ENTRY ? now : restoredAt;
            Claim claim = command.claim();
            if (claim != null && record(claim.key()) != null) {
                return new Verdict.Duplicate(record(claim.key()));
            }
            if (claim != null && (records.containsKey(claim.key()) || isTooOld(claim.key()))) {
                return new Verdict.Expired();
            }
            if (!command.conditions().stream().allMatch(condition -> condition.holds(this))) {
                return new Verdict.Stale();
            }
            for (Edit edit : command.edits()) {
                switch (edit) {
                    case Edit.Put put -> rows.put(put.key(), put.value());
                    case Edit.Delete delete -> rows.remove(delete.key());
                    case Edit.DeleteRange range -> rows.keySet().removeIf(key -> within(key, range.from(), range.to()));
                    case Edit.Add add -> rows.put(add.key(), add.appliedTo(rows.get(add.key())));
                    case Edit.Note note -> notes.put(note.key(), new Note(note.value(), now));
                    case Edit.Append _ -> throw new AssertionError("FeedTest has the model of the feed");
                }
            }
            if (claim != null) {
                records.put(claim.key(), new KeyRecord(claim.fingerprint(), claim.outcome(), now));
            }
            return new Verdict.Applied();
        }

        private boolean isTooOld(UUID key) {
            long mintedAt = key.getMostSignificantBits() >>> 16;
            return mintedAt + DAY <= now || mintedAt < restoredAt;
        }

        KeyRecord record(UUID key) {
            KeyRecord record = records.get(key);
            return record != null && now < record.decidedAtMillis() + DAY ? record : null;
        }

        @Override
        public byte[] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            for (var row : rows.entrySet()) {
                if (within(row.getKey(), from, to) && !visitor.test(row.getKey(), row.getValue())) {
                    return;
                }
            }
        }

        @Override
        public byte[] note(byte[] key) {
            Note note = notes.get(key);
            return note != null && now < note.time() + DAY ? note.value() : null;
        }

        private static boolean within(byte[] key, byte[] from, byte[] to) {
            return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
        }
    }
}
