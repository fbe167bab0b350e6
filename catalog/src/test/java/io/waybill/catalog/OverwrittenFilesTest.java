package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.KnownDirectories;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer overwrites a list or manifest that the catalog has checked, and the catalog carries none of that on. */
class OverwrittenFilesTest extends OnOneTable {
    private final Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
    private final DataFile theirs = Lake.file(other);
    private final DataFile first = Lake.file(table);
    private final DataFile second = Lake.file(table);

    @BeforeEach
    void fillBothTables() {
        other.newFastAppend().appendFile(theirs).commit();
        table.newFastAppend().appendFile(first).appendFile(second).commit();
    }

    @Test
    void noCommitBuildsOnAListThatNamesAForeignManifest() {
        long sound = table.currentSnapshot().snapshotId();
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        Snapshot head = table.currentSnapshot();
        List<Manifest> list = new ArrayList<>(listOf(head));
        list.addAll(listOf(other.currentSnapshot()));
        catalog.io.addFile(head.manifestListLocation(), ManifestListWriter.write(2, SnapshotInfo.of(head), list));
        catalog.failOver();

        assertThat(text(confined(Operation.APPEND, appendOf(Lake.file(table))))).contains("409", "overwritten");
        assertThat(text(call(Operation.APPEND, appendOf(Lake.file(table))))).contains("409", "overwritten");

        table.manageSnapshots().rollbackTo(sound).commit();
        assertThat(confined(Operation.APPEND, appendOf(Lake.file(table))).status())
                .isEqualTo(200);
    }

    /** The survey of a registered table reads only some of its lists, and so does not meet this manifest. */
    @Test
    void aCommitBuildsOnAManifestOfItsOwnFilesThatWasStagedElsewhere() {
        DataFile staged = Lake.file(table);
        String path = catalog.warehouse + "/staging/manifest.avro";
        table.newFastAppend().appendManifest(stagedAt(path, staged)).commit();
        Snapshot sound = table.currentSnapshot();
        assertThat(listOf(sound)).extracting(Manifest::path).contains(path);
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        table.newAppend().appendFile(Lake.file(table)).commit();
        assertThat(listOf(table.currentSnapshot())).extracting(Manifest::path).doesNotContain(path);
        registerAgain();
        catalog.owner.sweep(_ -> true);
        table.refresh();
        table.manageSnapshots().rollbackTo(sound.snapshotId()).commit();
        DataFile own = Lake.file(table);

        assertThat(confined(Operation.APPEND, appendOf(own)).status()).isEqualTo(200);

        table.refresh();
        assertThat(table.newScan().planFiles())
                .extracting(task -> task.file().location())
                .containsExactlyInAnyOrder(first.location(), second.location(), staged.location(), own.location());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeSparesAManifestThatARegisteredTableHadStagedInItsDirectory(boolean surveyedByAnEarlierRelease) {
        String path = other.location() + "/staged.avro";
        ManifestFile staged = stagedAt(path, Lake.file(table));
        other.newFastAppend().appendManifest(staged).commit();
        table.newFastAppend().appendManifest(staged).commit();
        table.updateProperties()
                .set("commit.manifest.min-count-to-merge", "2")
                .set("waybill.shared-location.enabled", "true")
                .commit();
        table.newAppend().appendFile(Lake.file(table)).commit();
        registerAgain();
        if (surveyedByAnEarlierRelease) {
            long id = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
            List<Edit> edits = new ArrayList<>(List.of(new Edit.Delete(new byte[] {'L', 0})));
            Footprint.removal(catalog.ledger.rows(), id).stream()
                    .filter(edit ->
                            edit instanceof Edit.Delete row && new String(row.key(), UTF_8).contains(other.location()))
                    .forEach(edits::add);
            catalog.ledger.propose(new Command(null, List.of(), edits)).join();
        }
        catalog.advance(Duration.ofHours(30));
        catalog.owner.sweep(Chore.DROPS, _ -> true);
        catalog.get(catalog.owner, Operation.DROP_TABLE, "other", Map.of("purgeRequested", "true"));

        catalog.advance(Duration.ofHours(30));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.files).contains(path);
    }

    @Test
    void aManifestWhosePathHasADotSegmentIsKnownOnlyWhereItsCommitPutIt() {
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        Overlay rows = new Overlay(catalog.ledger.rows(), List.of());
        Footprint.adopt(rows, id, table.location() + "/./metadata/first.avro");
        KnownDirectories known = KnownDirectories.of(new Lineage(id, rows));

        assertThat(known.contain(table.location() + "/./metadata/second.avro")).isTrue();
        assertThat(known.contain(table.location() + "/./metadata/../../other/m.avro"))
                .isFalse();
        assertThat(known.contain(table.location() + "/../other/m.avro")).isFalse();
    }

