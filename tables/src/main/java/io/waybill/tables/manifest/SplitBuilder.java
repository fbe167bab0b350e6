package io.waybill.tables.manifest;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;

/**
 * Builds as many manifests as it takes for each to have partition ranges that all readers agree on. Java takes each half
 * of a UUID as signed and others do not, so UUIDs of different signs go apart. Any other files go into one, until
 * that is full.
 */
public final class SplitBuilder {
    /** Each field multiplies the builders that are open at once by four. */
    private static final int MAX_UUID_FIELDS = 4;

    private final int[] uuidFields;
    private final Supplier<ManifestBuilder> newBuilder;
    private final long mostFiles;
    private final Map<Integer, ManifestBuilder> bySigns = new LinkedHashMap<>();
    private final List<NewManifest> built = new ArrayList<>();
    private long files;

    public SplitBuilder(PartitionSpec spec, Supplier<ManifestBuilder> newBuilder) {
        this(spec, Long.MAX_VALUE, newBuilder);
    }

    SplitBuilder(PartitionSpec spec, long mostFiles, Supplier<ManifestBuilder> newBuilder) {
        this.mostFiles = mostFiles;
        int[] all = uuidFields(spec);
        this.uuidFields = all.length <= MAX_UUID_FIELDS ? all : new int[0];
        this.newBuilder = newBuilder;
    }

    public static boolean givesRanges(PartitionSpec spec) {
        return spec.isPartitioned() && uuidFields(spec).length <= MAX_UUID_FIELDS;
    }

    /** The most manifests that one builder makes for a spec. */
    static int mostManifests(PartitionSpec spec) {
        int fields = uuidFields(spec).length;
        return fields <= MAX_UUID_FIELDS ? 1 << (2 * fields) : 1;
    }

    /** The builder to which a file belongs. Ask once for each. */
    public ManifestBuilder of(FileFields file) {
        int signs = 0;
        for (int field : uuidFields) {
            UUID value = file.partition.get(field, UUID.class);
            signs = 2 * signs + (value != null && value.getMostSignificantBits() < 0 ? 1 : 0);
            signs = 2 * signs + (value != null && value.getLeastSignificantBits() >= 0 ? 1 : 0);
        }
        if (files++ == mostFiles) {
            finishOpen();
            files = 1;
        }
        return bySigns.computeIfAbsent(signs, _ -> newBuilder.get());
    }

    public ManifestBuilder of(LiveFile live) {
        return of(live.file());
    }

    public List<NewManifest> build() {
        finishOpen();
        return built;
    }

    private void finishOpen() {
        bySigns.values().forEach(builder -> built.add(builder.build()));
        bySigns.clear();
    }

    private static int[] uuidFields(PartitionSpec spec) {
        List<Types.NestedField> fields = spec.partitionType().fields();
        int[] positions = {};
        for (int i = 0; i < fields.size(); i++) {
            if (fields.get(i).type() instanceof Types.UUIDType) {
                positions = Ints.concat(positions, new int[] {i});
            }
        }
        return positions;
    }
}
