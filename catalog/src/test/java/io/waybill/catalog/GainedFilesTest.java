package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch does not take a file twice, however it came by it. */
class GainedFilesTest extends OnOneTable {
    private final DataFile a = file(table);
    private final DataFile b = file(table);
    private final DataFile c = file(table);

    @ParameterizedTest
    @ValueSource(ints = {20, 26})
    void aFastForwardGuardsItsFilesForADay(int hoursAfterWriting) {
        lands(a, "main");
        long staged = lands(b, "audit");
        catalog.advance(Duration.ofHours(hoursAfterWriting));
        update(branch("main", staged));
        catalog.advance(Duration.ofHours(23));

        isRefused(b, "main");
        assertHolds(table, a, b);
    }

    @Test
    void aRollbackGuardsTheFilesThatItBringsBack() {
        long before = lands(a, "main");
        table.newDelete().deleteFile(a).commit();
        catalog.advance(Duration.ofHours(26));
        update(branch("main", before));

        isRefused(a, "main");
    }

    @Test
    void aFileThatWasGainedMayComeBackAfterADelete() {
        lands(a, "main");
        long staged = lands(b, "audit");
        update(branch("main", staged));
        table.newDelete().deleteFile(b).commit();
        update(branch("old", staged));

        isRefused(b, "old");
        lands(b, "main");
    }

    @ParameterizedTest
    @ValueSource(strings = {"main", "side"})
    void aLookAtAnOldSnapshotDoesNotStopMainFromTakingItsFileBack(String looker) {
        long before = lands(a, "main");
        table.newDelete().deleteFile(a).commit();
        long after = lands(b, "main");
        update(branch("side", after));
        catalog.advance(Duration.ofHours(26));
        update(branch(looker, before));
        update(branch(looker, after));

        lands(a, "main");
    }

    @Test
    void aPublishedFileStaysGuardedWhenALaterOneIsRolledBack() {
        lands(a, "main");
        long first = lands(b, "audit");
        long second = lands(c, "audit");
        catalog.advance(Duration.ofHours(26));
        update(branch("main", second));
        update(branch("main", first));

        isRefused(b, "main");
        lands(c, "main");
    }

    /** Its own note says where it is, so no search is needed, which a large table could not finish. */
    @Test
    void aRecentFileThatIsPublishedKeepsItsReceipt() {
        lands(a, "main");
        long staged = lands(b, "audit");
        update(branch("main", staged));

        assertThat(json(call(Operation.APPEND, appendOf(b)))
                        .at("/original/snapshot-id")
                        .asLong())
                .isEqualTo(staged);
    }

    @Test
    void aGainedFileGetsNo409FromATableThatHasTakenTheName() {
        lands(a, "main");
        long staged = lands(b, "audit");
        catalog.advance(Duration.ofHours(26));
        update(branch("main", staged));
        var append = appendOf(b);
        append.putArray("requirements")
                .addObject()
                .put("type", "assert-table-uuid")
                .put("uuid", table.uuid().toString());
        recreate(2);

        assertThat(call(Operation.APPEND, append).status()).isEqualTo(422);
    }

    @Test
    void aRequestThatRollsBackCannotAddAFileThatThisBringsBack() {
        long before = lands(a, "main");
        table.newDelete().deleteFile(a).commit();
        Prepared both = Prepared.of(
                        table,
                        draft -> draft.manageSnapshots().rollbackTo(before).commit())
                .then(draft -> draft.newFastAppend().appendFile(a).commit());
        catalog.advance(Duration.ofHours(26));

        assertThat(commit(both).status()).isEqualTo(422);
    }

    @Test
    void aRequestThatRollsBackCanAddAFileThatTheRollbackDiscards() {
        long before = lands(a, "main");
        long staged = lands(b, "main");
        table.refresh();
        Prepared both = Prepared.of(
                        table,
                        draft -> draft.manageSnapshots().rollbackTo(before).commit())
                .then(draft -> draft.newFastAppend().appendFile(b).commit());
        update(branch("main", before));
        catalog.advance(Duration.ofHours(26));
        update(branch("main", staged));

        land(both);

        assertThat(Lake.live(table, "main")).containsExactlyInAnyOrder(a.location(), b.location());
    }

    @Test
    void aFileThatWasDeletedInAHoleOfARegisteredHistoryMayComeBack() {
        long first = lands(a, "main");
        table.newDelete().deleteFile(a).commit();
        long second = table.currentSnapshot().snapshotId();
        lands(b, "main");
        update(branch("audit", first).replace("branch", "tag"), removal(second));
        registerAgain();

        lands(a, "main");
    }

