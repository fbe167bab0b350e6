package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.ManifestListWriter;
import io.waybill.tables.state.SnapshotInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer that names another table's manifest gets nothing of it, in a file or in a reply. */
class ConfinedWritersTest extends OnOneTable {
    private static final String TRUST = "waybill.unchecked-snapshots.enabled";

    private final Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
    private final DataFile theirs = Lake.file(other);

    @BeforeEach
    void fillTheOtherTable() {
        other.newFastAppend().appendFile(theirs).commit();
    }

    @Test
    void anAppendCopiesNoForeignManifest() {
        assertGetsNothing(Operation.APPEND, appendOfTheirManifest(), 403);
    }

    @Test
    void anAppendLearnsNoFilesOfAForeignTableWhoseUuidItAsserts() {
        ObjectNode append = appendOfTheirManifest();
        append.putArray("requirements")
                .addObject()
                .put("type", "assert-table-uuid")
                .put("uuid", other.uuid().toString());

        assertGetsNothing(Operation.APPEND, append, 422);
    }

    /** Under its own snapshot's id the manifest would be copied, and under the other's its files would be quoted. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRebaseCopiesAndQuotesNoForeignManifest(boolean asItsOwn) throws IOException {
        Prepared append = Prepared.append(table, Lake.file(table));
        Snapshot snapshot = append.snapshot();
        Manifest foreign = listOf(other.currentSnapshot()).getFirst();
        List<Manifest> list = new ArrayList<>(listOf(snapshot));
        list.add(asItsOwn ? foreign.addedBy(snapshot.snapshotId(), 1) : foreign);
        catalog.io.addFile(
                snapshot.manifestListLocation(), ManifestListWriter.write(2, SnapshotInfo.of(snapshot), list));
        land(Prepared.append(table, Lake.file(table)));

        assertGetsNothing(Operation.COMMIT_TABLE, append.request(), 403);
    }

    @Test
    void aRenumberedSnapshotIsNotWrittenIntoAForeignDirectory() {
        ObjectNode request = Prepared.append(table, Lake.file(table))
                .then(draft -> draft.updateProperties()
                        .set("write.metadata.path", other.location() + "/metadata")
                        .commit())
                .request();
        land(Prepared.of(
                table,
                draft -> draft.newFastAppend()
                        .appendFile(Lake.file(table))
                        .stageOnly()
                        .commit()));

        assertGetsNothing(Operation.COMMIT_TABLE, request, 403);
    }

    @Test
    void aConfinedCommitIsRebasedOverAManifestThatAnAdminBroughtIn() {
        DataFile first = Lake.file(table);
        DataFile rival = Lake.file(table);
        DataFile own = Lake.file(table);
        table.updateProperties()
                .set("write.metadata.path", catalog.warehouse + "/elsewhere")
                .commit();
        table.newFastAppend().appendFile(first).commit();
        table.updateProperties().remove("write.metadata.path").commit();
        Prepared append = Prepared.append(table, own);
        land(Prepared.append(table, rival));

        TestCatalog.metadata(confined(Operation.COMMIT_TABLE, append.request()));

        Lake.assertHolds(table, first, rival, own);
    }

    @Test
    void aRefusalTellsNothingOfATableWhoseUuidItAsserts() {
        ObjectNode run = TestCatalog.appendOf(PartitionSpec.unpartitioned(), Lake.file(other));
        run.putObject("writer").put("name", "redundancies").put("sequence", 7);
        String landed = TestCatalog.json(catalog.send(Operation.APPEND, "other", run.toString()))
                .get("snapshot-id")
                .asText();
        ObjectNode append = TestCatalog.appendOf();
        append.putObject("summary").put("source-snapshot-id", landed);
        append.putArray("requirements")
                .addObject()
                .put("type", "assert-table-uuid")
                .put("uuid", other.uuid().toString());

        assertThat(text(confined(Operation.APPEND, append)))
                .contains("422")
                .doesNotContain("redundancies", "sequence-number");
    }

    /** Waybill's Java client asks whether a run has landed by such an append. */
    @Test
    void anEntryWithoutAPathIsMalformedAndNotForbidden() {
        ObjectNode append = TestCatalog.appendOf();
        append.withArray("data-files").addObject();

        assertGetsNothing(Operation.APPEND, append, 400);
    }

