package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored table whose heads lack files, or get them back. */
class RestoredHeadsTest extends OnOneTable {
    private final DataFile live = Lake.file(table);
    private final Snapshot first = land(Prepared.append(table, live)).snapshot();
    private final String manifest = first.allManifests(catalog.io).getFirst().path();

    @Test
    void aRollbackIsSearchedToo() {
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(manifest);
        restore();
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
        table.refresh();

        table.manageSnapshots().rollbackTo(first.snapshotId()).commit();

        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(503);
    }

    @Test
    void oneWhoseFilesComeBackAfterTheTakeoverIsMendedThen() throws IOException {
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
    void norDoesATableWhoseManifestHasJustComeBack() throws IOException {
        catalog.advance(Duration.ofHours(50));
        byte[] content = takeAway(manifest);
        catalog.failOver();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        catalog.io.addFile(manifest, content);

        assertThat(call(Operation.APPEND, appendOf(live)).status()).isIn(422, 503);
    }

    /** Its census is whole, but main could be moved to the new snapshot, which no load would search. */
    @Test
    void aBranchThatLacksAManifestTakesNoSnapshot() {
        table.manageSnapshots().createBranch("audit").commit();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(manifest);
        restore();

        assertThat(call(Operation.APPEND, appendOf(Lake.file(table)).put("branch", "audit"))
                        .status())
                .isEqualTo(503);
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"main", "audit"})
    void aHeadThatIsDatedAheadIsSearchedToo(String branch) {
        catalog.io.deleteFile(manifestDatedAhead(branch));
        restore();
        catalog.advance(Duration.ofHours(9));

        assertThat(appendTo(branch)).isEqualTo(503);
    }

    /** The table's own times follow the writer's for a few seconds. */
    @Test
    void alsoIfTheRestoreFollowsItAtOnce() {
        catalog.io.deleteFile(manifestDatedAhead("main"));
        catalog.advance(Duration.ofSeconds(1));
        catalog.owner = catalog.newNode(catalog.asRestored());

        assertThat(appendTo("main")).isEqualTo(503);
    }

    @Test
    void alsoOnceTheTableHasChanged() {
        catalog.io.deleteFile(manifestDatedAhead("main"));
        restore();
        changeAProperty();

        await().until(() -> get(Operation.LOAD_TABLE, Map.of()).status() == 422);
    }

    @Test
    void alsoThatOfABranch() {
        catalog.io.deleteFile(manifestDatedAhead("audit"));
        restore();
        changeAProperty();

        assertThat(appendTo("audit")).isEqualTo(503);
    }

    @Test
    void oneThatHasLostItsDataIsRefusedUntilThatIsBack() throws IOException {
        byte[] content = takeAway(live.location());
        restore();

        assertThat(appendTo("main")).isEqualTo(503);
        await().until(() -> get(Operation.LOAD_TABLE, Map.of()).status() == 422);

        catalog.io.addFile(live.location(), content);
        assertThat(appendTo("main")).isEqualTo(200);
    }

    @Test
    @ExpectedToFail("A restored cluster stops looking for data files at the first that it finds")
    void alsoIfItHasLostOnlySome() {
        land(Prepared.append(table, Lake.file(table)));
        catalog.io.deleteFile(live.location());
        restore();

        assertThat(appendTo("main")).isEqualTo(503);
    }

    @Test
    void oneThatWasEmptiedHasLostNothing() {
        table.newDelete().deleteFile(live).commit();
        catalog.io.deleteFile(live.location());
        restore();

        assertThat(appendTo("main")).isEqualTo(200);
    }

    @Test
    void norHasOneWhoseManifestIsArchived() {
        restore();
        catalog.unopenable.put(manifest, "InvalidObjectState");

        assertThat(commit(Prepared.append(table)).status()).isEqualTo(200);
    }

    @Test
    void aRollbackToASnapshotThatIsDatedAheadIsSearchedToo() {
        String lost = manifestDatedAhead("main");
        long ahead = table.currentSnapshot().snapshotId();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        catalog.io.deleteFile(lost);
        restore();
        catalog.advance(Duration.ofMinutes(10));
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                  {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
                """.formatted(ahead)));

        assertThat(appendTo("main")).isEqualTo(503);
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

    private void changeAProperty() {
        catalog.advance(Duration.ofHours(1));
        String change =
                "{\"requirements\": [], \"updates\": [{\"action\": \"set-properties\", \"updates\": {\"a\": \"b\"}}]}";
        assertThat(call(Operation.COMMIT_TABLE, change).status()).isEqualTo(200);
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
