package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.SnapshotSummary.CREATED_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.KEPT_MANIFESTS_COUNT;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_DELETE_FILES_PROP;
import static org.apache.iceberg.SnapshotSummary.TOTAL_FILE_SIZE_PROP;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import io.waybill.ledger.Rows;
import io.waybill.tables.commit.rebase.RebaseConsent;
import io.waybill.tables.files.Locations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.LocationUtil;
import org.jspecify.annotations.Nullable;

/**
 * What a few of a table's rows say of its size, at a cost that does not grow with its schemas, files or history. The
 * counts of files are those in the summary of main's head, and null where that lacks them.
 *
 * @param properties the table's own values of those that were asked for
 * @param onlyAppends whether every snapshot that main has had, expired ones too, is known to be an append
 * @param limitShare roughly how much of the {@link FileLimit} its whole history would take
 * @param snapshotsPerMilli how fast they came, since the start of its last {@link Window} or else of its history. It is 0
 *     for a short history
 * @param heldBySinks how many snapshots that window had to show for its sinks
 * @param isOutside whether its location is in none of the warehouses
 * @param hasSeenMerge whether one of its properties is {@link RebaseConsent#WITHDRAWN}
 */
public record TableCounts(
        long tableId,
        long version,
        Map<String, String> properties,
        @Nullable Long dataFiles,
        @Nullable Long deleteFiles,
        @Nullable Long bytes,
        @Nullable Long manifests,
        long snapshots,
        long expiredSnapshots,
        boolean onlyAppends,
        double limitShare,
        double snapshotsPerMilli,
        long heldBySinks,
        boolean isOutside,
        boolean hasSeenMerge) {

    /** No number or flag is longer, and a node holds these for every table. */
    private static final int MAX_VALUE_LENGTH = 32;

    /** A writer may put anything in a summary, and sums of smaller counts cannot overflow. */
    private static final long MAX_COUNT = 1L << 60;

    public static TableCounts read(
            Rows rows, long tableId, Head head, List<String> wantedProperties, List<String> warehouses) {
        JsonNode definition = definitionOf(rows, tableId);
        JsonNode properties = definition.path("properties");

        Lineage lineage = new Lineage(tableId, new Overlay(rows, List.of()));
        Long mainId = lineage.headOf(SnapshotRef.MAIN_BRANCH);
        Lineage.Landed main = mainId == null ? null : lineage.landed(mainId);
        byte[] snapshot = main == null ? new byte[0] : snapshotAt(rows, tableId, main.ordinal());
        Function<String, @Nullable Long> summary =
                main == null ? _ -> 0L : countsIn(parse(snapshot).path("summary"));
        Long created = summary.apply(CREATED_MANIFESTS_COUNT);
        Long kept = summary.apply(KEPT_MANIFESTS_COUNT);
        long snapshots = head.sizes()[ListKind.SNAPSHOTS.ordinal()];
        boolean compressed =
                !properties.path(TableProperties.METADATA_COMPRESSION).asText().equalsIgnoreCase("none");
        double limitShare = FileLimit.estimatedShare(rows, tableId, head, compressed, snapshot.length);
        long oldestHeld = head.window() == null ? 0 : head.window().sinks().serial();
        return new TableCounts(
                tableId,
                head.version(),
                select(properties, wantedProperties),
                summary.apply(TOTAL_DATA_FILES_PROP),
                summary.apply(TOTAL_DELETE_FILES_PROP),
                summary.apply(TOTAL_FILE_SIZE_PROP),
                created == null || kept == null ? null : Long.valueOf(created + kept),
                snapshots,
                head.snapshotsAdded() - snapshots,
                main == null || main.lastNonAppend() == 0,
                limitShare,
                limitShare == 0 ? 0 : pace(rows, lineage, head),
                oldestHeld == 0 ? 0 : Math.min(Sinks.MAX_STRETCH, head.snapshotsAdded() - oldestHeld + 1),
                isOutside(definition, warehouses),
                properties
                        .propertyStream()
                        .anyMatch(it -> RebaseConsent.isWithdrawal(
                                it.getKey(), it.getValue().asText())));
    }

    /**
     * Roughly how many snapshots a stock client would be shown. The stored window cannot tell, since it moves only when a
     * metadata file is written.
     */
    public long shownUnder(@Nullable WindowRule window) {
        if (window == null) {
            return snapshots;
        }
        long recent = Math.round(snapshotsPerMilli * window.ageMillis());
        return Math.min(snapshots, Longs.max(window.size(), recent, heldBySinks));
    }

    /** As {@link #isOutside()}, from the definition alone. */
    public static boolean isOutside(Rows rows, long tableId, List<String> warehouses) {
        return isOutside(definitionOf(rows, tableId), warehouses);
    }

    private static boolean isOutside(JsonNode definition, List<String> warehouses) {
        String location = definition.path("location").asText();
        return warehouses.stream()
                .noneMatch(root -> Locations.isUnder(LocationUtil.stripTrailingSlash(root), location));
    }

    private static JsonNode definitionOf(Rows rows, long tableId) {
        return parse(requireNonNull(rows.get(RowKind.DEFINITION.of(tableId).pack())));
    }

    private static double pace(Rows rows, Lineage table, Head head) {
        long from = Math.max(
                head.firstOrdinals()[ListKind.SNAPSHOTS.ordinal()],
                head.window() == null ? 0 : head.window().first());
        List<Entry> first = ListKind.SNAPSHOTS.page(rows, table.tableId(), head, from, Long.MAX_VALUE, 1);
        if (first.isEmpty()) {
            return 0;
        }
        long since = head.snapshotsAdded()
                - requireNonNull(table.landed(first.getFirst().snapshotId())).serial();
        return since
                / Math.max(
                        1000.0,
                        (double) head.updatedAtMillis() - first.getFirst().number("timestamp-ms"));
    }

    private static byte[] snapshotAt(Rows rows, long tableId, long ordinal) {
        return Entry.read(ordinal, requireNonNull(rows.get(ListKind.SNAPSHOTS.key(tableId, ordinal))))
                .json();
    }

    private static Function<String, @Nullable Long> countsIn(JsonNode summary) {
        return name -> {
            Long count = Longs.tryParse(summary.path(name).asText());
            return count == null || count < 0 || count > MAX_COUNT ? null : count;
        };
    }

    private static Map<String, String> select(JsonNode properties, List<String> names) {
        Map<String, String> selected = new HashMap<>();
        for (String name : names) {
            String value = properties.path(name).textValue();
            if (value != null) {
                selected.put(name, value.length() > MAX_VALUE_LENGTH ? "" : value);
            }
        }
        return Map.copyOf(selected);
    }

    private static JsonNode parse(byte[] json) {
        return JsonUtil.parse(new String(json, UTF_8), node -> node);
    }
}