    @Test
    void aMergeLeavesAnOverwrittenManifestOut() {
        overwriteTheManifest(first, theirs);
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        int appends = 20;

        for (int i = 0; i < appends; i++) {
            assertThat(confined(Operation.APPEND, appendOf(Lake.file(table))).status())
                    .isEqualTo(200);
        }

        table.refresh();
        assertThat(listOf(table.currentSnapshot())).hasSizeLessThan(appends);
        assertThat(filesInTheCatalogsManifests()).doesNotContain(theirs.location());
    }

    @Test
    void aLaterCommitCannotCarryTheForeignFileOver() {
        overwriteTheManifest(first, theirs);
        Prepared delete = Prepared.of(
                catalog.table(NAME.name(), "writer"),
                draft -> draft.newDelete().deleteFile(first).commit());

        assertThat(confined(Operation.COMMIT_TABLE, delete.request()).status()).isEqualTo(403);
    }

    @Test
    void aLaterCommitCarriesOverAForeignFileThatAnAdminBroughtIn() {
        DataFile own = Lake.file(table);
        table.newFastAppend().appendFile(own).appendFile(theirs).commit();
        catalog.failOver();
        Prepared delete =
                Prepared.of(table, draft -> draft.newDelete().deleteFile(own).commit());

        TestCatalog.metadata(confined(Operation.COMMIT_TABLE, delete.request()));

        Lake.assertHolds(table, first, second, theirs);
    }

    @Test
    void aRebaseCopiesNoOverwrittenManifest() {
        Prepared compaction = Prepared.of(
                table,
                draft -> draft.newRewrite()
                        .deleteFile(first)
                        .addFile(Lake.file(table))
                        .commit());
        table.newDelete().deleteFile(second).commit();
        overwriteTheManifest(first, theirs);

        assertThat(text(confined(Operation.COMMIT_TABLE, compaction.request()))).contains("409", "overwritten");
    }

    /** One that is too large to hold is read from storage for its check, and again for its copy. */
    @Test
    void aLargeManifestCannotBeSwappedBeforeItIsCopied() {
        DataFile own = padded(Lake.file(table));
        Prepared append = Prepared.append(table, own);
        String path = listOf(append.snapshot()).getFirst().path();
        byte[] swapped = manifestOf(append.snapshot().snapshotId(), padded(theirs));
        land(Prepared.append(table, Lake.file(table)));
        AtomicInteger reads = new AtomicInteger();
        catalog.beforeRead = location -> {
            // After the read of its start, and the pass that checks its entries.
            if (location.equals(path) && reads.incrementAndGet() == 3) {
                catalog.io.addFile(path, swapped);
            }
        };

        Reply reply = confined(Operation.COMMIT_TABLE, append.request());

        table.refresh();
        assertThat(filesInTheCatalogsManifests()).doesNotContain(theirs.location());
        assertThat(reply.status()).isEqualTo(503);
    }

    private ManifestFile stagedAt(String path, DataFile file) {
        ManifestWriter<DataFile> writer = ManifestFiles.write(2, table.spec(), catalog.io.newOutputFile(path), null);
        try (writer) {
            writer.add(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toManifestFile();
    }

    private static DataFile padded(DataFile file) {
        byte[] noise = new byte[300 << 10];
        new Random(1).nextBytes(noise);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .copy(file)
                .withEncryptionKeyMetadata(ByteBuffer.wrap(noise))
                .build();
    }

    private void overwriteTheManifest(DataFile... files) {
        Snapshot head = table.currentSnapshot();
        catalog.io.addFile(listOf(head).getFirst().path(), manifestOf(head.snapshotId(), files));
        catalog.failOver();
    }

    private byte[] manifestOf(long snapshotId, DataFile... files) {
        InMemoryOutputFile out = new InMemoryOutputFile("manifest.avro");
        try (ManifestWriter<DataFile> writer = ManifestFiles.write(2, table.spec(), out, snapshotId)) {
            List.of(files).forEach(writer::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    private List<String> filesInTheCatalogsManifests() {
        List<String> files = new ArrayList<>();
        for (ManifestFile manifest : listOf(table.currentSnapshot())) {
            if (Manifests.isCatalogs(manifest.path())) {
                try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, catalog.io, table.specs())) {
                    reader.forEach(file -> files.add(file.location()));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        return files;
    }

    private List<Manifest> listOf(Snapshot snapshot) {
        String location = snapshot.manifestListLocation();
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            return ManifestListReader.read(location, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Reply confined(Operation operation, ObjectNode body) {
        Caller caller =
                catalog.caller("writer", catalog.newKey(), true).with(new Clearance(List.of(), true, null, true, null));
        return catalog.owner.handle(catalog.request(operation, NAME.name(), body.toString(), caller));
    }
}
