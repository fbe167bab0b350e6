package io.waybill.tables.state;

import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Tells a registered table how far its writers, Spark queries and Flink sinks had come, since a metadata file has no
 * trace of expired runs. For each, the highest number with a landing that the file does not show becomes the new
 * table's {@linkplain Runs horizon}. The numbers come from the tables with the same UUID. When such a table is erased its
 * highest numbers are kept under that UUID, so a register that comes years later still gets them.
 */
public final class RunHandover {
    private static final String SPARK = "spark ";
    private static final String FLINK = "flink ";

    private RunHandover() {}

    /** Keeps a Flink sink's highest checkpoint, which its records do not show, and which need not be its last. */
    public static void noteCheckpoint(Lineage table, Run sink, long number) {
        if (number > numberIn(table.rows().get(checkpointKey(table, sink)))) {
            table.rows()
                    .put(checkpointKey(table, sink), new Packer().number(number).pack());
        }
    }

    /** The edits that keep the numbers of a table which is being erased. */
    public static List<Edit> keep(Rows rows, long tableId, String uuid) {
        Lineage table = new Lineage(tableId, new Overlay(rows, List.of()));
        return highestNumbers(table.rows(), uuid, List.of(table), _ -> false).entrySet().stream()
                .<Edit>map(highest -> new Edit.Put(
                        highest.getKey().writeSeries(prefix(uuid)).pack(),
                        new Packer().number(highest.getValue()).pack()))
                .toList();
    }

    /**
     * Comes before the copy's own runs are recorded, so that no record below a horizon claims to list all landings.
     *
     * @param shown whether the metadata file has the snapshot with this id
     */
    public static void takeHorizons(Lineage copy, String uuid, List<Lineage> originals, Predicate<Long> shown) {
        highestNumbers(copy.rows(), uuid, originals, shown).forEach(new Runs(copy)::raiseHorizon);
    }

    /** Takes the receipt of each highest run that main's expired history has, since that is the one which is rerun. */
    public static void takeReceipts(Lineage copy, Lineage original) {
        SnapshotInfo oldest = copy.snapshot(copy.headOf(SnapshotRef.MAIN_BRANCH));
        if (oldest == null) {
            return;
        }
        for (SnapshotInfo at = oldest; at != null; at = copy.snapshot(at.parentId())) {
            oldest = at;
        }
        Runs ours = new Runs(copy);
        Runs theirs = new Runs(original);
        for (Run series : seriesOf(original)) {
            Run last = series.numbered(theirs.highestNumber(series));
            Receipt receipt = !last.rises() || last.number() == Runs.NONE ? null : theirs.receiptOf(last, oldest.id());
            if (receipt != null && ours.receiptOf(last, oldest.id()) == null) {
                // No version of the copy shows that snapshot.
                ours.record(
                        last,
                        copy.ancestry().placeOf(oldest.id()),
                        new Receipt(copy.tableId(), 0, 0, receipt.snapshotId(), receipt.sequenceNumber()));
            }
        }
    }

    /** By series, the highest with a landing that is not shown: in these tables, or in an erased one with the UUID. */
    private static Map<Run, Long> highestNumbers(
            Overlay rows, String uuid, List<Lineage> tables, Predicate<Long> shown) {
        Map<Run, Long> numbers = new LinkedHashMap<>();
        forEachName(rows, prefix(uuid), name -> {
            Run series = Run.readSeries(name);
            numbers.put(
                    series, numberIn(rows.get(series.writeSeries(prefix(uuid)).pack())));
        });
        for (Lineage table : tables) {
            Runs runs = new Runs(table);
            for (Run series : seriesOf(table)) {
                numbers.merge(series, Math.max(runs.horizonOf(series), highestCheckpoint(table, series)), Math::max);
            }
            forEachName(table.rows(), RowKind.RUN.of(table.tableId()), name -> {
                Run run = Run.read(name);
                if (run.rises() && !runs.snapshotsOf(run).allMatch(shown)) {
                    numbers.merge(run.numbered(0), run.number(), Math::max);
                }
            });
        }
        numbers.values().removeIf(number -> number < 0);
        return numbers;
    }

    /** Earlier releases kept only a Flink sink's last position, which ends with the number of its checkpoint. */
    private static long highestCheckpoint(Lineage table, Run series) {
        SinkCheckpoint last = series.rises() ? null : SinkCheckpoint.last(table, FLINK + series.name());
        return Math.max(
                last == null ? Runs.NONE : last.number(), numberIn(table.rows().get(checkpointKey(table, series))));
    }

    private static byte[] checkpointKey(Lineage table, Run sink) {
        return sink.writeSeries(RowKind.RUN_HORIZON.of(table.tableId()))
                .tag('c')
                .pack();
    }

    private static long numberIn(byte @Nullable [] row) {
        return row == null ? Runs.NONE : new Unpacker(row).number();
    }

    private static Set<Run> seriesOf(Lineage table) {
        Set<Run> all = new LinkedHashSet<>();
        Overlay rows = table.rows();
        long id = table.tableId();
        forEachName(rows, RowKind.HIGHEST_RUN.of(id), name -> all.add(Run.readSeries(name)));
        forEachName(rows, RowKind.RUN_HORIZON.of(id), name -> all.add(Run.readSeries(name)));
        forEachName(rows, RowKind.WRITER.of(id), name -> all.add(new Run(Run.Kind.WRITER, "", name.text(), 0)));
        forEachName(rows, RowKind.STREAM.of(id), name -> {
            String stream = name.text();
            if (stream.startsWith(SPARK)) {
                all.add(new Run(Run.Kind.SPARK, "", stream.substring(SPARK.length()), 0));
            } else if (stream.startsWith(FLINK)) {
                all.add(new Run(Run.Kind.FLINK, "", stream.substring(FLINK.length()), 0));
            }
        });
        return all;
    }

    private static void forEachName(Overlay rows, Packer prefix, Consumer<Unpacker> visitor) {
        int start = prefix.pack().length;
        rows.forEachKeyEverPut(
                prefix, key -> visitor.accept(new Unpacker(ByteBuffer.wrap(key, start, key.length - start))));
    }

    private static Packer prefix(String uuid) {
        return KeyTag.RUN_HANDOVER.key().text(uuid.toLowerCase(Locale.ROOT));
    }
}
