package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Before 1.10, Iceberg's expiry looks for live files only if the table has a second ref afterwards. */
class HeadTagTest extends OnOneTable {
    private static final String OLD = "1.9.2";
    private static final String TAG = "waybill-head";
    private static final String NOTHING = "{\"requirements\": [], \"updates\": []}";

    private long first;

    @BeforeEach
    void appendFour() {
        first = append();
        append();
        append();
        append();
    }

    @ParameterizedTest
    @CsvSource({"1.9.2, 2", "unspecified, 2", "0.14.1, 2", "1.10.0, 1"})
    void anOldExpiryThatMeetsAGapLeavesTheTag(String version, int refs) {
        catalog.clientsMissShownProperties = true;
        table.manageSnapshots().createTag("kept", first).commit();
        retainASecond();
        sweepAfter(Duration.ofSeconds(2));
        assertThat(table.snapshots()).hasSize(2);
        table.manageSnapshots().removeTag("kept").commit();

        expire(version);

        assertThat(table.snapshots()).hasSize(1);
        assertThat(table.refs()).hasSize(refs);
    }

    /** The library may take the ref that it removed for the branch. */
    @Test
    void anOldExpiryThatRemovesTheSecondRefLeavesTheTag() {
        table.manageSnapshots()
                .createTag("aged", first)
                .setMaxRefAgeMs("aged", 1)
                .commit();
        await().until(() -> System.currentTimeMillis() > table.snapshot(first).timestampMillis() + 1);

        expire(OLD);

        assertThat(table.refs()).hasSize(2).doesNotContainKey("aged");
        assertThat(table.snapshots()).hasSize(1);
    }

    @Test
    void anOldExpiryWhoseTableMayHaveDeletionVectorsLeavesTheTag() {
        recreate(3);
        appendFour();

        expire(OLD);

        assertTagIsAtHead();
    }

    /** It may have loaded a gap or a ref that has gone since. */
    @Test
    void anOldExpiryOfAnUnbrokenHistoryLeavesTheTag() {
        expire(OLD);

        assertTagIsAtHead();
    }

    /** Someone may remove that one before the library looks. */
    @Test
    void anOldExpiryThatLeavesASecondRefLeavesTheTagToo() {
        table.manageSnapshots().createTag("kept", first).commit();

        expire(OLD);

        assertTagIsAtHead();
    }

    /** It cleans up after any other expiry that overlaps it. */
    @Test
    void anOldExpiryThatRemovesNothingLeavesTheTag() {
        send(OLD, NOTHING);

        assertTagIsAtHead();
    }

    /** It too cleans up after any other expiry that overlaps it. */
    @Test
    void anOldExpiryThatRemovesOnlyARefLeavesTheTag() {
        table.manageSnapshots().createTag("aged", first).commit();

        removeRef("aged");

        assertTagIsAtHead();
    }

    /** It would fail the transactions that others have open. */
    @Test
    void noOtherEmptyCommitMakesAVersion() {
        String before = catalog.load(NAME.name()).metadataFileLocation();
        send("1.10.0", NOTHING);
        assertThat(catalog.load(NAME.name()).metadataFileLocation()).isEqualTo(before);

        expire(OLD);
        String tagged = catalog.load(NAME.name()).metadataFileLocation();
        send(OLD, NOTHING);
        assertThat(catalog.load(NAME.name()).metadataFileLocation()).isEqualTo(tagged);
    }

    @Test
    void theTagMovesWithMainAndKeepsNothingBack() {
        expire(OLD);
        long earlier = append();
        assertTagIsAtHead();
        assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status()).isEqualTo(200);
        assertTagIsAtHead();
        table.manageSnapshots().rollbackTo(earlier).commit();
        assertTagIsAtHead();

        expire("1.10.0");

