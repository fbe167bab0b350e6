package io.waybill.client.compaction;

import static java.util.Objects.requireNonNullElse;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;

/** What a copy of a manifest needs, and Iceberg's reader does not show. */
public final class ManifestEntries {
    private static final Schema ENTRY = new Schema(
            required(0, "status", Types.IntegerType.get()), optional(1, "snapshot_id", Types.LongType.get()));

    private static final int DELETED = 2;

    private ManifestEntries() {}

    /** Of its live entries, in order. */
    public static List<Long> snapshotIdsIn(ManifestFile manifest, FileIO io) throws IOException {
        List<Long> ids = new ArrayList<>();
        try (CloseableIterable<StructLike> entries = InternalData.read(FileFormat.AVRO, io.newInputFile(manifest))
                .project(ENTRY)
                .build()) {
            for (StructLike entry : entries) {
                if (!Objects.equals(entry.get(0, Integer.class), DELETED)) {
                    ids.add(requireNonNullElse(entry.get(1, Long.class), manifest.snapshotId()));
                }
            }
        }
        return ids;
    }
}
