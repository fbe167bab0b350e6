package io.waybill.tables.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * A streaming sink's last commit to a branch, which the sink looks for when it restarts. Other branches may have that
 * snapshot too, by a fork or a fast-forward.
 *
 * @param position how far the stream had come
 * @param line the snapshot's {@linkplain Ancestry line}, or 0 if the row was written before lines were kept
 * @param hasUpserted whether the stream has ever committed delete files
 * @param principal the name of whoever committed it, or empty if that is not known
 * @param principalId its id, which earlier releases left empty
 */
public record SinkCheckpoint(
        String stream,
        long serial,
        long snapshotId,
        long atMillis,
        String position,
        String branch,
        long line,
        boolean hasUpserted,
        String principal,
        String principalId) {
    public static final String KAFKA_OFFSETS = "kafka.connect.offsets.";

    /** Each stream's last commit to each branch. */
    public static List<SinkCheckpoint> all(Rows rows, long tableId) {
        List<SinkCheckpoint> checkpoints = new ArrayList<>();
        RowKind.STREAM.forEach(rows, tableId, (name, row) -> checkpoints.add(read(name.text(), row)));
        return checkpoints;
    }

    /** The same, with the commits that are not yet decided. */
    public static List<SinkCheckpoint> all(Lineage table) {
        Packer streams = RowKind.STREAM.of(table.tableId());
        int start = streams.pack().length;
        Set<SinkCheckpoint> checkpoints = new LinkedHashSet<>();
        table.rows().forEachKeyEverPut(streams, key -> {
            byte[] row = table.rows().get(key);
            if (row != null) {
                checkpoints.add(read(new Unpacker(ByteBuffer.wrap(key, start, key.length - start)).text(), row));
            }
        });
        return List.copyOf(checkpoints);
    }

    /** The stream's last commit to any branch. */
    public static @Nullable SinkCheckpoint last(Lineage table, String stream) {
        byte[] row = table.rows().get(key(table, stream).pack());
        return row == null ? null : read(stream, row);
    }

    /** Makes this the stream's last commit. One to another branch moves aside, so the usual cost is one row. */
    public void record(Lineage table) {
        SinkCheckpoint last = last(table, stream);
        if (last != null && !last.branch.equals(branch)) {
            table.rows().put(key(table, stream).text(last.branch).pack(), last.row());
            table.rows().delete(key(table, stream).text(branch).pack());
        }
        table.rows().put(key(table, stream).pack(), row());
    }

    /** The number of a Flink sink's checkpoint, or -1 if it gave none. */
    public long number() {
        return requireNonNullElse(Longs.tryParse(position.substring(position.lastIndexOf(' ') + 1)), Runs.NONE);
    }

    /** A name can pass to a later principal, so it counts only where no id was kept. */
    public boolean isBy(String name, String id) {
        return principalId.isEmpty() ? principal.equals(name) : principalId.equals(id);
    }

    public boolean isSparks() {
        return position.startsWith("epoch ");
    }

    public boolean isFlinks() {
        return stream.startsWith("flink");
    }

    /** Flink commits the end of a bounded input under the highest number. */
    boolean isFinal() {
        return position.endsWith("checkpoint " + Long.MAX_VALUE);
    }

    /** What a Flink sink has in common with the jobs that it was restored from, each of which had another id. */
    String role() {
        return isFlinks() ? stream.replaceFirst(" [^/]*/", " ") + " " + branch : stream + " " + branch;
    }

    public boolean isKafkas() {
        return stream.startsWith(KAFKA_OFFSETS);
    }

    public Ancestry.Place place(Lineage table) {
        Lineage.Landed landed = line == 0 ? table.landed(snapshotId) : null;
        return landed != null ? landed.place() : new Ancestry.Place(line, serial);
    }

    private static SinkCheckpoint read(String stream, byte[] row) {
        Unpacker in = new Unpacker(row);
        return new SinkCheckpoint(
                stream,
                in.number(),
                in.fixed(),
                in.number(),
                in.text(),
                in.hasMore() ? in.text() : SnapshotRef.MAIN_BRANCH,
                in.hasMore() ? in.number() : 0,
                in.hasMore() && in.flag(),
                in.hasMore() ? in.text() : "",
                in.hasMore() ? in.text() : "");
    }

    private byte[] row() {
        Packer out = new Packer().number(serial).fixed(snapshotId).number(atMillis);
        return out.text(position)
                .text(branch)
                .number(line)
                .flag(hasUpserted)
                .text(principal)
                .text(principalId)
                .pack();
    }

    private static Packer key(Lineage table, String stream) {
        return RowKind.STREAM.of(table.tableId()).text(stream);
    }
}