        assertThat(table.snapshots()).hasSize(1);
    }

    /** An expiry in a transaction would remove an aged tag, and be left with one ref. */
    @Test
    void theTagNeverAges() {
        catalog.clientsMissShownProperties = true;
        expire(OLD);
        retainASecond();
        table.updateProperties().set("history.expire.max-ref-age-ms", "1").commit();
        sweepAfter(Duration.ofDays(30));

        assertThat(refsAfterExpiryInATransaction()).containsOnlyKeys(SnapshotRef.MAIN_BRANCH, TAG);
    }

    @Test
    void aTablesFirstOldExpiryHasASecondRefInATransactionToo() {
        table.manageSnapshots().createTag("kept", first).commit();
        expire("1.10.0");
        table.manageSnapshots().removeTag("kept").commit();

        assertThat(refsAfterExpiryInATransaction()).hasSize(2);
    }

    /** With one ref, it would delete a file that an expired snapshot removed and a later one added again. */
    @Test
    void anUnbrokenHistoryIsShownWithTheTagToo() {
        assertThat(loadAsOld().refs()).containsOnlyKeys(SnapshotRef.MAIN_BRANCH, TAG);
    }

    @Test
    @ExpectedToFail(
            value = "A table without refs is shown with the tag on its newest snapshot",
            withExceptions = AssertionError.class)
    void anOldExpiryTakesTheLastSnapshotOfAnEmptiedTable() {
        removeRef(SnapshotRef.MAIN_BRANCH);

        ExpireSnapshots expiry = loadAsOld().expireSnapshots().expireOlderThan(Long.MAX_VALUE);

        assertThat(expiry.apply()).hasSize(4);
    }

    /** The library ignores a load of the version that a commit's reply has given it. */
    @Test
    void aCommitsReplyShowsTheTagTooAndMayAssertIt() {
        table.manageSnapshots().createTag("kept", first).commit();
        long head = loadAsOld().refs().get(TAG).snapshotId();

        TableMetadata reply = send(OLD, """
                {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "%s", "snapshot-id": %d}],
                 "updates": [{"action": "set-properties", "updates": {"owner": "etl"}}]}""".formatted(TAG, head));

        assertThat(reply.refs()).containsKey(TAG);
        assertThat(table.refs()).as("what newer libraries see").doesNotContainKey(TAG);
    }

    @Test
    void withoutMainTheTagFollowsAnotherRefAndGoesWithTheLast() {
        table.manageSnapshots().createBranch("other", first).commit();
        expire(OLD);

        table.manageSnapshots().createBranch("last", first).commit();
        removeRef(SnapshotRef.MAIN_BRANCH);
        assertThat(table.refs().get(TAG).snapshotId()).isEqualTo(first);
        removeRef("other");
        removeRef("last");
        assertThat(table.refs()).isEmpty();
    }

    /** A REPLACE TABLE without rows removes main. */
    @Test
    void theTagComesBackWithMain() {
        expire(OLD);
        assertTagIsAtHead();
        removeRef(SnapshotRef.MAIN_BRANCH);

        append();

        assertThat(table.refs()).containsKey(TAG);
    }

    @Test
    void theTagComesBackWithMainAfterARegister() {
        expire(OLD);
        removeRef(SnapshotRef.MAIN_BRANCH);
        registerAgain();
        table.refresh();

        long head = append();

        assertThat(loadAsOld().snapshot(TAG).snapshotId()).isEqualTo(head);
    }

    @Test
    void anExpiryInTheTransactionThatBringsMainBackHasASecondRef() {
        expire(OLD);
        removeRef(SnapshotRef.MAIN_BRANCH);
        catalog.failOver();

        Transaction transaction = loadAsOld().newTransaction();
        transaction.newAppend().appendFile(Lake.file(table)).commit();

        assertThat(transaction.table().refs()).hasSize(2);
    }

    @Test
    void aUserCanRemoveIt() {
        expire(OLD);

        removeRef(TAG);
        append();

        assertThat(table.refs()).containsOnlyKeys(SnapshotRef.MAIN_BRANCH);
    }

    @Test
    void aUserCanRemoveItOnceItHasComeBack() {
        expire(OLD);
        removeRef(SnapshotRef.MAIN_BRANCH);
        append();
        assertTagIsAtHead();

        removeRef(TAG);
        append();

        assertThat(table.refs()).containsOnlyKeys(SnapshotRef.MAIN_BRANCH);
    }

    @Test
    void aUsersTagOfThatNameStaysWhereItIs() {
        table.manageSnapshots().createTag(TAG, first).commit();

        expire(OLD);
        append();

        assertThat(table.refs().get(TAG).snapshotId()).isEqualTo(first);
    }

    @Test
    void theTagStillMovesAfterARegister() {
        expire(OLD);
        registerAgain();
        table.refresh();

        append();

        assertTagIsAtHead();
    }

    private void assertTagIsAtHead() {
        table.refresh();
        assertThat(table.refs()).containsKey(TAG);
        assertThat(table.refs().get(TAG).snapshotId())
                .isEqualTo(table.currentSnapshot().snapshotId());
    }

    private Map<String, SnapshotRef> refsAfterExpiryInATransaction() {
        Transaction transaction = loadAsOld().newTransaction();
        transaction
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        return transaction.table().refs();
    }

    private void removeRef(String name) {
        send(OLD, """
                {"requirements": [], "updates": [{"action": "remove-snapshot-ref", "ref-name": "%s"}]}""".formatted(name));
    }

    private long append() {
        return land(Prepared.append(table, Lake.file(table))).snapshot().snapshotId();
    }

    private void retainASecond() {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1000")
                .commit();
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
        table.refresh();
    }

    private void expire(String version) {
        Prepared expiry = Prepared.of(
                table,
                draft -> draft.expireSnapshots()
                        .expireOlderThan(Long.MAX_VALUE)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
        send(version, expiry.request().toString());
    }

    private Table loadAsOld() {
        TableMetadata loaded = catalog.seenIn(get(Operation.LOAD_TABLE, library(OLD)));
        return new BaseTable(new Prepared(loaded, catalog.io), NAME.name());
    }

    private TableMetadata send(String version, String body) {
        TableMetadata reply = TestCatalog.metadata(catalog.owner.handle(new Request(
                Operation.COMMIT_TABLE,
                TestCatalog.NAMESPACE,
                NAME.name(),
                library(version),
                body.getBytes(UTF_8),
                catalog.caller("stock", null, null))));
        table.refresh();
        return reply;
    }

    private static Map<String, String> library(String version) {
        return Map.of("library", "Apache Iceberg " + version + " (commit 0)");
    }
}
