package io.waybill.catalog;

import static io.waybill.catalog.IdBounds.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No snapshot takes deletes away from a data file that it keeps, or keeps a file that it says it removes. */
class KeptDeletesTest {
    enum Kind {
        EQUALITY,
        GLOBAL_EQUALITY,
        POSITIONS_OF_A_PARTITION,
        POSITIONS_OF_A_FILE,
        POSITIONS_BY_BOUNDS,
        VECTOR
    }

    private final TestCatalog catalog = new TestCatalog();
    private final DataFile file = catalog.newFile(1);
    private final DataFile bystander = catalog.newFile(2);
    private Table table;

    @ParameterizedTest
    @EnumSource
    void aCleanUpLeavesDeletesThatStillApply(Kind kind) {
        DeleteFile deletes = fill(kind);

        rewrite().deleteFile(deletes).commit();

        assertThat(deletesOf(file)).containsExactly(deletes.location());
        assertThat(table.currentSnapshot().removedDeleteFiles(catalog.io))
                .as("what an expiry would delete")
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void soDoesACompactionOfAnotherFile(Kind kind) {
        DeleteFile deletes = fill(kind);
        DataFile output = catalog.newFile(2);

        rewrite().deleteFile(bystander).addFile(output).deleteFile(deletes).commit();

        Lake.assertHolds(table, file, output);
        assertThat(deletesOf(file)).containsExactly(deletes.location());
    }

    @ParameterizedTest
    @EnumSource
    void soDoesAStatementThatDeletesOtherRows(Kind kind) {
        DeleteFile deletes = fill(kind);
        DataFile neighbour = catalog.newFile(1);
        table.newAppend().appendFile(neighbour).commit();

        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .removeDeletes(deletes)
                .addDeletes(deletes(kind, neighbour))
                .commit();

        assertThat(deletesOf(file)).contains(deletes.location());
    }

    @ParameterizedTest
    @EnumSource
    void deletesGoWithTheLastFileThatTheyReach(Kind kind) {
        DeleteFile deletes = fill(kind);

        RewriteFiles rewrite = rewrite().deleteFile(file).addFile(catalog.newFile(1));
        if (kind == Kind.GLOBAL_EQUALITY) {
            rewrite.deleteFile(bystander);
        }
        rewrite.deleteFile(deletes).commit();

        assertThat(liveDeleteFiles()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void deletesGoForOthersInTheirPlace(Kind kind) {
        DeleteFile deletes = fill(kind);
        DeleteFile rewritten = deletes(kind, file);

        rewrite()
                .deleteFile(deletes)
                .addFile(rewritten, table.currentSnapshot().sequenceNumber())
                .commit();

        assertThat(deletesOf(file)).containsExactly(rewritten.location());
        assertThat(liveDeleteFiles()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void aFileThatARewriteAddsAgainMustKeepItsNumberAndItsDeletes(Kind kind) {
        DeleteFile deletes = fill(kind);

        assertThatThrownBy(rewrite().deleteFile(file).addFile(file)::commit)
                .hasMessageContainingAll("422", "Keep its number");
        rewrite().dataSequenceNumber(1).deleteFile(file).addFile(file).commit();

        assertThat(deletesOf(file)).containsExactly(deletes.location());
    }

    @Test
    void equalityDeletesGoIfTheirBoundsMissEveryFile() {
        table = catalog.create("t", Map.of());
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(file)
                        .withMetrics(ids(1, 3))
                        .build())
                .commit();
        DeleteFile deletes =
                describe(file).ofEqualityDeletes(1).withMetrics(ids(4, 4)).build();
        table.newRowDelta().addDeletes(deletes).commit();

        rewrite().deleteFile(deletes).commit();

        assertThat(liveDeleteFiles()).isZero();
    }

    @Test
    void positionDeletesGoOnceTheirFilesHaveVectors() {
        DeleteFile deletes = fill(Kind.POSITIONS_OF_A_PARTITION);
        table.updateProperties().set("format-version", "3").commit();
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addDeletes(deletes(Kind.VECTOR, file))
                .commit();

        rewrite().deleteFile(deletes).commit();

        assertThat(liveDeleteFiles()).isOne();
    }

    @Test
    void deletesStayInASpecWhoseColumnIsGone() {
        DeleteFile deletes = fill(Kind.POSITIONS_OF_A_PARTITION);
        table.updateSpec().removeField("part").commit();
        table.updateSchema().deleteColumn("part").commit();
        DeleteFile listed = table.snapshot(table.currentSnapshot().snapshotId())
                .addedDeleteFiles(catalog.io)
                .iterator()
                .next();

        rewrite().deleteFile(listed).commit();

        assertThat(deletesOf(file)).containsExactly(deletes.location());
    }

    @Test
    void aVectorThatLosesPositionsIsRefused() {
        fill(Kind.VECTOR);
        DeleteFile old =
                ScannedFiles.tasks(table, "main").get(file.location()).deletes().getFirst();
        DeleteFile larger = vectorOf(2);
        replace(old, larger);

        assertThatThrownBy(() -> replace(larger, vectorOf(1))).hasMessageContaining("fewer positions");
        assertThat(deletesOf(file)).containsExactly(larger.location());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GLOBAL_EQUALITY")
    void theManifestsOfOtherPartitionsAndOfNewerFilesStayUnread(Kind kind) {
        DeleteFile deletes = fill(kind);
        table.newFastAppend().appendFile(catalog.newFile(1)).commit();
        List<String> others = table.currentSnapshot().dataManifests(catalog.io).stream()
                .filter(it -> it.sequenceNumber() != 1)
                .map(ManifestFile::path)
                .toList();
        Prepared compaction = Prepared.of(
                table,
                it -> rewrite(it)
                        .deleteFile(file)
                        .addFile(catalog.newFile(1))
                        .deleteFile(deletes)
                        .commit());
        catalog.failOver();
        catalog.reads.clear();

        TestCatalog.metadata(
                catalog.send(Operation.COMMIT_TABLE, "t", compaction.request().toString()));

        assertThat(catalog.reads).doesNotContainAnyElementsOf(others);
        assertThat(others).hasSize(2);
        assertThat(liveDeleteFiles()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "100"})
    void oneEntryOfAFileThatCameLiveTwiceCannotBeRemoved(String countToMerge) {
        registerWithTwins(countToMerge);
        DataFile entry = table.newScan()
                .filter(Expressions.equal("part", 1))
                .planFiles()
                .iterator()
                .next()
                .file();

        for (Consumer<Table> removal : List.<Consumer<Table>>of(
                it -> it.newDelete().deleteFile(entry).commit(),
                it -> it.newOverwrite()
                        .deleteFile(entry)
                        .addFile(catalog.newFile(1))
                        .commit())) {
            assertThatThrownBy(() -> removal.accept(table)).hasMessageContainingAll("422", "keeps it live");
        }

        assertThat(Lake.live(table, "main"))
                .containsExactlyInAnyOrder(file.location(), file.location(), bystander.location());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothCan(boolean byPath) {
        registerWithTwins("100");

        if (byPath) {
            table.newDelete().deleteFile(file.location()).commit();
        } else {
            table.rewriteManifests()
                    .clusterBy(it -> it.partition().get(0, Integer.class))
                    .commit();
            table.newDelete()
                    .deleteFile(table.newScan()
                            .filter(Expressions.equal("part", 1))
                            .planFiles()
                            .iterator()
                            .next()
                            .file())
                    .commit();
        }

        Lake.assertHolds(table, bystander);
    }

    private void registerWithTwins(String countToMerge) {
        Table empty = catalog.create("t", Map.of("commit.manifest.min-count-to-merge", countToMerge));
        Prepared elsewhere = Prepared.append(empty, file, bystander)
                .then(it -> it.newFastAppend().appendFile(file).commit())
                .then(it -> it.newFastAppend().commit());
        String location = empty.location() + "/metadata/00009-elsewhere.metadata.json";
        TableMetadataParser.write(elsewhere.refresh(), catalog.io.newOutputFile(location));
        catalog.send(Operation.UNREGISTER_TABLE, "t", "");
        TestCatalog.metadata(catalog.register("t", location));
        table = catalog.table("t", "engine");
    }

    /** Two files, each in a manifest of its own, and then deletes for the first. */
    private DeleteFile fill(Kind kind) {
        table = catalog.create("t", Map.of("format-version", kind == Kind.VECTOR ? "3" : "2"));
        table.newFastAppend().appendFile(file).commit();
        table.newFastAppend().appendFile(bystander).commit();
        if (kind == Kind.GLOBAL_EQUALITY) {
            table.updateSpec().removeField("part").commit();
        }
        DeleteFile deletes = deletes(kind, file);
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .addDeletes(deletes)
                .commit();
        return deletes;
    }

    private DeleteFile deletes(Kind kind, DataFile target) {
        Map<Integer, ByteBuffer> path =
                Map.of(MetadataColumns.DELETE_FILE_PATH.fieldId(), StandardCharsets.UTF_8.encode(target.location()));
        return switch (kind) {
            case EQUALITY -> catalog.newDeletes(target, true, 2);
            case GLOBAL_EQUALITY -> describe(table.spec()).ofEqualityDeletes(1).build();
            case POSITIONS_OF_A_PARTITION ->
                describe(target).ofPositionDeletes().build();
            case POSITIONS_OF_A_FILE -> catalog.newDeletes(target, false, 2);
            case POSITIONS_BY_BOUNDS ->
                describe(target)
                        .ofPositionDeletes()
                        .withMetrics(new Metrics(1L, null, null, null, null, path, path))
                        .build();
            case VECTOR -> catalog.newDeletes(target, false, 3);
        };
    }

    private FileMetadata.Builder describe(DataFile target) {
        return describe(TestCatalog.SPEC).withPartition(target.partition());
    }

    private FileMetadata.Builder describe(PartitionSpec spec) {
        return FileMetadata.deleteFileBuilder(spec)
                .withPath(Lake.write(table))
                .withFileSizeInBytes(1)
                .withRecordCount(1);
    }

    private DeleteFile vectorOf(long positions) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .copy(deletes(Kind.VECTOR, file))
                .withReferencedDataFile(file.location())
                .withContentOffset(4)
                .withContentSizeInBytes(1)
                .withRecordCount(positions)
                .build();
    }

    private void replace(DeleteFile old, DeleteFile vector) {
        table.newRowDelta()
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .removeDeletes(old)
                .addDeletes(vector)
                .commit();
    }

    private RewriteFiles rewrite() {
        return rewrite(table);
    }

    private static RewriteFiles rewrite(Table table) {
        return table.newRewrite().validateFromSnapshot(table.currentSnapshot().snapshotId());
    }

    private Set<String> deletesOf(DataFile data) {
        return ScannedFiles.describe(ScannedFiles.tasks(table, "main"))
                .get(data.location())
                .deletes();
    }

    private int liveDeleteFiles() {
        table.refresh();
        return table.currentSnapshot().deleteManifests(catalog.io).stream()
                .mapToInt(it -> it.addedFilesCount() + it.existingFilesCount())
                .sum();
    }
}
