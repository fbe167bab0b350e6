package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored table whose heads lack files, or get them back. */
class RestoredHeadsTest extends OnOneTable {
    private final DataFile live = Lake.file(table);
    private final Snapshot first = land(Prepared.append(table, live)).snapshot();
    private final String manifest = first.allManifests(catalog.io).getFirst().path();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mainCannotBeRolledBackToASnapshotThatLacksAManifest(boolean datedAhead) {
        String lost = datedAhead ? manifestDatedAhead("main") : manifest;
        long broken = table.currentSnapshot().snapshotId();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(lost);
        restore();
        giveUpBrokenSnapshots();

        Reply rollback = call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                  {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(broken));

        assertThat(rollback.status()).isIn(400, 409);
        assertThat(catalog.load(NAME.name()).currentSnapshot()).isEqualTo(table.currentSnapshot());
        assertThat(appendTo("main")).isEqualTo(200);
    }

    @Test
    void aTableWhoseFilesComeBackAfterTheTakeoverIsMendedThen() throws IOException {
        catalog.io.deleteFile(catalog.load(NAME.name()).metadataFileLocation());
        byte[] content = takeAway(manifest);
        restore();
        catalog.owner.sweep(_ -> true);

        catalog.io.addFile(manifest, content);
        catalog.advance(Duration.ofHours(1));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.io.fileExists(catalog.load(NAME.name()).metadataFileLocation()))
                .isTrue();
    }

    @Test
    void aBranchThatLacksAManifestTakesNoFileTwice() {
        table.manageSnapshots().createBranch("audit").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.advance(Duration.ofHours(50));
        catalog.io.deleteFile(manifest);
        restore();

        assertThat(call(Operation.APPEND, appendOf(live).put("branch", "audit")).status())
                .isIn(422, 503);
    }

    @Test
    void aTableWhoseManifestHasJustComeBackTakesNoFileTwice() throws IOException {
        catalog.advance(Duration.ofHours(50));
        byte[] content = takeAway(manifest);
        catalog.failOver();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        catalog.io.addFile(manifest, content);

        assertThat(call(Operation.APPEND, appendOf(live)).status()).isIn(422, 503);
    }

    @Test
    void aTableWhoseBranchLacksAManifestTakesNoSnapshotUntilItIsAccepted() {
        table.manageSnapshots().createBranch("audit").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(manifest);
        restore();

        assertThat(appendTo("audit")).isEqualTo(503);
        assertThat(appendTo("main")).isEqualTo(503);

        assertThat(call(Operation.ACCEPT_TABLE, "").status()).isEqualTo(204);
        assertThat(appendTo("main")).isEqualTo(200);
        assertThat(catalog.load(NAME.name()).ref("audit").snapshotId()).isEqualTo(first.snapshotId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"main", "audit"})
    void aHeadThatIsDatedAheadIsSearchedToo(String branch) {
        catalog.io.deleteFile(manifestDatedAhead(branch));
        restore();
        catalog.advance(Duration.ofHours(9));

        assertThat(appendTo(branch)).isEqualTo(503);
    }

    @Test
    void aHeadThatIsDatedAheadIsSearchedIfTheRestoreFollowsItAtOnce() {
        catalog.io.deleteFile(manifestDatedAhead("main"));
        catalog.advance(Duration.ofSeconds(1));
        catalog.owner = catalog.newNode(catalog.asRestored());

        assertThat(appendTo("main")).isEqualTo(503);
    }

    /** A node of an earlier release lets such a commit through. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "audit"})
    void aHeadIsSearchedThoughTheTableHasChangedSinceTheRestore(String branch) {
        catalog.io.deleteFile(manifestDatedAhead(branch));
        restore();
        catalog.advance(Duration.ofHours(1));
        String change =
                "{\"requirements\": [], \"updates\": [{\"action\": \"set-properties\", \"updates\": {\"a\": \"b\"}}]}";
        TestCatalog.metadata(catalog.other.handle(catalog.request(Operation.COMMIT_TABLE, NAME.name(), change)));

        assertThat(appendTo(branch)).isEqualTo(503);
        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(422);
    }

    @Test
    void aTableThatHasLostItsDataIsRefusedUntilThatIsBack() throws IOException {
        byte[] content = takeAway(live.location());
        restore();

        assertThat(appendTo("main")).isEqualTo(503);
        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(422);

        catalog.io.addFile(live.location(), content);
        assertThat(appendTo("main")).isEqualTo(200);
    }

    @Test
    void aTableThatHasLostOnlySomeOfItsDataIsRefused() {
        land(Prepared.append(table, Lake.file(table)));
        catalog.io.deleteFile(live.location());
        restore();

        assertThat(appendTo("main")).isEqualTo(503);
    }

    @Test
    void aTableThatWasEmptiedHasLostNothing() {
        table.newDelete().deleteFile(live).commit();
        catalog.io.deleteFile(live.location());
        restore();
        giveUpBrokenSnapshots();

        assertThat(appendTo("main")).isEqualTo(200);
    }

    @Test
    void aTableWhoseManifestIsArchivedHasLostNothing() {
        restore();
        catalog.unopenable.put(manifest, "InvalidObjectState");

        assertThat(commit(Prepared.append(table)).status()).isEqualTo(200);
    }

    private String manifestDatedAhead(String branch) {
        table.manageSnapshots().createBranch("audit").commit();
        Prepared append = Prepared.of(
                table,
                draft -> draft.newFastAppend()
                        .appendFile(Lake.file(table))
                        .toBranch(branch)
                        .commit());
        ObjectNode request = append.request();
        snapshotIn(request)
                .put("timestamp-ms", catalog.ledger.now() + Duration.ofHours(8).toMillis());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, request));
        table.refresh();
        return table.snapshot(branch).allManifests(catalog.io).getFirst().path();
    }

    private int appendTo(String branch) {
        return call(Operation.APPEND, appendOf(Lake.file(table)).put("branch", branch))
                .status();
    }

    private byte[] takeAway(String file) throws IOException {
        try (InputStream in = catalog.io.newInputFile(file).newStream()) {
            byte[] content = in.readAllBytes();
            catalog.io.deleteFile(file);
            return content;
        }
    }

    private void restore() {
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.asRestored());
    }
}
