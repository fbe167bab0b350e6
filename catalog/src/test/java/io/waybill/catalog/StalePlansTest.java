package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StockFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes whose requirements hold, though a rival has made them harmful. */
class StalePlansTest extends OnOneTable {
    @ParameterizedTest
    @ValueSource(strings = {"note", "tax_id"})
    void aNewColumnDoesNotTakeADroppedOnesId(String name) {
        ObjectNode stale = addColumnAsPyIceberg(name);
        table.updateSchema().addColumn("tax_id", Types.StringType.get()).commit();
        table.updateSchema().deleteColumn("tax_id").commit();

        assertRefused(call(Operation.COMMIT_TABLE, stale), 409, "given to an earlier column");
        assertThat(call(Operation.COMMIT_TABLE, addColumnAsPyIceberg(name)).status())
                .isEqualTo(200);
    }

    @Test
    void aRenameDoesNotDiscardACommitToItsBranch() {
        appendTo("audit");
        Prepared rename = Prepared.of(
                table, t -> t.manageSnapshots().renameBranch("audit", "checked").commit());
        appendTo("audit");

        assertRefused(commit(rename), 409, "may have missed");
        table.manageSnapshots().renameBranch("audit", "checked").commit();
        assertThat(Lake.live(table, "checked")).hasSize(2);
    }

    @Test
    void aRenameOntoANameThatItDropsDiscardsNoCommit() {
        appendTo("audit");
        table.manageSnapshots()
                .createBranch("checked", table.snapshot("audit").snapshotId())
                .commit();
        appendTo("checked");
        Prepared rename = Prepared.of(
                table,
                t -> t.manageSnapshots()
                        .removeBranch("checked")
                        .renameBranch("audit", "checked")
                        .commit());
        appendTo("audit");

        assertRefused(commit(rename), 409, "may have missed");
        table.manageSnapshots()
                .removeBranch("checked")
                .renameBranch("audit", "checked")
                .commit();
        assertThat(Lake.live(table, "checked")).hasSize(2);
    }

    @Test
    void aRenameOntoItsTwinLeavesACommitThatItMissedUnderATag() {
        appendTo("audit");
        table.manageSnapshots()
                .createBranch("checked", table.snapshot("audit").snapshotId())
                .commit();
        Prepared rename = Prepared.of(
                table,
                t -> t.manageSnapshots()
                        .removeBranch("checked")
                        .renameBranch("audit", "checked")
                        .commit());
        appendTo("audit");
        long missed = table.snapshot("audit").snapshotId();

        land(rename);

        assertThat(Lake.live(table, "waybill-dropped-" + missed)).hasSize(2);
    }

    @Test
    void aRenameOfABranchThatWasResetMeanwhileDiscardsNoCommit() {
        land(Prepared.append(table, Lake.file(table)));
        appendTo("audit");
        Prepared rename = Prepared.of(
                table, t -> t.manageSnapshots().renameBranch("audit", "checked").commit());
        table.manageSnapshots().replaceBranch("audit", "main").commit();
        appendTo("audit");

        assertThat(commit(rename).status()).isEqualTo(409);
    }

