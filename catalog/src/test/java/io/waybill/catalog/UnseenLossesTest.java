package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Requests that cost a table rows or files, in ways that the catalog's checks miss. */
class UnseenLossesTest extends OnOneTable {
    private final DataFile old = file(table);
    private final DataFile rows = file(table);
    private final long base = land(Prepared.append(table, old)).snapshot().snapshotId();

    @Test
    void aKeptEntryThatSaysAddedIsNotReadTwice() {
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        land(Prepared.append(table, rows));
        Prepared merging = Prepared.of(
                table, draft -> draft.newAppend().appendFile(file(table)).commit());
        markAsAdded(merging, table.currentSnapshot().snapshotId());

        land(merging);

        assertThat(table.newIncrementalAppendScan().fromSnapshotExclusive(base).planFiles())
                .extracting(task -> task.file().location())
                .containsOnlyOnce(rows.location());
    }

    /** Its partition values have a wider type than their column. */
    @Test
    void oneInAManifestThatCannotBeCopiedIsRefused() {
        table.updateProperties().set("commit.manifest.min-count-to-merge", "2").commit();
        table.updateSchema().addColumn("zone", Types.IntegerType.get()).commit();
        table.updateSpec().addField("zone").commit();
        DataFile kept = Lake.describe(table).withPartitionPath("zone=1").build();
        land(Prepared.append(table, kept));
        Prepared merging = Prepared.of(
                table,
                draft -> draft.newAppend()
                        .appendFile(
                                Lake.describe(table).withPartitionPath("zone=1").build())
                        .commit());
        AvroEdits.edit(
                catalog.io,
                merging.snapshot().dataManifests(catalog.io).getFirst().path(),
                schema ->
                        schema.replace("\"zone\",\"type\":[\"null\",\"int\"]", "\"zone\",\"type\":[\"null\",\"long\"]"),
                entries -> entries.forEach(entry ->
                        ((GenericRecord) ((GenericRecord) entry.get("data_file")).get("partition")).put("zone", 1L)));
        markAsAdded(merging, table.currentSnapshot().snapshotId());

        assertThat(TestCatalog.text(commit(merging))).contains("400", "marked as existing");
        Lake.assertHolds(table, old, kept);
    }

    @Test
    void anExpiryThatArrivesADayLateKeepsTheCommitThatItMissed() {
        ageBranch("aged");
        Prepared expiry = Prepared.of(
                table,
                draft -> draft.expireSnapshots()
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
        table.manageSnapshots()
                .setMaxRefAgeMs("aged", Duration.ofDays(30).toMillis())
                .commit();
        long missed = land(appendToBranch("aged")).snapshot().snapshotId();
        catalog.advance(Duration.ofHours(30));

        commit(expiry);

        assertThat(catalog.load(NAME.name()).refs().values())
                .extracting(SnapshotRef::snapshotId)
                .contains(missed);
    }

    @Test
    void aRefusalInvitesNoCleanUpOfAnotherBranchsFile() {
        table.newFastAppend().appendFile(rows).toBranch("audit").commit();
        catalog.advance(Duration.ofHours(30));

        Reply refusal = call(Operation.APPEND, appendOf(rows).putNull("base-snapshot-id"), catalog.newKey(), false);

        assertThat(refusal.status()).isEqualTo(422);
    }

    @Test
    void aDeletionThatArrivesLateTakesNoNewFileOfThatName() {
        Settings foreign =
                new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000, 64 << 20, 5000, true, List.of());
        catalog.owner = new Catalog(
                catalog.ledger, catalog.io, foreign, Platform.system(), request -> catalog.owner.handle(request));
        Table other = catalog.create("other", PartitionSpec.unpartitioned(), Map.of());
        get(Operation.DROP_TABLE, Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        checkState(!catalog.files.contains(old.location()), "The purge has deleted nothing");
        catalog.io.addFile(old.location(), new byte[1]);
        catalog.send(Operation.APPEND, "other", appendOf(old).toString());

        catalog.io.deleteFile(old.location());

        other.refresh();
        assertThat(other.newScan().planFiles())
                .extracting(task -> task.file().location())
                .isSubsetOf(catalog.files);
    }

    @Test
    void anExpiringTransactionWhoseListLosesAFileIsRefusedAfterARegister() {
        registerAgain();
        table.refresh();
        Prepared transaction = Prepared.append(table, rows)
                .then(draft -> draft.expireSnapshots().expireSnapshotId(base).commit());
        AvroEdits.edit(catalog.io, transaction.snapshot().manifestListLocation(), List::removeLast);
        catalog.failOver();

        assertThat(commit(transaction).status()).isIn(409, 422);
    }

    @Test
    void aTagOnALargeHiddenSnapshotThatLacksAFileIsRefused() {
        List<DataFile> files = Lake.files(table, 12_000);
        long broken = land(Prepared.append(table, Map.of(), files)).snapshot().snapshotId();
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        table.newAppend().commit();
        table.updateProperties()
                .set("waybill.history.window", "1")
                .set("waybill.history.window-ms", "0")
                .commit();
        catalog.advance(Duration.ofMinutes(1));
        catalog.io.deleteFile(files.getLast().location());

        Reply tag = call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [
                 {"action": "set-snapshot-ref", "ref-name": "old", "type": "tag", "snapshot-id": %d}]}""".formatted(broken));

        assertThat(tag.status()).isEqualTo(400);
    }

    /** Edits the entry that the commit's merged manifest keeps of that snapshot. */
    private void markAsAdded(Prepared commit, long snapshotId) {
        AvroEdits.edit(catalog.io, commit.snapshot().manifestListLocation(), list -> {
            GenericRecord manifest = list.getFirst();
            String path = manifest.get("manifest_path").toString();
            AvroEdits.edit(
                    catalog.io,
                    path,
                    entries -> entries.stream()
                            .filter(entry -> Long.valueOf(snapshotId).equals(entry.get("snapshot_id")))
                            .forEach(entry -> entry.put("status", 1)));
            manifest.put("manifest_length", catalog.io.newInputFile(path).getLength());
        });
    }
}
