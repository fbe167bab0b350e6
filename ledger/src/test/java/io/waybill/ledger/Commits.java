package io.waybill.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** Commands with the rows and sizes of the catalog's appends, for benchmarks: about 1.2 KB, and always applied. */
public final class Commits {
    public static final int TABLES = 30_000;

    private static final int VERSIONS_A_PAGE = 16;

    private final SplittableRandom random = new SplittableRandom();
    private final List<byte[]> snapshots =
            IntStream.range(0, 20_000).mapToObj(this::snapshot).toList();

    public static Command createTables() {
        List<Edit> edits = new ArrayList<>();
        for (int table = 0; table < TABLES; table++) {
            edits.add(new Edit.Put(name(table), new byte[5]));
            edits.add(new Edit.Put(changed(table), name(table)));
            edits.add(new Edit.Put(row(table, 'h').pack(), new byte[0]));
        }
        return new Command(null, List.of(), edits);
    }

    public static byte[] name(int table) {
        return new Packer().tag('n').text("freight").text("shipments" + table).pack();
    }

    /** The outcome is the worst case: nothing in it compresses. */
    public static Command.Claim claim(UUID key, SplittableRandom random) {
        byte[] outcome = new byte[37];
        random.nextBytes(outcome);
        return new Command.Claim(key, random.nextLong(), outcome);
    }

    public Command next(long nowMillis) {
        int table = random.nextInt(TABLES);
        byte[] snapshot = snapshots.get(random.nextInt(snapshots.size()));
        byte[] head = row(table, 'h').pack();
        UUID key = new UUID((nowMillis - random.nextInt(50)) << 16 | 0x7000, Long.MIN_VALUE | id() >>> 1);
        List<Edit> edits = new ArrayList<>(List.of(
                new Edit.Put(head, value(478)),
                new Edit.Put(row(table, 'i').fixed(id()).pack(), value(40)),
                new Edit.Put(row(table, 's').fixed(nowMillis).pack(), snapshot),
                new Edit.Note(row(table, 'f').fixed(id()).pack(), value(10))));
        if (random.nextInt(VERSIONS_A_PAGE) == 0) {
            edits.add(new Edit.Put(row(table, 'l').fixed(nowMillis).pack(), value(260)));
            edits.add(new Edit.Put(row(table, 'm').fixed(nowMillis).pack(), value(390)));
        }
        return new Command(
                claim(key, random),
                List.of(
                        new Condition.StartsWith(name(table), new byte[5]),
                        new Condition.StartsWith(changed(table), name(table)),
                        new Condition.StartsWith(head, new byte[0])),
                edits);
    }

    private static byte[] changed(int table) {
        return new Packer().tag('d').number(table).pack();
    }

    public static Packer row(int table, int kind) {
        return new Packer().tag('t').number(table * 7919L + (1 << 24)).tag(kind);
    }

    private byte[] snapshot(int n) {
        return """
            {"sequence-number":27,"snapshot-id":%1$d,"parent-snapshot-id":%2$d,"timestamp-ms":%3$d,"summary":{\
            "operation":"append","manifests-created":"1","manifests-kept":"7","manifests-replaced":"0",\
            "added-data-files":"1","added-records":"100","added-files-size":"64","changed-partition-count":"1",\
            "total-records":"3800","total-files-size":"2496","total-data-files":"38","total-delete-files":"0",\
            "total-position-deletes":"0","total-equality-deletes":"0","iceberg-version":"Apache Iceberg 1.12.0"},\
            "manifest-list":"s3://warehouse/freight/shipments-3fbc6029d6e84b7998f2f02ee9e965f6/t%4$d/metadata/\
            snap-%1$d-1-%5$s.avro","schema-id":0}""".formatted(id(), id(), 1_800_000_000_000L + n, n, UUID.randomUUID())
                .replaceAll("\"[a-z-]+\"", "__") // as names are abbreviated
                .getBytes(UTF_8);
    }

    /** A quarter is random, since real rows compress. */
    private byte[] value(int length) {
        byte[] value = new byte[length];
        for (int i = 0; i < length / 4; i++) {
            value[i] = (byte) random.nextInt();
        }
        return value;
    }

    private long id() {
        return random.nextLong(Long.MAX_VALUE);
    }
}
