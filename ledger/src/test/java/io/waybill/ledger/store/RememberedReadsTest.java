package io.waybill.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Command;
import io.waybill.ledger.Derivation;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Family;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.RememberingLedger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.memory.MemoryLedger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A remembered derivation is always what a new one would give. */
class RememberedReadsTest {
    private static final byte[] NAME = KeyTag.NAME.key().text("a").pack();
    private static final byte[] HEAD = KeyTag.TABLE.key().number(300).tag('h').pack();
    private static final byte[] LINE = KeyTag.TABLE.key().number(300).tag('e').pack();

    private final AtomicLong clock = new AtomicLong(1_700_000_000_000L);
    private final AtomicInteger runs = new AtomicInteger();
    private final Ledger ledger = new RememberingLedger(new MemoryLedger(clock::get), 1 << 24);
    private final Derivation<ByteBuffer, String> row = new Derivation<>("row", (rows, key) -> {
        runs.incrementAndGet();
        return Arrays.toString(rows.get(key.array()));
    });

    @Test
    void agreesWithTheRowsThroughAnyEdits() {
        Random random = new Random(1);
        List<Derivation<List<ByteBuffer>, String>> derivations = List.of(
                new Derivation<>(
                        "get",
                        (rows, keys) -> Arrays.toString(rows.get(keys.getFirst().array()))),
                new Derivation<>(
                        "note",
                        (rows, keys) ->
                                Arrays.toString(rows.note(keys.getFirst().array()))),
                new Derivation<>("scan", (rows, keys) -> {
                    List<String> found = new ArrayList<>();
                    rows.scan(
                            keys.getFirst().array(),
                            keys.getLast().array(),
                            (key, value) -> found.add(Arrays.toString(key) + value[0]));
                    return found.toString();
                }));
        List<List<ByteBuffer>> ranges =
                Stream.generate(() -> anyRange(random)).limit(80).toList();
        for (int step = 0; step < 2000; step++) {
            List<ByteBuffer> range =
                    random.nextBoolean() ? anyRange(random) : ranges.get(random.nextInt(ranges.size()));
            byte[] key = range.getFirst().array();
            byte[] value = {(byte) step};
            apply(
                    switch (random.nextInt(8)) {
                        case 0 -> new Edit.Delete(key);
                        case 1 -> new Edit.DeleteRange(key, range.getLast().array());
                        case 2 -> new Edit.Note(key, value);
                        default -> new Edit.Put(key, value);
                    });
            clock.addAndGet(Duration.ofMinutes(10).toMillis());
            Rows rows = ledger.rows();
            for (List<ByteBuffer> keys : ranges) {
                derivations.forEach(it ->
                        assertThat(rows.derive(it, keys)).isEqualTo(it.reader().apply(rows, keys)));
            }
        }
    }

    @Test
    void aChangeOfAnotherFamilyCostsNoRead() {
        derive(ledger, LINE);
        apply(new Edit.Put(HEAD, new byte[1]));
        apply(new Edit.Put(NAME, new byte[1]));
        derive(ledger, LINE);

        assertThat(runs).hasValue(1);
    }

    @Test
    void aResultThatIsInUseKeepsItsSlotAgainstAFewOthers() {
        Ledger oneSlot = new RememberingLedger(new MemoryLedger(clock::get), 0);
        IntStream.range(0, 20).forEach(_ -> derive(oneSlot, LINE));

        IntStream.range(0, 10)
                .forEach(n ->
                        derive(oneSlot, KeyTag.NAME.key().text("crawled" + n).pack()));
        runs.set(0);
        derive(oneSlot, LINE);

        assertThat(runs).hasValue(0);
    }

    @Test
    void aChangeDuringTheDerivationIsNotMissed() {
        Derivation<String, Boolean> overtaken = new Derivation<>("overtaken", (rows, _) -> {
            boolean exists = rows.get(NAME) != null;
            apply(new Edit.Put(NAME, new byte[1]));
            return exists;
        });

        assertThat(ledger.rows().derive(overtaken, "")).isFalse();
        assertThat(ledger.rows().derive(overtaken, "")).isTrue();
    }

    @Test
    void whoeverSeesOneRowOfACommandIsNotGivenAnOlderValueOfAnother() {
        List<Runnable> duringWrite = new ArrayList<>();
        Backend stored = new MemoryBackend();
        Replica replica = new Replica(Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(stored, arguments);
            if (method.getName().equals("write")) {
                duringWrite.forEach(Runnable::run);
            }
            return result;
        }));
        Ledger node = on(replica);
        List<String> seen = new ArrayList<>(List.of(derive(node, NAME)));
        duringWrite.add(() -> seen.add(derive(node, NAME)));

        replica.apply(List.of(entry(new Edit.Put(NAME, new byte[] {7}))));

        assertThat(seen).containsExactly("null", "[7]");
    }

    @Test
    void anInstalledCheckpointEndsAllThatWasRemembered(@TempDir Path directory) {
        try (Store leader = Store.open(directory.resolve("leader"));
                Store follower = Store.open(directory.resolve("follower"))) {
            Ledger node = on(follower);
            assertThat(derive(node, NAME)).isEqualTo("null");
            leader.apply(List.of(entry(new Edit.Put(NAME, new byte[] {7}))));
            leader.checkpoint(directory.resolve("checkpoint"));

            follower.install(directory.resolve("checkpoint"));

            assertThat(derive(node, NAME)).isEqualTo("[7]");
        }
    }

    @Test
    void rowsAtOnePositionHaveNoStamps() {
        Function<Rows, Long> stamp = rows -> rows.stamp(Family.of(NAME));

        assertThat(ledger.read(stamp)).isEqualTo(Rows.NO_STAMP);
    }

    /** Short keys from few bytes, so that some end within a table's id, and ranges end on the borders of families. */
    private static List<ByteBuffer> anyRange(Random random) {
        byte[] alphabet = {(byte) KeyTag.TABLE.value(), (byte) (KeyTag.TABLE.value() + 1), (byte) 0x81};
        byte[] from = new byte[random.nextInt(1, 6)];
        for (int i = 0; i < from.length; i++) {
            from[i] = alphabet[i == 0 && random.nextBoolean() ? 0 : random.nextInt(alphabet.length)];
        }
        byte[] to = Arrays.copyOf(from, random.nextInt(1, from.length + 1));
        to[to.length - 1]++;
        return List.of(
                ByteBuffer.wrap(from), ByteBuffer.wrap(random.nextInt(4) == 0 ? Arrays.copyOf(to, to.length + 1) : to));
    }

    private String derive(Ledger node, byte[] key) {
        return node.rows().derive(row, ByteBuffer.wrap(key));
    }

    private void apply(Edit edit) {
        ledger.propose(new Command(null, List.of(), List.of(edit))).join();
    }

    private Entry entry(Edit edit) {
        return new Entry(1, clock.get(), ByteBuffer.wrap(Commands.encode(new Command(null, List.of(), List.of(edit)))));
    }

    private Ledger on(Replica replica) {
        Ledger reading = new ForwardingLedger(ledger) {
            @Override
            public Rows rows() {
                return replica.rows();
            }
        };
        return new RememberingLedger(reading, 1 << 20);
    }
}
