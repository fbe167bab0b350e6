package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Iceberg's library asserts nothing about a branch that it removes, so its plan may have missed a commit. */
class DroppedBranchesTest extends OnOneTable {
    @BeforeEach
    void ageABranch() {
        ageBranch("aged");
    }

    @Test
    void anExpiryThatMissedACommitPlansAgainAndKeepsTheBranch() {
        overtaken()
                .expireSnapshots()
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();

        assertThat(catalog.load(NAME.name()).refs()).containsKey("aged");
    }

    @Test
    void aRenameThatMissedACommitFailsAndKeepsTheBranch() {
        assertThatThrownBy(() -> overtaken()
                        .manageSnapshots()
                        .renameBranch("aged", "other")
                        .commit())
                .isInstanceOf(CommitFailedException.class);

        assertThat(catalog.load(NAME.name()).refs()).containsOnlyKeys("aged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noNumberOfStalePlansRemovesTheBranch(boolean renames) {
        Prepared plan = renames
                ? Prepared.of(
                        table,
                        it -> it.manageSnapshots().renameBranch("aged", "other").commit())
                : expiry(0);
        long missed = land(appendToBranch("aged")).snapshot().snapshotId();

        assertThat(Stream.generate(() -> commit(plan).status()).limit(12)).containsOnly(409);
        assertThat(catalog.load(NAME.name()).ref("aged").snapshotId()).isEqualTo(missed);
    }

    @Test
    void aBranchThatWasRevivedCanBeDroppedOnceItsHeadIsTagged() {
        land(appendToBranch("aged"));
        land(appendToBranch("aged"));
        Prepared drop = Prepared.of(
                table, it -> it.manageSnapshots().removeBranch("aged").commit());
        assertThat(TestCatalog.text(commit(drop))).contains("tag that snapshot");

        table.manageSnapshots()
                .createTag("last", table.snapshot("aged").snapshotId())
                .commit();
        table.manageSnapshots().removeBranch("aged").commit();
        table.manageSnapshots().removeTag("last").commit();

        assertThat(table.refs()).isEmpty();
    }

    @Test
    void aBranchThatWasRevivedCanBeDroppedByARequestThatAssertsItsHead() {
        long head = land(appendToBranch("aged")).snapshot().snapshotId();

        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "aged", "snapshot-id": %d}],
                 "updates": [{"action": "remove-snapshot-ref", "ref-name": "aged"}]}""".formatted(head)));

        assertThat(catalog.load(NAME.name()).refs()).isEmpty();
    }

    /** The same request comes from a rename that missed the branch's first commit. */
    @Test
    void droppingABranchAndStartingAnotherAtItsFormerHeadTakesTwoCommits() {
        land(Prepared.append(table, Lake.file(table)));
        table.manageSnapshots().createBranch("audit").commit();
        table.newAppend().appendFile(Lake.file(table)).toBranch("audit").commit();
        Prepared both = Prepared.of(
                table,
                it -> it.manageSnapshots()
                        .removeBranch("audit")
                        .createBranch("second")
                        .commit());
        assertThat(TestCatalog.text(commit(both))).contains("a commit of its own");

        table.manageSnapshots().removeBranch("audit").commit();
        table.manageSnapshots().createBranch("second").commit();

        assertThat(table.refs()).containsOnlyKeys("main", "aged", "second");
    }

    @Test
    void aDropOfOneOfTwoNewBranchesLandsAtOnceAndItsTagKeepsTheFiles() {
        long head = dropOneOfTwins();
        var files = Lake.live(table, "waybill-dropped-" + head);

        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(table.refs()).doesNotContainKey("audit");
        assertThat(Lake.live(table, "waybill-dropped-" + head))
                .hasSize(2)
                .isEqualTo(files)
                .allMatch(catalog.files::contains);
    }

    @Test
    @ExpectedToFail(value = "The plain drop of that branch is the same request", withExceptions = AssertionError.class)
    void anExpiryKeepsANewBranchOfAnIdleTableThatWasWrittenMeanwhile() {
        expireANewBranchThatWasWrittenMeanwhile();

        assertThat(table.refs()).containsKey("new");
    }

    @Test
    void anExpiryKeepsTheCommitThatANewBranchOfAnIdleTableGotMeanwhile() {
        long missed = expireANewBranchThatWasWrittenMeanwhile();

        assertThat(table.refs().values()).anyMatch(ref -> ref.snapshotId() == missed);
    }

    @Test
    void aRenameThatArrivesADayLateKeepsTheCommitThatItMissed() {
        Prepared rename = Prepared.of(
                table, it -> it.manageSnapshots().renameBranch("aged", "other").commit());
        long missed = land(appendToBranch("aged")).snapshot().snapshotId();
        catalog.advance(Duration.ofHours(30));

        land(rename);

        assertThat(table.refs()).containsKey("waybill-dropped-" + missed);
    }

    @Test
    void anExpiryThatRemovesSnapshotsNeverLands() {
        Prepared expiry = expiry(Long.MAX_VALUE);
        land(appendToBranch("aged"));

        assertThat(Stream.generate(() -> commit(expiry).status()).limit(6)).containsOnly(409);
    }

    @Test
    void anExpiryKeepsABranchThatWasResetMeanwhile() {
        land(Prepared.append(table, Lake.file(table)));
        Prepared expiry = expiry(0);
        table.manageSnapshots().replaceBranch("aged", "main").commit();
        land(appendToBranch("aged"));

        assertThat(commit(expiry).status()).isEqualTo(409);
    }

    @Test
    void anExpiryKeepsABranchWhoseRetentionWasRaisedMeanwhile() {
        Prepared expiry = expiry(0);
        table.manageSnapshots()
                .setMaxRefAgeMs("aged", Duration.ofDays(1).toMillis())
                .commit();

        assertThat(commit(expiry).status()).isEqualTo(409);
    }

    @Test
    void anExpiryRemovesABranchThatHasAgedAgain() {
        Prepared expiry = expiry(0);
        land(appendToBranch("aged"));
        catalog.advance(Duration.ofHours(2));

        land(expiry);

        assertThat(table.refs()).isEmpty();
    }

    @Test
    void theTagHoldsUpNoReplaceButLetsNoRefReturnToPartitionsOfAnotherType() {
        table.updateSpec().addField("part").commit();
        DataFile file = Lake.describe(table).withPartitionPath("part=1").build();
        table.newAppend().appendFile(file).toBranch("aged").commit();
        long head = table.snapshot("aged").snapshotId();
        table.manageSnapshots().createTag("mine", head).commit();
        table.manageSnapshots().removeBranch("aged").commit();
        assertThat(TestCatalog.text(replaceWithTextPartitions())).contains("The tag mine cannot point to");
        table.manageSnapshots()
                .removeTag("mine")
                .createTag("waybill-dropped-" + head, head)
                .commit();

        assertThat(replaceWithTextPartitions().status()).isEqualTo(200);

        table.refresh();
        Prepared tag = Prepared.of(
                table, it -> it.manageSnapshots().createTag("back", head).commit());
        assertThat(TestCatalog.text(commit(tag))).contains("The tag back cannot point to");
    }

    private Reply replaceWithTextPartitions() {
        TableMetadata before = catalog.load(NAME.name());
        Schema schema =
                SchemaParser.fromJson(SchemaParser.toJson(before.schema()).replace("\"int\"", "\"string\""));
        PartitionSpec spec = PartitionSpec.builderFor(schema).identity("part").build();
        TableMetadata after = before.buildReplacement(schema, spec, before.sortOrder(), before.location(), Map.of());
        return call(Operation.COMMIT_TABLE, Prepared.request(null, before, after));
    }

    @Test
    void theCatalogsExpiryRemovesTheTagAfterAWeek() {
        table.updateProperties().set("waybill.expire.enabled", "true").commit();
        long head = dropOneOfTwins();

        catalog.advance(Duration.ofDays(6));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load(NAME.name()).refs())
                .containsOnlyKeys("main", "aged", "twin", "waybill-dropped-" + head, "waybill-head");

        catalog.advance(Duration.ofDays(2));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load(NAME.name()).refs()).containsOnlyKeys("main", "aged", "twin", "waybill-head");
    }

    /** Iceberg's library deletes the expired files before it sends the transaction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatDropsABranchAndHasDeletedExpiredFilesLands(boolean appends) {
        long first = land(Prepared.append(table, Lake.file(table))).snapshot().snapshotId();
        long second = land(Prepared.append(table, Lake.file(table))).snapshot().snapshotId();
        long head = land(appendToBranch("aged")).snapshot().snapshotId();
        Transaction steps = table.newTransaction();
        steps.manageSnapshots().removeBranch("aged").commit();
        if (appends) {
            steps.newAppend().appendFile(Lake.file(table)).commit();
        }
        steps.expireSnapshots().expireSnapshotId(appends ? second : first).commit();

        steps.commitTransaction();

        assertThat(Lake.live(table, "main")).hasSize(appends ? 3 : 2);
        assertThat(Lake.live(table, "waybill-dropped-" + head)).hasSize(2);
    }

    /** Returns the snapshot that the expiry missed. */
    private long expireANewBranchThatWasWrittenMeanwhile() {
        table.manageSnapshots()
                .replaceBranch("main", "aged")
                .removeBranch("aged")
                .commit();
        table.manageSnapshots()
                .createBranch("new")
                .setMaxRefAgeMs("new", Duration.ofHours(1).toMillis())
                .commit();
        Prepared expiry = expiry(0);
        long missed = land(appendToBranch("new")).snapshot().snapshotId();
        commit(expiry);
        table.refresh();
        return missed;
    }

    /** Returns the head of the branch that it has dropped, with one request. */
    private long dropOneOfTwins() {
        land(Prepared.append(table, Lake.file(table)));
        table.manageSnapshots().createBranch("audit").createBranch("twin").commit();
        table.newAppend().appendFile(Lake.file(table)).toBranch("audit").commit();
        long head = table.snapshot("audit").snapshotId();
        land(Prepared.of(table, it -> it.manageSnapshots().removeBranch("audit").commit()));
        return head;
    }

    private Prepared expiry(long olderThan) {
        return Prepared.of(
                table,
                it -> it.expireSnapshots()
                        .expireOlderThan(olderThan)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
    }

    /** The table as a client sees it whose first commit is sent just after one to the branch has landed. */
    private Table overtaken() {
        TestOperations real = new TestOperations(catalog, NAME.name(), "slow");
        AtomicBoolean raced = new AtomicBoolean();
        return new BaseTable(
                Reflection.newProxy(TableOperations.class, (_, method, arguments) -> {
                    if (!method.getName().equals("commit")) {
                        return method.invoke(real, arguments);
                    } else if (!raced.getAndSet(true)) {
                        land(appendToBranch("aged"));
                    }
                    real.commit((TableMetadata) arguments[0], (TableMetadata) arguments[1]);
                    return null;
                }),
                NAME.name());
    }
}
