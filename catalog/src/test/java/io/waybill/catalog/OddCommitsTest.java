package io.waybill.catalog;

import static io.waybill.tables.commit.rebase.RebaseConsent.NO_MERGES;
import static io.waybill.tables.commit.rebase.RebaseConsent.NO_OVERWRITES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of unusual shapes, each of which could lose rows or leave a table that cannot be read. */
class OddCommitsTest {
    private static final String REBASE = "waybill.rebase.enabled";

    private final TestCatalog catalog = new TestCatalog();

    @Test
    void aRebaseDoesNotOverwriteABranchThatWasCreatedMeanwhile() {
        Table table = catalog.create("t", Map.of(REBASE, "true", NO_MERGES, "true", NO_OVERWRITES, "true"));
        catalog.append("t");
        JsonNode commit = build(table, transaction -> {
            transaction.newFastAppend().appendFile(catalog.newFile(0)).commit();
            transaction
                    .newFastAppend()
                    .appendFile(catalog.newFile(0))
                    .toBranch("side")
                    .commit();
        });
        table.newFastAppend().appendFile(catalog.newFile(0)).toBranch("side").commit();

        assertThat(send(commit)).isEqualTo(409);
    }

    @Test
    void aFirstInsertThatAssertsNothingDoesNotReplaceAnother() {
        Table table = catalog.create("t", Map.of());
        ObjectNode commit = build(table, this::append);
        commit.putArray("requirements");
        long first = catalog.append("t");

        assertThat(send(commit)).isEqualTo(409);
        assertThat(catalog.load("t").currentSnapshot().snapshotId()).isEqualTo(first);
    }

    @Test
    void aReplaceOfATableThatWasEmptyStillReplaces() {
        Table table = catalog.create("t", Map.of());
        ObjectNode commit = build(table, this::append);
        commit.putArray("requirements");
        commit.withArray("updates")
                .add(TestCatalog.json("{\"action\": \"set-current-schema\", \"schema-id\": 0}"))
                .add(TestCatalog.json("{\"action\": \"set-default-spec\", \"spec-id\": 0}"))
                .add(TestCatalog.json("{\"action\": \"set-default-sort-order\", \"sort-order-id\": 0}"));
        catalog.append("t");

        assertThat(send(commit)).isEqualTo(200);
        assertThat(catalog.load("t").currentSnapshot().parentId()).isNull();
    }

    /** Its carried-over entries have no sequence numbers, and only in version 1 does that mean zero. */
    @Test
    void aVersion1SnapshotIsNotRenumberedAfterAnUpgrade() {
        Table table = catalog.create(
                "t",
                Map.of(
                        "format-version",
                        "1",
                        REBASE,
                        "true",
                        NO_MERGES,
                        "true",
                        NO_OVERWRITES,
                        "true",
                        "commit.manifest.min-count-to-merge",
                        "2"));
        catalog.append("t");
        JsonNode commit =
                build(table, it -> it.newAppend().appendFile(catalog.newFile(0)).commit());
        table.updateProperties().set("format-version", "2").commit();

        assertThat(send(commit)).isEqualTo(409);
    }

    @Test
    void aSnapshotCannotUseAPartitionSpecThatWasRemovedMeanwhile() {
        Table table = catalog.create("t", Map.of());
        JsonNode commit = build(table, this::append);
        table.updateSpec().removeField("part").commit();
        String removal =
                "{\"requirements\": [], \"updates\": [{\"action\": \"remove-partition-specs\", \"spec-ids\": [0]}]}";
        assertThat(send(TestCatalog.json(removal))).isEqualTo(200);

        assertThat(send(commit)).isEqualTo(409);
    }

    /** Expiry would delete the borrowed files together with the snapshot that they were written for. */
    @Test
    void aSnapshotCannotBorrowTheCatalogsFilesFromAnother() {
        Table table = catalog.create("t", Map.of());
        catalog.append("t");
        Snapshot old = catalog.load("t").currentSnapshot();
        ObjectNode sameList = build(table, it -> it.newFastAppend().commit());
        snapshotIn(sameList).put("manifest-list", old.manifestListLocation());
        assertThat(send(sameList)).isEqualTo(409);

        String listOfOldManifests = snapshotIn(
                        build(table, it -> it.newFastAppend().commit()))
                .get("manifest-list")
                .asText();
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        ObjectNode oldManifests = build(table, it -> it.newFastAppend().commit());
        snapshotIn(oldManifests).put("manifest-list", listOfOldManifests);
        assertThat(send(oldManifests)).isEqualTo(409);
    }

    @Test
    void countersCannotBeMadeToOverflow() {
        Table table = catalog.create("t", Map.of("format-version", "3"));
        ObjectNode commit = build(table, this::append);
        snapshotIn(commit).put("sequence-number", Long.MAX_VALUE);
        assertThat(send(commit)).isEqualTo(400);

        DataFile[] huge = Stream.of(0, 1)
                .map(part -> DataFiles.builder(TestCatalog.SPEC)
                        .copy(catalog.newFile(part))
                        .withRecordCount(Long.MAX_VALUE)
                        .build())
                .toArray(DataFile[]::new);
        assertThat(add(huge)).isEqualTo(400);

        catalog.append("t");
        assertThat(catalog.load("t").nextRowId()).isEqualTo(10);
    }

