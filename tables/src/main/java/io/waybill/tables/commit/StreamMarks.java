package io.waybill.tables.commit;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The marks that streaming sinks leave in their snapshots. A sink looks for its own last mark before it commits, and
 * relies on a conflict to make it look again, so a commit is never moved past a newer mark of its stream.
 */
public final class StreamMarks {
    /** A stream's last commit. */
    public record Mark(long serial, long snapshotId, long atMillis, String position) {
        public static Mark read(byte[] row) {
            Unpacker in = new Unpacker(row);
            return new Mark(in.number(), in.fixed(), in.number(), in.text());
        }
    }

    private StreamMarks() {}

    static boolean areIn(Map<String, String> summary) {
        return !positions(summary).isEmpty();
    }

    /** Whether one of the summary's streams has committed since the snapshot with this serial. */
    static boolean movedSince(Lineage table, Map<String, String> summary, long serial) {
        return positions(summary).keySet().stream()
                .map(stream -> last(table, stream))
                .anyMatch(mark -> mark != null && mark.serial > serial);
    }

    /** Notes the marks of the snapshot that the draft has just added. */
    static void admit(Draft draft, SnapshotInfo snapshot) {
        Lineage table = draft.lineage();
        positions(snapshot.summary()).forEach((stream, position) -> {
            Mark last = last(table, stream);
            // Once its snapshot has expired, the sink cannot find the mark and would commit the same batch again.
            if (last != null && covers(last.position, position) && !table.retains(last.snapshotId)) {
                Lineage.Landed landed = last.position.equals(position) ? table.landed(last.snapshotId) : null;
                throw Refusal.alreadyCommitted(
                        "Stream %s already committed %s, in snapshot %d"
                                .formatted(stream, last.position, last.snapshotId),
                        landed == null ? null : landed.receipt());
            }
            Packer mark =
                    new Packer().number(draft.lastSerial()).fixed(snapshot.id()).number(draft.nowMillis());
            table.rows().put(key(table, stream), mark.text(position).pack());
        });
    }

    /** Whether a stream that has come to one position has passed another: the same, or a lower number of the same run. */
    private static boolean covers(String reached, String position) {
        int number = reached.lastIndexOf(' ') + 1;
        Long last = Longs.tryParse(reached.substring(number));
        Long sent =
                position.startsWith(reached.substring(0, number)) ? Longs.tryParse(position.substring(number)) : null;
        return reached.equals(position) || (last != null && sent != null && sent < last);
    }

    private static @Nullable Mark last(Lineage table, String stream) {
        byte[] row = table.rows().get(key(table, stream));
        return row == null ? null : Mark.read(row);
    }

    /** Each stream that a summary names, with how far it has come. */
    private static Map<String, String> positions(Map<String, String> summary) {
        Map<String, String> positions = new TreeMap<>();
        summary.forEach((key, value) -> {
            if (key.equals("flink.job-id")) {
                // A job that is restored under a new id keeps its operator's.
                String checkpoint = summary.get("flink.max-committed-checkpoint-id");
                positions.put(
                        "flink " + summary.getOrDefault("flink.operator-id", value),
                        value + " checkpoint " + checkpoint);
            } else if (key.equals("spark.sql.streaming.queryId")) {
                positions.put("spark " + value, "epoch " + summary.get("spark.sql.streaming.epochId"));
            } else if (key.startsWith("kafka.connect.offsets.")) {
                positions.put(key, value);
            }
        });
        return positions;
    }

    private static byte[] key(Lineage table, String stream) {
        return RowKind.STREAM.of(table.tableId()).text(stream).pack();
    }
}