    @Test
    void anExpiryDoesNotDiscardABranchThatHasJustHadACommit() {
        ObjectNode old = Prepared.of(
                        table,
                        t -> t.newFastAppend()
                                .appendFile(Lake.file(t))
                                .toBranch("aged")
                                .commit())
                .request();
        OnOneTable.snapshotIn(old)
                .put(
                        "timestamp-ms",
                        System.currentTimeMillis() - Duration.ofHours(2).toMillis());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, old));
        table.refresh();
        table.manageSnapshots()
                .setMaxRefAgeMs("aged", Duration.ofHours(1).toMillis())
                .commit();
        Prepared expiry = Prepared.of(
                table,
                t -> t.expireSnapshots()
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
        appendTo("aged");

        assertRefused(commit(expiry), 409, "may have missed");
    }

    @Test
    void aCleanUpKeepsTheSpecOfASnapshotThatWasStagedMeanwhile() {
        DataFile unpartitioned = Lake.file(table);
        table.updateSpec().addField("part").commit();
        land(Prepared.append(table));
        Prepared cleanUp = Prepared.of(
                table,
                t -> t.expireSnapshots()
                        .cleanExpiredMetadata(true)
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
        table.newAppend().appendFile(unpartitioned).stageOnly().commit();

        assertRefused(commit(cleanUp), 409, "Cannot remove spec 0");
    }

    @Test
    void noRefMovesToASnapshotWhoseSpecIsGone() {
        DataFile unpartitioned = Lake.file(table);
        table.updateSpec().addField("part").commit();
        land(Prepared.append(table));
        long staged = land(Prepared.of(
                        table,
                        t -> t.newAppend().appendFile(unpartitioned).stageOnly().commit()))
                .snapshot()
                .snapshotId();
        Prepared publish = Prepared.of(
                table, t -> t.manageSnapshots().setCurrentSnapshot(staged).commit());
        catalog.advance(Duration.ofDays(3));
        TestCatalog.metadata(call(
                Operation.COMMIT_TABLE,
                "{\"requirements\": [], \"updates\": [{\"action\": \"remove-partition-specs\", \"spec-ids\": [0]}]}"));
        assertRefused(commit(publish), 400, "has been removed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplaceNarrowsAPartitionsTypeOnlyIfNoRefHasSuchPartitions(boolean tagged) {
        table.updateSpec().addField("id").commit();
        long first = land(Prepared.append(
                        table, Lake.describe(table).withPartitionPath("id=7").build()))
                .snapshot()
                .snapshotId();
        Prepared tag = Prepared.of(
                table, t -> t.manageSnapshots().createTag("audit", first).commit());
        if (tagged) {
            land(tag);
        }
        Schema narrow = new Schema(Types.NestedField.required(1, "id", Types.IntegerType.get()));
        TableMetadata before = catalog.load(NAME.name());
        TableMetadata after = before.buildReplacement(
                narrow,
                PartitionSpec.builderFor(narrow).identity("id").build(),
                SortOrder.unsorted(),
                before.location(),
                before.properties());

        Reply replace = call(Operation.COMMIT_TABLE, Prepared.request(null, before, after));

        assertRefused(tagged ? replace : commit(tag), 400, "cannot be read with the type");
    }

    @Test
    void aTransactionMayChangeTheSchemaAfterCleaningUpASpec() {
        DataFile unpartitioned = Lake.file(table);
        table.updateSpec().addField("part").commit();
        Transaction tidy = table.newTransaction();
        tidy.newAppend().appendFile(unpartitioned).commit();
        tidy.newDelete().deleteFile(unpartitioned).commit();
        tidy.newAppend().commit();
        tidy.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
        tidy.updateSchema().addColumn("note", Types.StringType.get()).commit();

        tidy.commitTransaction();

        assertThat(table.specs()).containsOnlyKeys(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromotionLandsUnlessItMissesACommit(boolean races) {
        appendTo("prod");
        table.manageSnapshots()
                .createBranch("staging", table.snapshot("prod").snapshotId())
                .commit();
        appendTo("staging");
        Prepared promotion = Prepared.of(
                table,
                t -> (races
                                ? t.manageSnapshots().removeBranch("prod")
                                : t.manageSnapshots().renameBranch("prod", "previous"))
                        .renameBranch("staging", "prod")
                        .commit());
        if (races) {
            appendTo("staging");
        }

        assertThat(commit(promotion).status()).isEqualTo(races ? 409 : 200);
    }

    @Test
    void aReplaceMayRetypeAColumnWhosePartitionsKeepTheirType() {
        table.updateSchema().addColumn("at", Types.TimestampType.withoutZone()).commit();
        table.updateSpec().addField(Expressions.day("at")).commit();
        land(Prepared.append(
                table,
                Lake.describe(table).withPartitionPath("at_day=2027-01-07").build()));
        table.manageSnapshots()
                .createTag("audit", table.currentSnapshot().snapshotId())
                .commit();
        Schema zoned = new Schema(Types.NestedField.optional(1, "at", Types.TimestampType.withZone()));
        TableMetadata before = catalog.load(NAME.name());
        TableMetadata after = before.buildReplacement(
                zoned,
                PartitionSpec.builderFor(zoned).day("at").build(),
                SortOrder.unsorted(),
                before.location(),
                before.properties());

        assertThat(call(Operation.COMMIT_TABLE, Prepared.request(null, before, after))
                        .status())
                .isEqualTo(200);
    }

    /** The catalog's merge takes away manifests that a rewrite has planned to replace. */
    @Test
    @ExpectedToFail("rewriteManifests fails if the catalog merges while it runs")
    void aRewriteOfManifestsLandsBesideAStreamOfAppends() {
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        land(Prepared.append(table, Lake.file(table)));
        ManifestFile planned = table.currentSnapshot().dataManifests(catalog.io).getFirst();
        ManifestFile rewritten = new StockFiles(catalog.io)
                .writeManifest(
                        table.location() + "/metadata/optimized.avro", -1, List.of(), List.of(planned), Set.of());
        for (int i = 0; i < 12; i++) {
            call(Operation.APPEND, TestCatalog.appendOf(table.spec(), Lake.file(table), Lake.file(table)));
        }

        table.rewriteManifests().deleteManifest(planned).addManifest(rewritten).commit();
    }

    /** The same request comes from an expiry that missed the branch's first commit, and would lose it. */
    @Test
    void anAuditBranchOfAnIdleTableCanBeDroppedAtOnce() {
        ObjectNode old = Prepared.append(table, Lake.file(table)).request();
        snapshotIn(old)
                .put(
                        "timestamp-ms",
                        System.currentTimeMillis() - Duration.ofHours(2).toMillis());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, old));
        table.refresh();
        table.manageSnapshots()
                .createBranch("audit")
                .setMaxRefAgeMs("audit", Duration.ofHours(1).toMillis())
                .commit();
        appendTo("audit");
        long head = table.snapshot("audit").snapshotId();

        table.manageSnapshots().removeBranch("audit").commit();

        assertThat(catalog.load(NAME.name()).refs())
                .containsOnlyKeys("main", "waybill-dropped-" + head, "waybill-head");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlainDropLandsAtOnceAndLeavesNothing(boolean published) {
        appendTo("main");
        table.manageSnapshots().createBranch("audit").commit();
        if (published) {
            table.manageSnapshots().createBranch("prod").commit();
        }
        appendTo("audit");
        if (published) {
            table.manageSnapshots().fastForwardBranch("prod", "audit").commit();
        }

        land(Prepared.of(table, t -> t.manageSnapshots().removeBranch("audit").commit()));

        assertThat(table.refs()).containsOnlyKeys(published ? List.of("main", "prod") : List.of("main"));
    }

    @Test
    void aRenameOntoATwinThatHasMovedTooDiscardsNoCommit() {
        appendTo("audit");
        table.manageSnapshots()
                .createBranch("checked", table.snapshot("audit").snapshotId())
                .commit();
        Prepared rename = Prepared.of(
                table,
                t -> t.manageSnapshots()
                        .removeBranch("checked")
                        .renameBranch("audit", "checked")
                        .commit());
        appendTo("audit");
        appendTo("checked");
        long missed = table.snapshot("audit").snapshotId();

        land(rename);

        assertThat(Lake.live(table, "waybill-dropped-" + missed)).hasSize(2);
    }

    @Test
    void aRenameDoesNotDiscardANewBranchOfTheSameName() {
        appendTo("audit");
        Prepared rename = Prepared.of(
                table, t -> t.manageSnapshots().renameBranch("audit", "checked").commit());
        table.manageSnapshots().removeBranch("audit").commit();
        appendTo("audit");

        assertRefused(commit(rename), 409, "may have missed");
    }

    private void appendTo(String branch) {
        table.newFastAppend().appendFile(Lake.file(table)).toBranch(branch).commit();
    }

    private ObjectNode addColumnAsPyIceberg(String name) {
        ObjectNode request = Prepared.of(
                        table,
                        t -> t.updateSchema()
                                .addColumn(name, Types.StringType.get())
                                .commit())
                .request();
        request.withArray("requirements").removeIf(it -> it.has("last-assigned-field-id"));
        return request;
    }

    private static void assertRefused(Reply reply, int status, String words) {
        assertThat(text(reply)).contains(words);
        assertThat(reply.status()).isEqualTo(status);
    }
}
