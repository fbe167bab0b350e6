package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Checks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The owner runs the checks that come with a snapshot. Each commit here has read partition 0 and no other. */
@Timeout(300)
class ValidatedCommitsTest {
    private static final String READ = "\"conflict-filter\": {\"type\": \"eq\", \"term\": \"part\", \"value\": 0}";
    private static final String SERIALIZABLE = "\"validate\": [\"no-conflicting-data\", \"no-conflicting-deletes\"]";
    private static final String COPY_ON_WRITE =
            "{\"kind\": \"overwrite\", \"removed-data-file-count\": 1, %s, %s}".formatted(READ, SERIALIZABLE);
    private static final String MERGE_ON_READ = "{\"kind\": \"row-delta\", %s, %s}".formatted(READ, SERIALIZABLE);

    private final TestCatalog catalog = new TestCatalog();
    private final List<DataFile> live = new ArrayList<>();
    private Table table;
    private DataFile old;
    private DataFile fresh;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void commitsPassThousandsOfAppendsOnAColdOwnerWithoutAReadForEach(int format) {
        create(format);
        ObjectNode overwrite = copyOnWrite();
        DataFile other = append(5);
        DeleteFile deletes = catalog.newDeletes(other, false, format);
        ObjectNode rowDelta = with(
                MERGE_ON_READ.replace("0}", "5}"),
                Prepared.of(table, it -> it.newRowDelta().addDeletes(deletes).commit()));
        // Merged manifests then have ranges that take in both partitions, so their entries must be looked at.
        IntStream.range(0, 3000).forEach(i -> appendQuietly(i % 2 == 0 ? -1 : 9));

        for (ObjectNode commit : List.of(overwrite, rowDelta)) {
            catalog.failOver();
            catalog.reads.clear();
            assertLands(send(commit));
            assertThat(List.copyOf(catalog.reads)).hasSizeLessThan(300);
        }
        assertReplaced();
        assertThat(table.currentSnapshot().addedDeleteFiles(catalog.io)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "Only a listing dates the commit's files", withExceptions = AssertionError.class)
    void aConflictOnAnOldTableIsCalledInvalidThoughStorageCannotList() {
        create(2);
        catalog.advance(Duration.ofHours(25));
        ObjectNode commit = copyOnWrite();
        DataFile rival = appendQuietly(0);

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @Test
    void aConflictOnATableOfOverADayIsCalledInvalid() {
        create(2);
        catalog.advance(Duration.ofHours(25));
        catalog.owner = catalog.newNodeThatLists(catalog.ledger, _ -> catalog.ledger.now());
        ObjectNode commit = copyOnWrite();
        DataFile rival = appendQuietly(0);

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConflictInvitesNoCleanUpOfAFileThatHasBeenLiveForOverADay(boolean removesItToo) {
        create(2);
        DataFile again = removesItToo ? old : append(0);
        catalog.advance(Duration.ofHours(25));
        ObjectNode commit = with(
                COPY_ON_WRITE,
                Prepared.of(
                        table,
                        it -> it.newOverwrite().deleteFile(old).addFile(again).commit()));
        appendQuietly(0);

        Reply reply = send(commit);

        assertThat(TestCatalog.text(reply)).contains("CannotTellException", Checks.FAILED, again.location());
        Lake.assertHolds(table, live);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConflictInvitesNoCleanUpOfAFileThatOnlyAnotherRefHasHeldForOverADay(boolean isTag) {
        create(2);
        DataFile again = append(0);
        long holder = table.currentSnapshot().snapshotId();
        ManageSnapshots refs = table.manageSnapshots();
        (isTag ? refs.createTag("kept", holder) : refs.createBranch("kept", holder)).commit();
        table.newDelete().deleteFile(again).commit();
        live.remove(again);
        catalog.advance(Duration.ofHours(25));
        fresh = again;
        ObjectNode commit = copyOnWrite();
        appendQuietly(0);

        Reply reply = send(commit);

        assertThat(TestCatalog.text(reply)).contains("CannotTellException", Checks.FAILED);
        Lake.assertHolds(table, live);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConflictInvitesNoCleanUpOfAFileThatOnlyAnOldSnapshotHas(boolean storageLists) {
        create(2);
        DataFile again = append(0);
        table.newDelete().deleteFile(again).commit();
        live.remove(again);
        long written = catalog.ledger.now();
        catalog.advance(Duration.ofHours(25));
        if (storageLists) {
            catalog.owner = catalog.newNodeThatLists(catalog.ledger, _ -> written);
        }
        fresh = again;
        ObjectNode commit = copyOnWrite();
        appendQuietly(0);

        assertThat(send(commit).status()).isEqualTo(422);
    }

    @Test
    void aConflictOnANewTableWithATagIsCalledInvalid() {
        create(2);
        table.manageSnapshots()
                .createTag("kept", table.currentSnapshot().snapshotId())
                .commit();
        ObjectNode commit = copyOnWrite();
        DataFile rival = appendQuietly(0);

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @Test
    void aConflictIsFoundInAManifestThatHasBeenMerged() {
        create(2);
        ObjectNode commit = copyOnWrite();
        DataFile rival = appendQuietly(0);
        IntStream.range(0, 300).forEach(_ -> appendQuietly(1));

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @Test
    void aConflictIsFoundInAFileThatHasBeenCompactedAway() {
        create(2);
        ObjectNode commit = copyOnWrite();
        DataFile rival = append(0);
        compact(rival);
        catalog.failOver();

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @Test
    void aCompactionOfOlderRowsIsNoConflict() {
        create(2);
        DataFile earlier = append(0);
        ObjectNode commit = copyOnWrite();
        compact(earlier);

        assertLands(send(commit));
        assertReplaced();
    }

    @Test
    void aCommitThatIsBuiltOnTheHeadIsCheckedFromTheSnapshotThatItAsserts() {
        create(2);
        long start = table.currentSnapshot().snapshotId();
        DataFile rival = append(0);
        ObjectNode commit = copyOnWrite();
        ((ObjectNode) commit.get("requirements").findParent("ref")).put("snapshot-id", start);

        assertInvalid(send(commit), "Found conflicting files", rival);
    }

    @Test
    void aRefusalOfFilesThatAreLiveInvitesNoCleanUp() {
        create(2);
        ObjectNode commit = copyOnWrite();
        table.newAppend().appendFile(fresh).commit();

        assertThat(send(commit).status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aRebuiltRowDeltaWhoseDeleteFileIsLiveInvitesNoCleanUp(int format) {
        create(format);
        DeleteFile deletes = catalog.newDeletes(old, false, format);
        Supplier<ObjectNode> build = () -> with(
                MERGE_ON_READ,
                Prepared.of(table, it -> it.newRowDelta().addDeletes(deletes).commit()));
        ObjectNode first = build.get();
        ObjectNode second = build.get();
        append(1);
        assertLands(send(first));
        catalog.failOver();

        assertThat(send(second).status()).isIn(200, 422);
        table.refresh();
        assertThat(table.snapshots()).hasSize(3);
    }

    @Test
    void aSecondVectorForOneFileIsRefusedWithoutAnyOption() {
        create(3);
        Supplier<ObjectNode> build = () -> with(
                "{\"kind\": \"row-delta\"}",
                Prepared.of(
                        table,
                        it -> it.newRowDelta()
                                .addDeletes(catalog.newDeletes(old, false, 3))
                                .commit()));
        ObjectNode first = build.get();
        ObjectNode second = build.get();
        append(1);
        assertLands(send(first));
        catalog.failOver();

        Reply reply = send(second);

        assertThat(TestCatalog.text(reply)).contains(Checks.FAILED + "Found concurrently added DV");
        assertThat(reply.status()).isEqualTo(400);
    }

    @Test
    void aResendWithoutItsKeyDoesNotLandAgain() {
        create(2);
        ObjectNode commit = copyOnWrite();
        append(1);
        assertLands(send(commit));

        assertThat(send(commit).status()).isIn(200, 422);
        assertReplaced();
    }

    @Test
    void aConfinedWritersChecksAdmitNoFileFromOutside() {
        create(2);
        DataFile foreign = catalog.newFile(0);
        ObjectNode commit = with(MERGE_ON_READ, Prepared.append(table, foreign));
        append(1);
        Caller confined = catalog.caller("writer", catalog.newKey(), false)
                .with(new Clearance(List.of(), true, null, true, null));

        Reply reply = catalog.owner.handle(catalog.request(Operation.COMMIT_TABLE, "t", commit.toString(), confined));

        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(403);
    }

    @Test
    void aChangeOfSchemaLeavesTheVerdictToTheWriter() {
        create(2);
        ObjectNode commit = copyOnWrite();
        table.updateSchema().addColumn("more", Types.LongType.get()).commit();
        append(1);

        assertThat(send(commit).status()).isEqualTo(409);
    }

    @Test
    void aHoleInHistoryLeavesTheVerdictToTheWriter() {
        create(2);
        ObjectNode commit = copyOnWrite();
        append(1);
        long expired = table.currentSnapshot().snapshotId();
        append(1);
        table.expireSnapshots().expireSnapshotId(expired).deleteWith(_ -> {}).commit();

        assertThat(send(commit).status()).isEqualTo(409);
    }

    @Test
    void aCommitOfOverADayAgoWithoutAKeyIsStrict() {
        create(2);
        ObjectNode commit = copyOnWrite();
        appendQuietly(1);
        catalog.advance(Duration.ofHours(25));

        Request late =
                catalog.request(Operation.COMMIT_TABLE, "t", commit.toString(), catalog.caller("late", null, false));
        assertThat(catalog.owner.handle(late).status()).isEqualTo(422);
        Lake.assertHolds(table, live);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[]",
                "{}",
                "{\"kind\": \"merge\"}",
                "{\"kind\": \"overwrite\", \"validate\": [\"no-conflicts\"]}",
                "{\"kind\": \"overwrite\", \"validate\": [\"deleted-files\"]}",
                "{\"kind\": \"overwrite\", \"conflict_filter\": true}",
                "{\"kind\": \"overwrite\", \"conflict-filter\": {\"type\": \"is-null\", \"term\": \"nothing\"}}",
                "{\"kind\": \"overwrite\", \"row-filter\": true, \"removed-data-file-count\": 1}",
                "{\"kind\": \"delete\", \"removed-data-file-count\": -1}"
            })
    void malformedChecksAreRefused(String checks) {
        create(2);
        ObjectNode commit = copyOnWrite().set(Checks.FIELD, TestCatalog.json(checks));
        append(1);

        assertThat(send(commit).status()).isEqualTo(400);
        Lake.assertHolds(table, live);
    }

    @Test
    void otherCommitsLandWhileTheOwnerReadsWhatItHasToCheck() {
        create(2);
        assertLands(sendWhileEachReadIsOvertaken(3));
        assertReplaced();
    }

    @Test
    void aCommitDoesNotFetchALargeManifestThatItsOwnerHasJustRewritten() {
        create(2);
        var _ = appendLargeManifest();
        table.refresh();
        List<ObjectNode> deletes = Stream.generate(live::removeLast)
                .limit(4)
                .map(file -> with(
                        "{\"kind\": \"delete\", \"removed-data-file-count\": 1}",
                        Prepared.of(table, it -> it.newDelete().deleteFile(file).commit())))
                .toList();
        // The first lands as it was built, and the owner rewrites its manifest for the second.
        deletes.subList(0, 2).forEach(commit -> assertLands(send(commit)));
        catalog.reads.clear();

        deletes.subList(2, 4).forEach(commit -> assertLands(send(commit)));

        assertThat(List.copyOf(catalog.reads)).noneMatch(file -> file.contains("/wb-m-"));
        Lake.assertHolds(table, live);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverwriteByFilterIsOutdatedOnlyByADeleteFileThatItsRetryWouldRemove(boolean replacesThePartition) {
        create(2);
        Expression filter = Expressions.and(
                Expressions.equal("part", 1),
                replacesThePartition ? Expressions.alwaysTrue() : Expressions.equal("id", -5L));
        ObjectNode commit = with(
                "{\"kind\": \"overwrite\", \"row-filter\": %s}".formatted(ExpressionParser.toJson(filter)),
                Prepared.of(
                        table,
                        it -> it.newOverwrite()
                                .overwriteByRowFilter(filter)
                                .addFile(fresh)
                                .commit()));
        table.newRowDelta()
                .addDeletes(catalog.newDeletes(catalog.newFile(1), false, 2))
                .commit();

        assertThat(send(commit).status()).isEqualTo(replacesThePartition ? 409 : 200);
        table.refresh();
        assertThat(table.currentSnapshot().summary()).containsEntry("total-delete-files", "1");
    }

    @Test
    void commitsFromOneOldSnapshotShareTheSearchOfItsRemovers() {
        create(2);
        DataFile other = append(0);
        ObjectNode first = copyOnWrite();
        ObjectNode second = with(
                "{\"kind\": \"rewrite\"}",
                Prepared.of(
                        table,
                        it -> it.newRewrite()
                                .deleteFile(other)
                                .addFile(catalog.newFile(0))
                                .commit()));
        IntStream.range(0, 40)
                .forEach(_ -> table.newDelete().deleteFile(append(9)).commit());
        catalog.failOver();
        assertLands(send(first));
        catalog.reads.clear();

        assertLands(send(second));

        assertThat(catalog.reads.size()).isLessThan(30);
    }

    @Test
    void aRemovalThatOneCommitHasPassedStillRefusesAnotherThatNeedsTheFile() {
        create(2);
        DataFile removed = append(0);
        ObjectNode passing = rowDeltaNeeding(old, fresh);
        ObjectNode needing = rowDeltaNeeding(removed, catalog.newFile(0));
        table.newDelete().deleteFile(removed).commit();
        live.remove(removed);
        assertLands(send(passing));
        live.add(fresh);

        assertInvalid(send(needing), "Cannot commit, missing data files", removed);
    }

    @Test
    void aCommitThatCannotCatchUpIsToldOfAConflict() {
        create(2);
        assertThat(sendWhileEachReadIsOvertaken(100).status()).isEqualTo(409);
        Lake.assertHolds(table, live);
    }

    /**
     * Each rival's manifest is too large to stay in memory, and the next rival lands while the owner reads it. That would
     * never end if the owner read under the table's lock.
     */
    private Reply sendWhileEachReadIsOvertaken(int rivals) {
        ObjectNode commit = copyOnWrite();
        AtomicInteger left = new AtomicInteger(rivals);
        AtomicReference<String> awaited = new AtomicReference<>(appendLargeManifest());
        catalog.beforeRead = location -> {
            String expected = awaited.get();
            if (location.equals(expected) && awaited.compareAndSet(expected, null) && left.getAndDecrement() > 0) {
                awaited.set(CompletableFuture.supplyAsync(this::appendLargeManifest, Thread::startVirtualThread)
                        .orTimeout(2, TimeUnit.MINUTES)
                        .join());
            }
        };
        Reply reply = send(commit);
        catalog.beforeRead = _ -> {};
        assertThat(rivals - left.get()).as("the reads that were overtaken").isGreaterThan(3);
        return reply;
    }

    private String appendLargeManifest() {
        DataFile[] files = IntStream.range(0, 400)
                .mapToObj(i -> catalog.newFile(i % 2 == 0 ? -1 : 1))
                .toArray(DataFile[]::new);
        table.refresh();
        Prepared append = Prepared.append(table, files);
        String manifest = append.snapshot().allManifests(catalog.io).getFirst().path();
        assertLands(send(append.request()));
        live.addAll(List.of(files));
        return manifest;
    }

    private void create(int format) {
        // The property would let any append be rebased, so it shows if checks are ever passed over.
        table = catalog.create(
                "t",
                Map.of(
                        "format-version",
                        Integer.toString(format),
                        "waybill.rebase.enabled",
                        "true",
                        "waybill.rebase.no-merges",
                        "true",
                        "waybill.rebase.no-overwrites",
                        "true"));
        old = append(0);
        fresh = catalog.newFile(0);
    }

    private ObjectNode copyOnWrite() {
        return with(
                COPY_ON_WRITE,
                Prepared.of(
                        table,
                        it -> it.newOverwrite().deleteFile(old).addFile(fresh).commit()));
    }

    private ObjectNode rowDeltaNeeding(DataFile needed, DataFile added) {
        String checks = """
                {"kind": "row-delta", "validate": ["deleted-files"], "referenced-data-files": ["%s"]}""".formatted(needed.location());
        return with(
                checks, Prepared.of(table, it -> it.newRowDelta().addRows(added).commit()));
    }

    private static ObjectNode with(String checks, Prepared commit) {
        return commit.request().set(Checks.FIELD, TestCatalog.json(checks));
    }

    private DataFile append(int partition) {
        DataFile file = appendQuietly(partition);
        table.refresh();
        return file;
    }

    private DataFile appendQuietly(int partition) {
        DataFile file = catalog.newFile(partition);
        assertLands(
                catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(file).toString()));
        live.add(file);
        return file;
    }

    private void compact(DataFile input) {
        DataFile output = catalog.newFile(0);
        table.newRewrite().deleteFile(input).addFile(output).commit();
        live.set(live.indexOf(input), output);
    }

    private Reply send(ObjectNode commit) {
        return catalog.send(Operation.COMMIT_TABLE, "t", commit.toString());
    }

    private static void assertLands(Reply reply) {
        assertThat(reply.status()).as(() -> TestCatalog.text(reply)).isEqualTo(200);
    }

    private void assertReplaced() {
        live.set(live.indexOf(old), fresh);
        Lake.assertHolds(table, live);
    }

    private void assertInvalid(Reply reply, String complaint, DataFile cause) {
        assertThat(TestCatalog.text(reply)).contains(Checks.FAILED + complaint, cause.location());
        assertThat(reply.status()).isEqualTo(400);
        Lake.assertHolds(table, live);
    }
}