    @Test
    void aForeignFileThatIsMissingIsRefusedLikeOneThatExists() {
        ObjectNode commit = Prepared.append(table, theirs).request();
        ObjectNode append = TestCatalog.appendOf(PartitionSpec.unpartitioned(), theirs);
        catalog.io.deleteFile(theirs.location());
        // After one failed check, the next ones end before their commits are built.
        assertThat(catalog.send(Operation.APPEND, NAME.name(), append.toString())
                        .status())
                .isEqualTo(400);

        assertThat(confined(Operation.COMMIT_TABLE, commit).status()).isEqualTo(403);
        assertThat(confined(Operation.APPEND, append).status()).isEqualTo(403);
    }

    @Test
    void aCommitWithAnotherFaultDoesNotShowWhetherAForeignFileExists() {
        ObjectNode commit = Prepared.append(table, theirs).request();
        snapshotIn(commit).put("schema-id", 99);
        // After one failed check, the next ones end before their commits are built.
        call(
                Operation.APPEND,
                appendOf(DataFiles.builder(table.spec())
                        .copy(theirs)
                        .withPath(theirs.location() + ".gone")
                        .build()));
        int whilePresent = confined(Operation.COMMIT_TABLE, commit).status();
        catalog.io.deleteFile(theirs.location());

        assertThat(confined(Operation.COMMIT_TABLE, commit).status()).isEqualTo(whilePresent);
    }

    @Test
    void anAppendOfAFaultyManifestDoesNotShowWhetherAForeignFileExists() throws IOException {
        ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, table.spec(), catalog.io.newOutputFile(table.location() + "/guess.avro"), null);
        try (writer) {
            writer.add(theirs);
        }
        ObjectNode append = TestCatalog.appendOf();
        append.remove("data-files");
        append.putArray("manifests").add(writer.toManifestFile().path());
        // A parent without its list is a fault that shows only after the check.
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        catalog.io.deleteFile(table.currentSnapshot().manifestListLocation());
        catalog.failOver();
        Reply whilePresent = confined(Operation.APPEND, append);
        catalog.io.deleteFile(theirs.location());

