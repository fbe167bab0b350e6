package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Iceberg's overwrite knows only the partition specs of its start. It needs the others only if a merge has replaced the
 * manifest in which it found its file, and then it crashes before it sends anything.
 */
class OverwriteAcrossSpecsTest extends OnOneTable {
    private final List<DataFile> live = new ArrayList<>();

    @Test
    @ExpectedToFail(
            value = "an overwrite crashes if the table gets a new spec and the catalog merges while it runs",
            withExceptions = NullPointerException.class)
    void anOverwriteLandsAfterANewSpecAndAStreamOfAppends() {
        overtaken(table, this::appendAtEndpoint).commit();
    }

    @Test
    void anOverwriteLandsAfterANewSpecIfTheTableForbidsMerges() {
        table.updateProperties()
                .set(TableProperties.MANIFEST_MERGE_ENABLED, "false")
                .commit();

        overtaken(table, this::appendAtEndpoint).commit();

        Lake.assertHolds(table, live);
    }

    @Test
    void icebergAloneCrashesAfterMergingAppends() throws IOException {
        try (InMemoryCatalog plain = new InMemoryCatalog()) {
            plain.initialize("plain", Map.of("warehouse", "/plain"));
            plain.createNamespace(NAME.namespace());
            Table alone = plain.createTable(NAME, table.schema());
            OverwriteFiles late = overtaken(
                    alone,
                    two -> alone.newAppend()
                            .appendFile(two[0])
                            .appendFile(two[1])
                            .commit());

            assertThatNullPointerException().isThrownBy(late::commit).withMessageContaining("partitionType");
            assertThat(alone.currentSnapshot().operation()).isEqualTo("append");
        }
    }

    private void appendAtEndpoint(DataFile... files) {
        assertThat(call(Operation.APPEND, TestCatalog.appendOf(table.spec(), files))
                        .status())
                .isEqualTo(200);
    }

    /** An overwrite of a scanned file, after whose start come appends, a new spec and a file of that spec. */
    private OverwriteFiles overtaken(Table target, Consumer<DataFile[]> append) {
        target.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        target.newFastAppend().appendFile(Lake.file(target)).commit();
        DataFile scanned = target.newScan().planFiles().iterator().next().file();
        live.add(Lake.file(target));
        OverwriteFiles overwrite = target.newOverwrite().deleteFile(scanned).addFile(live.getLast());

        // Two files each, so that the scanned manifest is the smallest and the first to be merged.
        for (int i = 0; i < 12; i++) {
            DataFile[] two = {Lake.file(target), Lake.file(target)};
            append.accept(two);
            live.addAll(List.of(two));
        }
        target.refresh();
        target.updateSpec().addField("id").commit();
        live.add(Lake.describe(target).withPartitionPath("id=1").build());
        target.newFastAppend().appendFile(live.getLast()).commit();
        return overwrite;
    }
}
