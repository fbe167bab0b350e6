package io.waybill.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.store.Backlog.Pending;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogTest {
    private static final long NOW = 1_800_000_000_000L;

    private final List<Pending> arrived = new ArrayList<>();
    private Function<Command, List<Backlog.Place>> placing = _ -> List.of();
    private long index;

    @TempDir
    Path dir;

    @Test
    void theStoreIsAlwaysWhatTheLogWouldHaveMadeWithoutThePendingCommands() {
        IntStream.range(0, 200).forEach(seed -> runAtRandom(new Random(seed), "seed " + seed));
    }

    @Test
    void aCommandWaitsOnlyForThoseThatWroteWhatItTouches() {
        Replica store = Replica.inMemory();
        Backlog backlog = backlogOf(store);
        Command stuck = command(List.of(new Condition.Absent(bytes("grant"))), put(rowOf(1, "head")));
        Command sameTable = command(List.of(), new Edit.Note(rowOf(1, "file"), bytes("")));
        Command transaction = command(List.of(), put(rowOf(1, "other")), put(rowOf(2, "head")));
        Command afterIt = command(List.of(), put(rowOf(2, "other")));
        Command otherTable = command(List.of(), put(rowOf(3, "head")));
        Command revocation = command(List.of(), put(bytes("grant")));
        Stream.of(stuck, sameTable, transaction, afterIt, otherTable, revocation)
                .forEach(command -> backlog.decide(entryOf(command)));

        arrived.stream().skip(1).forEach(backlog::release);
        backlog.apply();

        assertThat(backlog.pending()).containsExactlyElementsOf(arrived.subList(0, 4));
        assertThat(contentOf(store.rows())).containsOnlyKeys(hex(rowOf(3, "head")), hex(bytes("grant")));
    }

    @Test
    void aCommandThatFreesANameWaitsForAllBeforeItInItsWarehouse() {
        Backlog backlog = backlogOf(Replica.inMemory());
        Stream.of(
                        command(List.of(new Condition.Absent(nameIn(1, "a"))), put(rowOf(1, "head"))),
                        drop(1, "b"),
                        drop(1, "c"),
                        drop(2, "b"))
                .forEach(command -> backlog.decide(entryOf(command)));

        arrived.stream().skip(1).forEach(backlog::release);
        backlog.apply();

        assertThat(backlog.pending()).containsExactlyElementsOf(arrived.subList(0, 3));
    }

    @Test
    void aBarrierOfEveryoneWaitsForEarlierCommandsUntilEachIsAppliedOrHasLapsed() {
        Backlog backlog = backlogOf(Replica.inMemory());
        decideInEveryonesLine(backlog, false, false, true, false, true);
        List.of(2, 3, 4).forEach(i -> backlog.release(arrived.get(i)));

        backlog.lapse(arrived.getFirst().timeMillis());
        backlog.apply();
        assertThat(backlog.pending()).containsExactly(arrived.get(0), arrived.get(1), arrived.get(2), arrived.get(4));

        backlog.release(arrived.get(1));
        backlog.apply();
        assertThat(backlog.pending()).containsExactly(arrived.getFirst());
    }

    @Test
    void anExcuseThatWaitsInEveryonesLineExcusesNothingUntilThatHasLapsed() {
        Backlog backlog = backlogOf(Replica.inMemory());
        decideInEveryonesLine(backlog, false, false, true);
        backlog.release(arrived.getLast());
        backlog.excuse(arrived.get(1), List.of(arrived.getLast()));

        backlog.apply();
        assertThat(backlog.pending()).hasSize(3);

        backlog.lapse(arrived.getFirst().timeMillis());
        backlog.apply();
        assertThat(backlog.pending()).containsExactly(arrived.getFirst());
    }

    /** One command a second, each to a table of its own. */
    private void decideInEveryonesLine(Backlog backlog, boolean... areBarriers) {
        for (boolean isBarrier : areBarriers) {
            placing = _ -> List.of(new Backlog.Place(Backlog.EVERYONE, isBarrier));
            byte[] command = Commands.encode(command(List.of(), put(rowOf(++index, "head"))));
            backlog.decide(List.of(new Entry(index, NOW + 1000 * index, ByteBuffer.wrap(command))));
        }
    }

    @Test
    void theJanitorsCommandForManyTablesTiesNoneToAnother() {
        Replica store = Replica.inMemory();
        Backlog backlog = backlogOf(store);
        byte[] changed = KeyTag.CHANGED.key().number(2).pack();
        Stream.of(
                        command(List.of(), put(rowOf(1, "head"))),
                        command(
                                List.of(new Condition.StartsWith(rowOf(1, "head"), bytes(""))),
                                new Edit.Delete(changed)),
                        command(List.of(), put(rowOf(2, "head")), put(changed)))
                .forEach(command -> backlog.decide(entryOf(command)));

        arrived.stream().skip(1).forEach(backlog::release);
        backlog.apply();

        assertThat(backlog.pending()).containsExactly(arrived.getFirst());
        assertThat(store.rows().get(changed)).isNotNull();
    }

    @Test
    void bookkeepingThatRequiresNoNameHoldsBackNoDropInTheFirstWarehouse() {
        Backlog backlog = backlogOf(Replica.inMemory());
        byte[] name = KeyTag.NAME.key().text("a").pack();
        Stream.of(
                        command(List.of(new Condition.Absent(rowOf(1, "head"))), put(rowOf(1, "head"))),
                        command(List.of(new Condition.Absent(name)), new Edit.Delete(name)))
                .forEach(command -> backlog.decide(entryOf(command)));

        backlog.release(arrived.getLast());
        backlog.apply();

        assertThat(backlog.pending()).containsExactly(arrived.getFirst());
    }

    @Test
    void aRowThatOnlyTellsOfChangesTiesNoCommandsTogether() {
        Backlog backlog = backlogOf(Replica.inMemory());
        Stream.of(
                        command(List.of(), put(bytes("grant")), put(bytes("stamp"))),
                        command(List.of(new Condition.StartsWith(bytes("stamp"), bytes(""))), put(bytes("name"))),
                        command(List.of(), put(bytes("other grant")), put(bytes("stamp"))))
                .forEach(command -> backlog.decide(entryOf(command)));

        arrived.stream().skip(1).forEach(backlog::release);
        backlog.apply();

        assertThat(backlog.pending()).containsExactly(arrived.getFirst());
    }

    @Test
    void anExcusedCommandIsAppliedOnlyWithItsExcuseEvenAfterARestart() {
        Replica store = Replica.inMemory();
        Backlog backlog = backlogOf(store);
        Stream.of(
                        command(List.of(), put(rowOf(1, "head"))),
                        command(List.of(), put(rowOf(2, "head"))),
                        command(List.of(), put(rowOf(1, "dropped")), put(rowOf(2, "head"))))
                .forEach(command -> backlog.decide(entryOf(command)));
        backlog.release(arrived.get(2));
        backlog.excuse(arrived.get(0), backlog.writersOf(rowOf(1, "dropped")));
        backlog.apply();
        assertThat(backlog.pending()).hasSize(3);

        backlog.save(dir.resolve("pending"));
        backlogOf(store).load(dir.resolve("pending"), true);
        assertThat(arrived).hasSize(5);

        backlog.excuse(arrived.get(1), List.of(arrived.get(2)));
        backlog.apply();
        assertThat(backlog.pending()).isEmpty();
    }

    @Test
    void aDamagedFileOfPendingCommandsIsRefused() throws IOException {
        Backlog backlog = backlogOf(Replica.inMemory());
        backlog.decide(entryOf(command(List.of(), put(bytes("row")))));
        Path file = dir.resolve("pending");
        backlog.save(file);
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        assertThatThrownBy(() -> backlogOf(Replica.inMemory()).load(file, true)).isInstanceOf(DamageException.class);
    }

    private void runAtRandom(Random random, String seed) {
        Replica cluster = Replica.inMemory();
        Replica store = Replica.inMemory();
        arrived.clear();
        Backlog backlog = backlogOf(store);
        List<Command> applied = new ArrayList<>();
        for (int step = 0; step < 60; step++) {
            Command command = draw(random, step);
            List<Entry> entry = entryOf(command);
            if (cluster.apply(entry).getFirst() instanceof Verdict.Applied) {
                applied.add(command);
            }
            backlog.decide(entry);
            while (!arrived.isEmpty() && random.nextInt(5) < 2) {
                backlog.release(arrived.remove(random.nextInt(arrived.size())));
            }
            backlog.apply();
            if (step == 30) {
                backlog.save(dir.resolve("pending"));
                arrived.clear();
                backlog = backlogOf(store);
                backlog.load(dir.resolve("pending"), true);
            }
            assertThat(contentOf(backlog.decidedRows())).as(seed).isEqualTo(contentOf(cluster.rows()));
            assertIsTheLogWithout(backlog, applied, store, seed);
        }
        arrived.forEach(backlog::release);
        backlog.apply();
        assertThat(backlog.pending()).as(seed).isEmpty();
        assertThat(backlog.bytes()).as(seed).isZero();
        assertThat(store.digest().join().hash())
                .as(seed)
                .isEqualTo(cluster.digest().join().hash());
    }

    private void assertIsTheLogWithout(Backlog backlog, List<Command> applied, Replica store, String seed) {
        Set<Long> pending = backlog.pending().stream()
                .map(it -> it.command().claim().fingerprint())
                .collect(Collectors.toSet());
        Replica model = Replica.inMemory();
        for (Command command : applied) {
            boolean isKept = !pending.contains(command.claim().fingerprint());
            assertThat(store.record(command.claim().key()) != null).as(seed).isEqualTo(isKept);
            if (isKept) {
                assertThat(model.apply(entryOf(command)).getFirst()).as(seed).isInstanceOf(Verdict.Applied.class);
            }
        }
        assertThat(contentOf(store.rows())).as(seed).isEqualTo(contentOf(model.rows()));
    }

    /** Its fingerprint tells it from the others, with some of which it shares its key. */
    private static Command draw(Random random, int step) {
        byte[] value = {(byte) random.nextInt(2)};
        List<Condition> conditions = Stream.<Condition>generate(() -> switch (random.nextInt(3)) {
                    case 0 -> new Condition.Absent(keyOf(random));
                    case 1 -> new Condition.StartsWith(keyOf(random), value);
                    default -> new Condition.Empty(bytes("b" + random.nextInt(9)), bytes("b" + random.nextInt(9)));
                })
                .limit(random.nextInt(2))
                .toList();
        List<Edit> edits = Stream.<Edit>generate(() -> switch (random.nextInt(8)) {
                    case 0 -> new Edit.Delete(keyOf(random));
                    case 1 -> new Edit.DeleteRange(bytes("b" + random.nextInt(9)), bytes("b" + random.nextInt(9)));
                    case 2 -> new Edit.Note(keyOf(random), value);
                    default -> new Edit.Put(keyOf(random), value);
                })
                .limit(1 + random.nextInt(2))
                .toList();
        UUID key = new UUID(NOW << 16, random.nextInt(150));
        return new Command(new Command.Claim(key, step, value), conditions, edits);
    }

    private static byte[] keyOf(Random random) {
        return random.nextBoolean() ? bytes("b" + random.nextInt(9)) : rowOf(random.nextInt(6), "" + random.nextInt(2));
    }

    private Backlog backlogOf(Replica store) {
        return new Backlog(store, new Backlog.Referee() {
            @Override
            public void arrived(Pending command, Rows before) {
                arrived.add(command);
            }

            @Override
            public List<Backlog.Place> placesOf(Command command) {
                return placing.apply(command);
            }

            @Override
            public boolean isHint(byte[] key) {
                return Arrays.equals(key, bytes("stamp"));
            }
        });
    }

    private List<Entry> entryOf(Command command) {
        return List.of(new Entry(++index, NOW, ByteBuffer.wrap(Commands.encode(command))));
    }

    private static Command command(List<Condition> conditions, Edit... edits) {
        return new Command(null, conditions, List.of(edits));
    }

    private static Command drop(long warehouse, String name) {
        return command(
                List.of(new Condition.Absent(nameIn(warehouse, name))), new Edit.Delete(nameIn(warehouse, name)));
    }

    private static byte[] nameIn(long warehouse, String name) {
        return KeyTag.IN_WAREHOUSE
                .key()
                .fixed(warehouse)
                .tag(KeyTag.NAME.value())
                .text(name)
                .pack();
    }

    private static Edit put(byte[] key) {
        return new Edit.Put(key, bytes(""));
    }

    private static byte[] rowOf(long table, String name) {
        return KeyTag.TABLE.key().number(table).text(name).pack();
    }

    private static Map<String, String> contentOf(Rows rows) {
        Map<String, String> all = new TreeMap<>();
        Stream.concat(
                        Stream.of(new Packer().tag('b'), new Packer().tag('g')),
                        IntStream.range(0, 6)
                                .mapToObj(table -> KeyTag.TABLE.key().number(table)))
                .forEach(part ->
                        rows.scan(part.pack(), part.packEnd(), (key, value) -> all.put(hex(key), hex(value)) == null));
        return all;
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
