package io.waybill.tables.manifest;

import static org.apache.iceberg.TableProperties.MANIFEST_MERGE_ENABLED;

import io.waybill.ledger.FormatLevel;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ShownProperties;
import java.util.function.Supplier;
import org.apache.iceberg.SnapshotRef;

/**
 * A commit that removes a file rewrites its whole manifest, so the catalog keeps a large table's manifests short. Iceberg's
 * library goes by bytes alone and would pack them together again, so it is told to leave all merging to the catalog. One
 * rule decides both. See journal/manifest-size.md.
 */
public final class LargeTables {
    /** The most that the catalog merges into one manifest of a large table. It splits one that has over twice as many. */
    public static final int FILES_PER_MANIFEST = 10_000;

    /** In capitals, since Iceberg's library would not send an owner's own {@code false} if it saw the same. */
    public static final ShownProperties NO_MERGING = ShownProperties.NONE.with(MANIFEST_MERGE_ENABLED, "FALSE");

    private LargeTables() {}

    /** Whether the catalog alone merges a table's manifests. An owner who says who merges is left to it. */
    public static boolean include(Definition table, long filesOnMain, Supplier<FormatLevel> format) {
        return filesOnMain > 2 * FILES_PER_MANIFEST
                && !table.properties().containsKey(MANIFEST_MERGE_ENABLED)
                && format.get().boundsManifests();
    }

    static boolean include(Draft table) {
        return include(
                table.definition(),
                filesOnMain(table.lineage()),
                () -> FormatLevel.of(table.lineage().rows().get(FormatLevel.key())));
    }

    /** As its manifest list counts them, whatever its summary says. */
    public static long filesOnMain(Lineage table) {
        Long main = table.headOf(SnapshotRef.MAIN_BRANCH);
        Lineage.Landed head = main == null ? null : table.landed(main);
        return head == null ? 0 : head.liveFiles();
    }
}
