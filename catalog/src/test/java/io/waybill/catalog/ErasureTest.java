package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure says "gone" only if its file has left storage, and otherwise names what keeps it. The tests play upkeep's part. */
class ErasureTest {
    private static final int HOURS_TO_GO = 80;

    /** It starts in the past, since Iceberg's library cannot commit to a table that is dated ahead of its clock. */
    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-30));

    private final Map<String, Long> writtenAt = new ConcurrentHashMap<>();
    private Table table = create("2");

    private Table create(String format) {
        return catalog.create(
                "t",
                Map.of(
                        "format-version", format,
                        "waybill.upkeep", "true",
                        "waybill.managed", "true",
                        "history.expire.max-snapshot-age-ms", "172800000"));
    }

    @BeforeEach
    void letNodesList() {
        catalog.beforeWrite = file -> writtenAt.put(file, catalog.ledger.now());
        useNodeOn(catalog.ledger);
    }

    private void useNodeOn(Ledger view) {
        catalog.owner = catalog.newNodeThatLists(view, file -> writtenAt.getOrDefault(file, 0L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2"})
    void aBranchWithAnEarlierDeleteIsNamedAndSoIsMainOnceItIsPublished(String format) {
        send(Operation.DROP_TABLE, "");
        table = create(format);
        DataFile secret = append();
        table.manageSnapshots().createBranch("audit").commit();
        table.newOverwrite()
                .deleteFile(secret)
                .addFile(newFile())
                .toBranch("audit")
                .commit();
        erase();
        table.newAppend().appendFile(newFile()).toBranch("audit").commit();
        passHours(HOURS_TO_GO);
        assertThat(obstacle()).contains("branch audit");

        table.manageSnapshots().replaceBranch("main", "audit").commit();
        table.manageSnapshots().removeBranch("audit").commit();
        assertThat(obstacle()).contains("Main", "ask for the erasure again");
        assertThat(stage()).isEqualTo("rewriting");

        erase();
        assertGoneWith(secret);
    }

    @Test
    void aRemovalThatWasStagedEarlierAndIsCherryPickedLaterCounts() {
        DataFile secret = append();
        table.newReplacePartitions().addFile(newFile()).stageOnly().commit();
        long staged = Iterables.getLast(table.snapshots()).snapshotId();
        erase();
        table.newAppend().appendFile(newFileIn(1)).commit();
        table.manageSnapshots()
                .createTag("kept", table.currentSnapshot().snapshotId())
                .commit();
        table.manageSnapshots().cherrypick(staged).commit();

        passHours(HOURS_TO_GO);

        assertThat(stage().equals("gone") && catalog.files.contains(secret.location()))
                .isFalse();
        assertThat(obstacle()).contains("cherry-picked", "ask for the erasure again");

        table.manageSnapshots().removeTag("kept").commit();
        erase();
        assertGoneWith(secret);
    }

    /** The clean snapshot then ends its line, and is older than the staged one. */
    @Test
    void soDoesOneThatWasStagedOnAnEarlierHead() {
        append();
        table.manageSnapshots().createBranch("audit").commit();
        table.newAppend().appendFile(newFileIn(1)).commit();
        table.newReplacePartitions().addFile(newFile()).toBranch("audit").commit();
        long staged = table.snapshot("audit").snapshotId();
        table.manageSnapshots().removeBranch("audit").commit();
        erase();
        table.manageSnapshots().cherrypick(staged).commit();

        passHours(HOURS_TO_GO);

        assertThat(obstacle()).contains("cherry-picked");
    }

    @Test
    void aCommitThatIsStagedAndPickedAfterTheRequestIsNoObstacle() {
        DataFile secret = appendAndDelete();
        erase();
        table.newReplacePartitions().addFile(newFile()).stageOnly().commit();
        long staged = Iterables.getLast(table.snapshots()).snapshotId();
        table.newAppend().appendFile(newFileIn(1)).commit();
        table.manageSnapshots().cherrypick(staged).commit();

        assertGoneWith(secret);
    }

    @Test
    void aBranchThatBeginsAfterTheRewriteIsNoObstacle() {
        DataFile secret = appendAndDelete();
        erase();
        table.newAppend().appendFile(newFile()).toBranch("audit").commit();

        assertGoneWith(secret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatWereRolledBackGoWithTheirSnapshot(boolean mainGoesOn) {
        append();
        long before = table.currentSnapshot().snapshotId();
        DataFile secret = append();
        table.manageSnapshots().rollbackTo(before).commit();
        erase();
        if (mainGoesOn) {
            append();
        }

        assertGoneWith(secret);
    }

    @Test
    void anIdleMainMayBeOlderThanABranchThatWasDropped() {
        append();
        long before = table.currentSnapshot().snapshotId();
        append();
        table.manageSnapshots().createBranch("old", before).commit();
        DataFile secret = newFile();
        table.newAppend().appendFile(secret).toBranch("old").commit();
        table.manageSnapshots().removeBranch("old").commit();
        erase();

        assertGoneWith(secret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatWasReplacedByAnEmptyOneLosesItsOnlySnapshot(boolean isFilledAgain) {
        DataFile secret = append();
        removeMain();
        erase();
        if (isFilledAgain) {
            append();
        }

        assertGoneWith(secret);
    }

    @Test
    void soDoesOneWithoutAnErasure() {
        DataFile file = append();
        removeMain();

        passHours(HOURS_TO_GO);

        assertThat(catalog.files).doesNotContain(file.location());
    }

    @Test
    void theUploadOfARoundThatDiedIsNamedUntilItIsDeleted() {
        String upload = newFile().location();
        DataFile secret = appendAndDelete();
        erase();
        passHours(HOURS_TO_GO);
        var _ = newFile(); // Of a job that could not have read the rows.

        assertThat(catalog.files).doesNotContain(secret.location());
        assertThat(obstacle()).contains(upload);
        assertThat(erasure().path("leftovers")).hasSize(1);

        catalog.io.deleteFile(upload);
        assertThat(stage()).isEqualTo("gone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gc.enabled", "waybill.managed"})
    void aFileThatExpiredWhileTheCollectorWasOffIsNamed(String property) {
        table.updateProperties()
                .set(property, "false")
                .set("waybill.expire.enabled", "true")
                .commit();
        DataFile secret = appendAndDelete();
        passHours(HOURS_TO_GO);
        table.updateProperties().set(property, "true").commit();
        passHours(1);
        erase();
        passHours(HOURS_TO_GO);

        assertThat(obstacle()).contains("no snapshot names");
        assertThat(erasure().path("leftovers")).map(JsonNode::asText).contains(secret.location());
    }

    @Test
    void anErasureBeforeTheCollectorsFirstVisitEnds() {
        DataFile secret = appendAndDelete();
        eraseAtOnce();

        assertGoneWith(secret);
    }

    @Test
    void aNodeThatCannotListDoesNotSayGone() {
        appendAndDelete();
        erase();
        catalog.failOver();
        passHours(HOURS_TO_GO);

        assertThat(obstacle()).contains("cannot list");
    }

    @Test
    void aStandbysReplicaIsNamed() {
        appendAndDelete();
        erase();
        passHours(HOURS_TO_GO);
        useNodeOn(Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) ->
                        method.getName().equals("hasReplica") ? true : method.invoke(catalog.ledger, arguments)));

        assertThat(obstacle()).contains("standby");
    }

    @Test
    void whateverStopsTheRewriteIsNamed() {
        appendAndDelete();
        send(Operation.ERASE_ROWS, "");
        assertThat(erasure().has("obstacle")).isFalse();

        passHours(2);
        assertThat(obstacle()).contains("no run");

        send(Operation.RELEASE_UPKEEP, "{'worker': 'a', 'run': {'outcome': 'left alone', 'detail': 'a.orc: Odd'}}");
        assertThat(obstacle()).contains("a.orc: Odd");

        table.updateProperties().set("waybill.upkeep", "false").commit();
        assertThat(obstacle()).contains("waybill.upkeep=true");
    }

    @Test
    void snapshotsThatOutstayTheirTimeAreAnObstacle() {
        table.updateProperties()
                .set("history.expire.min-snapshots-to-keep", "5")
                .commit();
        appendAndDelete();
        erase();
        passHours(HOURS_TO_GO);

        assertThat(obstacle()).contains("min-snapshots-to-keep");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nowhere", "table", "namespace"})
    void filesThatWereListedForDeletionStayOnceGcIsDisabled(String where) {
        table.updateProperties()
                .set("write.metadata.previous-versions-max", "1")
                .commit();
        append();
        String first = catalog.load("t").metadataFileLocation();
        for (int i = 0; i < 3; i++) {
            append();
        }
        passHours(1);
        assertThat(catalog.files).contains(first);

        if (where.equals("table")) {
            table.updateProperties().set("gc.enabled", "false").commit();
        } else if (where.equals("namespace")) {
            assertThat(catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"gc.enabled\": \"false\"}}")
                            .status())
                    .isEqualTo(200);
        }
        passHours(8);

        assertThat(catalog.files.contains(first)).isEqualTo(!where.equals("nowhere"));
    }

    private void assertGoneWith(DataFile secret) {
        for (int hour = 0; hour < 2 * HOURS_TO_GO && !stage().equals("gone"); hour++) {
            passHours(1);
        }
        assertThat(stage()).as(erasure().toString()).isEqualTo("gone");
        assertThat(catalog.files).doesNotContain(secret.location());
    }

    private DataFile newFile() {
        return newFileIn(0);
    }

    private DataFile newFileIn(int partition) {
        String path = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        catalog.files.add(path);
        catalog.io.addFile(path, new byte[1]);
        writtenAt.put(path, catalog.ledger.now());
        return DataFiles.builder(TestCatalog.SPEC)
                .copy(catalog.newFile(partition))
                .withPath(path)
                .build();
    }

    private DataFile append() {
        DataFile file = newFile();
        table.newAppend().appendFile(file).commit();
        return file;
    }

    private DataFile appendAndDelete() {
        DataFile file = append();
        table.newOverwrite().deleteFile(file).addFile(newFile()).commit();
        return file;
    }

    private void removeMain() {
        send(
                Operation.COMMIT_TABLE,
                "{'requirements': [], 'updates': [{'action': 'remove-snapshot-ref', 'ref-name': 'main'}]}");
    }

    private void erase() {
        passHours(1);
        eraseAtOnce();
    }

    /** Asks, and reports main as clean. */
    private void eraseAtOnce() {
        send(Operation.ERASE_ROWS, "");
        long through = send(Operation.LEASE_UPKEEP, "{'worker': 'a'}")
                .path("erase-through")
                .asLong();
        table.refresh();
        Snapshot main = table.currentSnapshot();
        send(
                Operation.RELEASE_UPKEEP,
                "{'worker': 'a', 'run': {'outcome': 'done', 'erased': {'through': %d%s}}}"
                        .formatted(through, main == null ? "" : ", 'snapshot-id': " + main.snapshotId()));
    }

    private void passHours(int hours) {
        for (int hour = 0; hour < hours; hour++) {
            catalog.advance(Duration.ofHours(1));
            for (Chore chore : Chore.values()) {
                catalog.owner.sweep(chore, _ -> true);
            }
        }
    }

    private String stage() {
        return erasure().path("stage").asText();
    }

    private String obstacle() {
        assertThat(stage()).isNotEqualTo("gone");
        return erasure().path("obstacle").asText();
    }

    private JsonNode erasure() {
        return send(Operation.SHOW_ERASURE, "");
    }

    private JsonNode send(Operation operation, String body) {
        Reply reply = catalog.send(operation, "t", body.replace('\'', '"'));
        assertThat(reply.status()).as(text(reply)).isLessThan(300);
        return json(reply.status() == 204 ? "{}" : text(reply));
    }
}
