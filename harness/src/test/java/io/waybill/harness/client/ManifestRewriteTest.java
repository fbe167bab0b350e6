package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.exceptions.ValidationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job like Spark's {@code rewrite_manifests} lands though the catalog has merged the manifests that it read. */
class ManifestRewriteTest extends OnACluster {
    private final List<DataFile> live = new ArrayList<>();
    private Table stream;
    private ManifestFile optimized;

    @BeforeEach
    void mergeEarly() {
        live.clear();
        observed.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "3")
                .commit();
        stream = client().table(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void aRewriteLandsBesideAStreamOfAppendsAndChangesNoEntry(String format) throws IOException {
        stream.updateProperties().set(TableProperties.FORMAT_VERSION, format).commit();
        RewriteManifests rewrite = plan(client());
        appendUntilMerged();
        List<String> before = entries();

        rewrite.set("job", "nightly").commit();

        assertThat(entries()).containsExactlyInAnyOrderElementsOf(before);
        assertThat(observed.currentSnapshot().summary()).containsEntry("job", "nightly");
        assertThat(manifests()).contains(optimized);
        assertHolds(observed, live);
    }

    @Test
    void aRewriteLandsThoughAnotherMergeOvertakesItsSecondTry() throws IOException {
        var overtaken = new AtomicBoolean();
        RewriteManifests rewrite = plan(client((attempt, wire) -> {
            if (attempt.call().path().endsWith("transactions/commit") && !overtaken.getAndSet(true)) {
                appendUntilMerged();
            }
            return wire.send(attempt);
        }));
        appendUntilMerged();

        rewrite.commit();

        assertThat(overtaken).isTrue();
        assertThat(manifests()).contains(optimized);
        assertHolds(observed, live);
    }

    @Test
    void aRewriteBringsBackNoFileThatWasDeletedMeanwhile() throws IOException {
        RewriteManifests rewrite = plan(client());
        appendUntilMerged();
        stream.newDelete().deleteFile(live.removeFirst()).commit();

        assertThatThrownBy(rewrite::commit).isInstanceOf(ValidationException.class);
        assertHolds(observed, live);
    }

    private RewriteManifests plan(WaybillCatalog catalog) throws IOException {
        append(1);
        append(1);
        Table table = catalog.table(name);
        RewriteManifests rewrite = table.rewriteManifests();
        ManifestWriter<DataFile> writer = ManifestFiles.write(
                TableUtil.formatVersion(table),
                table.spec(),
                table.io().newOutputFile(table.location() + "/metadata/" + UUID.randomUUID() + ".avro"),
                null);
        try (writer) {
            for (ManifestFile planned : table.currentSnapshot().dataManifests(table.io())) {
                rewrite.deleteManifest(planned);
                try (var files = ManifestFiles.read(planned, table.io(), table.specs())) {
                    files.forEach(file -> writer.existing(
                            file, planned.snapshotId(), file.dataSequenceNumber(), file.fileSequenceNumber()));
                }
            }
        }
        optimized = writer.toManifestFile();
        return rewrite.addManifest(optimized);
    }

    /** Until none of the present manifests is left. The catalog does not let a list grow without a merge. */
    private void appendUntilMerged() {
        List<ManifestFile> present = manifests();
        while (!Collections.disjoint(present, manifests())) {
            append(3);
        }
    }

    private void append(int files) {
        var append = stream.newAppend();
        for (int i = 0; i < files; i++) {
            live.add(file(stream));
            append.appendFile(live.getLast());
        }
        append.commit();
    }

    private List<ManifestFile> manifests() {
        observed.refresh();
        return observed.currentSnapshot().allManifests(observed.io());
    }

    /** Each file's snapshot id, sequence numbers and first row id. */
    private List<String> entries() throws IOException {
        observed.refresh();
        List<String> entries = new ArrayList<>();
        Table all = MetadataTableUtils.createMetadataTableInstance(observed, MetadataTableType.ENTRIES);
        try (var tasks = all.newScan().planFiles()) {
            for (FileScanTask task : tasks) {
                try (var rows = task.asDataTask().rows()) {
                    for (StructLike row : rows) {
                        entries.add(Stream.of(
                                        "data_file.file_path",
                                        "snapshot_id",
                                        "sequence_number",
                                        "file_sequence_number",
                                        "data_file.first_row_id")
                                .map(column -> all.schema()
                                        .accessorForField(
                                                all.schema().findField(column).fieldId())
                                        .get(row))
                                .toList()
                                .toString());
                    }
                }
            }
        }
        return entries;
    }
}