        assertThat(List.of(confined(Operation.APPEND, append), confined(Operation.APPEND, append), whilePresent))
                .extracting(Reply::status)
                .containsOnly(403);
    }

    @Test
    void aResendUnderAnotherPrincipalIsNotAppliedAgain() {
        String change = Prepared.of(
                        table,
                        draft -> draft.updateProperties().set("owner", "first").commit())
                .request()
                .toString();
        String key = catalog.newKey();
        assertThat(send("etl", key, change)).isEqualTo(200);
        table.refresh();
        table.updateProperties().set("owner", "later").commit();

        assertThat(send("etl-renamed", key, change)).isEqualTo(422);
        assertThat(send("etl", key, change)).isEqualTo(200);
        table.refresh();
        assertThat(table.properties()).containsEntry("owner", "later");
        assertThat(send("other", key, change.replace("first", "its own")))
                .as("another request under the same key")
                .isEqualTo(200);
    }

    private int send(String principal, String key, String change) {
        Caller caller = new Caller(principal, "client", key, UUID.fromString(catalog.newKey()), null);
        return catalog.owner
                .handle(catalog.request(Operation.COMMIT_TABLE, NAME.name(), change, caller))
                .status();
    }

    @Test
    void aKeyIdHidesNoPlainList() {
        table.updateProperties().set(TRUST, "true").commit();

        assertThat(confined(Operation.COMMIT_TABLE, withKeyId(Prepared.append(table, theirs)))
                        .status())
                .isEqualTo(403);
    }

    @Test
    void anEncryptedListHidesNoForeignFile() {
        Prepared append = Prepared.append(table, theirs);
        ObjectNode request = withKeyId(append);
        catalog.io.addFile(append.snapshot().manifestListLocation(), "AGS1".getBytes(UTF_8));

        assertThat(confined(Operation.COMMIT_TABLE, request).status()).isEqualTo(403);
    }

    @Test
    void onlyAnAdminCanTrustTheWritersOfAnEncryptedTable() {
        Prepared trust = Prepared.of(
                table, draft -> draft.updateProperties().set(TRUST, "true").commit());
        Prepared append = Prepared.append(table, Lake.file(table));
        ObjectNode request = withKeyId(append);
        catalog.io.addFile(append.snapshot().manifestListLocation(), "AGS1".getBytes(UTF_8));

        assertThat(confined(Operation.COMMIT_TABLE, trust.request()).status()).isEqualTo(403);
        TestCatalog.metadata(commit(trust));

        TestCatalog.metadata(confined(Operation.COMMIT_TABLE, request));
    }

    /** It overwrites whichever manifest the table names, so a copy in the table's directory would not help. */
    @Test
    @ExpectedToFail("Readers take manifests from storage, where their writer can overwrite them after the commit")
    void aManifestThatIsOverwrittenLaterBringsInNoForeignFile() throws IOException {
        Prepared append = Prepared.append(table, Lake.file(table));
        TestCatalog.metadata(confined(Operation.COMMIT_TABLE, append.request()));
        table.refresh();
        String foreign = listOf(other.currentSnapshot()).getFirst().path();
        try (InputStream in = catalog.io.newInputFile(foreign).newStream()) {
            catalog.io.addFile(listOf(table.currentSnapshot()).getFirst().path(), in.readAllBytes());
        }

        table.refresh();
        assertThat(table.newScan().planFiles())
                .noneMatch(task -> task.file().location().equals(theirs.location()));
    }

    private ObjectNode withKeyId(Prepared append) {
        TestCatalog.metadata(catalog.send(Operation.COMMIT_TABLE, NAME.name(), """
                {"requirements": [], "updates": [{"action": "upgrade-format-version", "format-version": 3},
                 {"action": "set-properties", "updates": {"encryption.key-id": "master"}},
                 {"action": "add-encryption-key", "encryption-key": {"key-id": "k", "encrypted-key-metadata": "AAAA"}}]}"""));
        ObjectNode request = append.request();
        ((ObjectNode) request.findValue("snapshot"))
                .put("key-id", "k")
                .put("first-row-id", 0)
                .put("added-rows", 1);
        return request;
    }

    private ObjectNode appendOfTheirManifest() {
        ObjectNode append = TestCatalog.appendOf();
        append.remove("data-files");
        append.putArray("manifests")
                .add(other.currentSnapshot().allManifests(catalog.io).getFirst().path());
        return append;
    }

    private List<Manifest> listOf(Snapshot snapshot) throws IOException {
        String location = snapshot.manifestListLocation();
        try (InputStream in = catalog.io.newInputFile(location).newStream()) {
            return ManifestListReader.read(location, in.readAllBytes());
        }
    }

    private void assertGetsNothing(Operation operation, ObjectNode body, int status) {
        int writes = catalog.writes.get();

        Reply reply = confined(operation, body);

        assertThat(reply.status()).as(text(reply)).isEqualTo(status);
        assertThat(text(reply)).doesNotContain(theirs.location());
        assertThat(catalog.writes).hasValue(writes);
    }

    private Reply confined(Operation operation, ObjectNode body) {
        Caller caller =
                catalog.caller("writer", catalog.newKey(), null).with(new Clearance(List.of(), true, null, true, null));
        return catalog.owner.handle(catalog.request(operation, NAME.name(), body.toString(), caller));
    }
}