    @Test
    void aRevokedWriterIsNotToldThatItsLandedSnapshotFailed() {
        Table table = catalog.create("t", Map.of());
        JsonNode landed = build(table, this::append);
        assertThat(send(landed)).isEqualTo(200);

        assertThat(sendDenied("t", landed).status()).isEqualTo(422);
        assertThat(TestCatalog.json(sendDenied("t", landed)).has("original")).isFalse();
        assertThat(sendDenied("t", build(table, this::append)).status()).isEqualTo(403);
        assertThat(sendDenied("missing", build(table, this::append)).status()).isEqualTo(403);
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void aTransactionMayAddAndDeleteTheSameFileAndThenAddItAgain() {
        Table table = catalog.create("t", Map.of());
        catalog.append("t");
        DataFile file = catalog.newFile(0);
        assertThat(send(build(table, transaction -> {
                    transaction.newAppend().appendFile(file).commit();
                    transaction.newDelete().deleteFile(file).commit();
                    transaction.newAppend().appendFile(file).commit();
                    transaction.newOverwrite().deleteFile(file).addFile(file).commit();
                })))
                .isEqualTo(200);

        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(2);
        assertThat(add(file)).isEqualTo(422);
    }

    @Test
    void aCommitWhoseBaseAnotherClientExpiredIsAConflict() {
        Table table = catalog.create("t", Map.of(REBASE, "true", NO_MERGES, "true", NO_OVERWRITES, "true"));
        long base = catalog.append("t");
        JsonNode commit = build(table, this::append);
        catalog.append("t");
        table.refresh();
        table.expireSnapshots().expireSnapshotId(base).commit();

        assertThat(send(commit)).isEqualTo(409);
        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(2);
    }

    @Test
    void aNodeThatNeverSawATableStillKnowsWhatLandedInIt() {
        JsonNode commit = build(catalog.create("t", Map.of()), this::append);
        assertThat(send(commit)).isEqualTo(200);
        catalog.send(Operation.DROP_TABLE, "t", "");

        Reply again = catalog.newNode(lagging(catalog.ledger))
                .handle(catalog.request(Operation.COMMIT_TABLE, "t", commit.toString()));

        assertThat(again.status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactionIsRebasedAfterItsPartitionColumnWasWidenedOrDropped(boolean dropped) {
        Table table = catalog.create("t", Map.of(REBASE, "true", NO_MERGES, "true", NO_OVERWRITES, "true"));
        DataFile small = catalog.newFile(3);
        table.newAppend().appendFile(small).appendFile(catalog.newFile(4)).commit();
        JsonNode compaction = build(
                table,
                it -> it.newRewrite()
                        .deleteFile(small)
                        .addFile(catalog.newFile(3))
                        .commit());
        table.rewriteManifests().clusterBy(_ -> 0).commit();
        if (dropped) {
            table.updateSpec().removeField("part").commit();
            table.updateSchema().deleteColumn("part").commit();
        } else {
            table.updateSchema().updateColumn("part", Types.LongType.get()).commit();
        }

        assertThat(send(compaction)).isEqualTo(200);
        table.refresh();
        assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", "2");
        assertThat(table.newScan()
                        .filter(dropped ? Expressions.alwaysTrue() : Expressions.equal("part", 4L))
                        .planFiles())
                .hasSize(dropped ? 2 : 1);
    }

    /** Has no rows until it is made to catch up. */
    private static Ledger lagging(Ledger real) {
        Ledger empty = new MemoryLedger(real::now);
        AtomicBoolean caughtUp = new AtomicBoolean();
        return Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().matches("sync|propose")) {
                caughtUp.set(true);
            }
            return method.invoke(caughtUp.get() ? real : empty, arguments);
        });
    }

    private void append(Transaction transaction) {
        transaction.newFastAppend().appendFile(catalog.newFile(0)).commit();
    }

    private static ObjectNode build(Table table, Consumer<Transaction> work) {
        table.refresh();
        Transaction transaction = table.newTransaction();
        work.accept(transaction);
        return (ObjectNode) TestCatalog.json(TestOperations.requestFor(table.name(), transaction));
    }

    private static ObjectNode snapshotIn(JsonNode commit) {
        return (ObjectNode) commit.findValue("snapshot");
    }

    private int add(DataFile... files) {
        return catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(files).toString())
                .status();
    }

    private int send(JsonNode commit) {
        return catalog.send(Operation.COMMIT_TABLE, "t", commit.toString()).status();
    }

    private Reply sendDenied(String name, JsonNode commit) {
        Request request = catalog.request(Operation.COMMIT_TABLE, name, commit.toString());
        return catalog.owner.handle(request.by(request.caller().deny("No grant")));
    }
}