    /** PyIceberg leaves, in the entry of a file that it removes, the id of the snapshot that added it. */
    @Test
    void registeringGuardsAFileThatPyIcebergHasRewritten() throws IOException {
        long first = lands(a, "main");
        table.refresh();
        Prepared rewrite = Prepared.of(
                table, draft -> draft.newOverwrite().deleteFile(a).addFile(b).commit());
        ManifestFile removal = rewrite.snapshot().allManifests(catalog.io).stream()
                .filter(ManifestFile::hasDeletedFiles)
                .findFirst()
                .orElseThrow();
        catalog.io.deleteFile(removal.path());
        try (ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, table.spec(), catalog.io.newOutputFile(removal.path()), first)) {
            writer.delete(a, 1, 1L);
        }
        land(rewrite);
        registerAgain();

        isRefused(a, "main");
    }

    @Test
    void aTableIsRolledBackThoughStorageFailsOnItsHead() {
        long first = lands(a, "main");
        lands(b, "main");
        String list = catalog.load(NAME.name()).currentSnapshot().manifestListLocation();
        catalog.failOver();
        catalog.beforeRead = location -> {
            if (location.equals(list)) {
                throw new UncheckedIOException(new IOException("500"));
            }
        };

        update(branch("main", first));
    }

    @Test
    void registeringGuardsTheFilesOnBothSidesOfAnExpiredSnapshot() {
        long first = lands(a, "main");
        long second = lands(b, "main");
        lands(c, "main");
        update(branch("audit", first).replace("branch", "tag"), removal(second));
        registerAgain();

        List.of(a, b, c).forEach(file -> isRefused(file, "main"));
        assertHolds(table, a, b, c);
    }

    @Test
    void aHoleInOneBranchDoesNotHideThatAnotherGotAFileLater() {
        long first = lands(a, "main");
        long second = lands(b, "main");
        lands(c, "main");
        update(branch("audit", first), removal(second));
        registerAgain();
        DataFile later = file(table);
        lands(later, "audit");

        lands(later, "main");
    }

    @Test
    void aSnapshotThatNoRefHadWhenItWasRegisteredIsGuardedOnceOneDoes() {
        long first = lands(a, "main");
        long second = lands(b, "main");
        update(branch("main", first));
        registerAgain();
        update(branch("main", second));

        isRefused(b, "main");
    }

    @Test
    void mainRemembersAFileThatManyBranchesGotLater() {
        long base = lands(a, "main");
        lands(b, "main");
        update(IntStream.range(0, 260).mapToObj(i -> branch("b" + i, base)).collect(Collectors.joining(",")));
        IntStream.range(0, 260).forEach(i -> lands(b, "b" + i));

        isRefused(b, "main");
        isRefused(b, "b0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSnapshotTakesTheIdOfAnotherOnesParent(boolean registered) {
        long first = lands(a, "main");
        long second = lands(b, "main");
        lands(c, "main");
        update(removal(first));
        update(removal(second));
        if (registered) {
            registerAgain();
        }
        catalog.advance(Duration.ofHours(30));

        assertThat(call(Operation.APPEND, appendOf(file(table)).put("snapshot-id", second))
                        .status())
                .isEqualTo(422);
        // Nothing is kept of one that no snapshot names.
        assertThat(call(Operation.APPEND, appendOf(file(table)).put("snapshot-id", first))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void noSnapshotTakesTheIdOfAForkWhoseOtherChildHasExpired() {
        long fork = lands(a, "main");
        update(branch("side", fork));
        long child = lands(b, "main");
        lands(c, "side");
        lands(c, "main");
        update(removal(fork), removal(child));
        catalog.advance(Duration.ofHours(30));

        assertThat(call(
                                Operation.APPEND,
                                appendOf(file(table)).put("snapshot-id", fork).put("branch", "side"))
                        .status())
                .isEqualTo(422);
    }

    private long lands(DataFile file, String branch) {
        Reply reply = call(Operation.APPEND, appendOf(file).put("branch", branch));
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
        return json(reply).get("snapshot-id").asLong();
    }

    private void isRefused(DataFile file, String branch) {
        assertThat(call(Operation.APPEND, appendOf(file).put("branch", branch)).status())
                .isEqualTo(422);
    }

    private void update(String... updates) {
        Reply reply = call(
                Operation.COMMIT_TABLE,
                "{\"requirements\": [], \"updates\": [%s]}".formatted(String.join(",", updates)));
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
    }

    private static String branch(String name, long snapshotId) {
        return """
                {"action": "set-snapshot-ref", "ref-name": "%s", "type": "branch", "snapshot-id": %d}""".formatted(name, snapshotId);
    }

    private static String removal(long snapshotId) {
        return "{\"action\": \"remove-snapshots\", \"snapshot-ids\": [%d]}".formatted(snapshotId);
    }
}
