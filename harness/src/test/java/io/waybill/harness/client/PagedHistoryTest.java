package io.waybill.harness.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.waybill.catalog.Lake;
import io.waybill.client.AlreadyCommittedException;
import io.waybill.client.Commit;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.client.transport.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.MetadataTableUtils;
import org.apache.iceberg.ReachableFileUtil;
import org.apache.iceberg.SerializableTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CherrypickAncestorCommitException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The Java client reads all kept history of a table that has a window, and fetches only the range that it reads. */
class PagedHistoryTest extends OnACluster {
    private static final int OLD = 600;
    private static final long START_MILLIS = 1_600_000_000_000L;

    private final List<Answer> answers = new ArrayList<>();
    private WaybillCatalog catalog;
    private DataFile first;
    private DataFile second;

    /** Snapshots 1 to 600 are a second apart, and have one file. The head has another too. */
    @BeforeEach
    void registerOldHistory() {
        first = Lake.file(observed);
        observed.newAppend().appendFile(first).commit();
        ObjectNode json = (ObjectNode) JsonUtil.parse(TableMetadataParser.toJson(metadataOf(observed)), node -> node);
        ObjectNode template = (ObjectNode) json.at("/snapshots/0");
        ArrayNode snapshots = json.putArray("snapshots");
        ArrayNode log = json.putArray("snapshot-log");
        for (long id = 1; id <= OLD; id++) {
            long at = START_MILLIS + 1000 * id;
            ObjectNode snapshot = template.deepCopy().put("snapshot-id", id).put("sequence-number", id);
            snapshots.add(snapshot.put("timestamp-ms", at).put("parent-snapshot-id", id - 1));
            log.addObject().put("timestamp-ms", at).put("snapshot-id", id);
        }
        ((ObjectNode) snapshots.get(0)).remove("parent-snapshot-id");
        // Under the same UUID it would be a copy, which no client may expire.
        json.put("table-uuid", UUID.randomUUID().toString());
        json.put("current-snapshot-id", OLD).put("last-sequence-number", OLD);
        json.withObject("/refs/main").put("snapshot-id", OLD);
        json.withObject("/properties").put("waybill.history.window", "5");
        String file = observed.location() + "/metadata/old.metadata.json";
        TableMetadataParser.write(
                TableMetadataParser.fromJson(json.toString()), observed.io().newOutputFile(file));
        stock.dropTable(name, false);
        name = TableIdentifier.of(name.namespace(), "old");
        observed = stock.registerTable(name, file);
        // A new cluster takes a moment to agree on its format.
        while (!observed.properties().containsKey("waybill.history.partial")) {
            observed.refresh();
        }
        second = Lake.file(observed);
        observed.newAppend().appendFile(second).commit();

        answers.clear();
        catalog = client((attempt, wire) -> {
            answers.add(wire.send(attempt));
            return answers.getLast();
        });
    }

    @Test
    void timeTravelAndWalksFetchTheirOwnRange() {
        WaybillTable table = catalog.table(name);
        assertThat(observed.snapshots()).as("five and three placeholders").hasSize(8);

        assertThat(table.newScan().useSnapshot(30).planFiles()).hasSize(1);
        assertThat(table.snapshotAsOf(START_MILLIS + 300_500).snapshotId()).isEqualTo(300);
        assertThat(SnapshotUtil.snapshotIdsBetween(table, 290, 299)).hasSize(9);
        assertThat(table.newIncrementalAppendScan().fromSnapshotExclusive(590).planFiles())
                .anyMatch(task -> task.file().location().equals(second.location()));
        assertThat(table.snapshot(12_345)).isNull();

        assertThat(snapshotsFetched()).isLessThan(OLD * 2 / 3);
    }

    @Test
    void whoeverAsksForAllOfHistoryGetsIt() {
        Table table = catalog.loadTable(name);
        List<Long> all = LongStream.concat(
                        LongStream.rangeClosed(1, OLD),
                        LongStream.of(observed.currentSnapshot().snapshotId()))
                .boxed()
                .toList();
        observed.newAppend().commit();

        assertThat(table.snapshots()).extracting(Snapshot::snapshotId).isEqualTo(all);
        assertThat(table.history()).extracting(HistoryEntry::snapshotId).isEqualTo(all);
        assertThat(metadataOf(table).snapshotLog()).hasSize(OLD + 1);
        assertThat(metadataOf(table).snapshots()).hasSize(OLD + 1);
        assertThat(SnapshotUtil.snapshotIdAsOfTime(table, START_MILLIS + 300_500))
                .isEqualTo(300);
        assertThat(table.properties()).doesNotContainKey("gc.enabled");
    }

    @Test
    void aCopyForWorkersHasNoHistoryAndStopsACleanUp() {
        Table table = catalog.loadTable(name);
        Table copy = SerializableTable.copyOf(table);

        assertThat(copy.newScan().planFiles()).hasSize(2);
        assertThat(snapshotsFetched()).isZero();
        Table allFiles = MetadataTableUtils.createMetadataTableInstance(copy, MetadataTableType.ALL_FILES);
        assertThatThrownBy(() -> allFiles.newScan().planFiles().forEach(_ -> {}))
                .hasStackTraceContaining("NoSuchKey");
        assertThat(ReachableFileUtil.metadataFileLocations(table, false))
                .contains(metadataOf(observed).metadataFileLocation());
    }

    @Test
    void changesToTheDefinitionFetchNoHistory() {
        Table table = catalog.loadTable(name);

        table.updateProperties().set("owner", "ops").commit();
        table.updateSpec().addField("id").commit();

        assertThat(answers)
                .allMatch(answer -> answer.json().at("/metadata/snapshots").size() < 10)
                .noneMatch(answer -> answer.json().has("entries"));
        assertThat(stock.loadTable(name).properties()).containsAllEntriesOf(Map.of("owner", "ops"));
    }

    @Test
    void anExpiryReachesHiddenSnapshotsAndAScanFromBeforeFailsRatherThanMissRows() {
        Table table = catalog.loadTable(name);
        Table before = client().loadTable(name);

        table.expireSnapshots()
                .expireOlderThan(START_MILLIS + 100_500)
                .cleanExpiredFiles(false)
                .commit();

        assertThatThrownBy(() -> before.newIncrementalAppendScan().planFiles()).hasMessageContaining("has expired");
        assertThat(catalog.loadTable(name).snapshots()).hasSize(OLD + 1 - 100);
    }

    @Test
    void anExpiryOfOneRecentSnapshotLandsAndKeepsTheFilesOfHiddenOnes() {
        Table table = catalog.loadTable(name);
        long recent = table.currentSnapshot().snapshotId();
        table.newDelete().deleteFile(first).commit();

        table.expireSnapshots().expireOlderThan(0).expireSnapshotId(recent).commit();

        assertThat(table.snapshot(recent)).isNull();
        assertThat(table.newScan().useSnapshot(30).planFiles()).hasSize(1);
        assertThat(table.io().newInputFile(first.location()).exists()).isTrue();
    }

    @Test
    void writesThatValidateNothingFetchNoHistory() {
        Table table = catalog.loadTable(name);

        table.newDelete().deleteFile(second).commit();
        Transaction transaction = table.newTransaction();
        transaction.newAppend().appendFile(Lake.file(observed)).commit();
        transaction.newDelete().deleteFile(first).commit();
        transaction.commitTransaction();

        assertThat(answers)
                .noneMatch(answer -> answer.body().length > 0 && answer.json().has("entries"));
        assertThat(table.newScan().planFiles()).hasSize(1);
    }

    @Test
    void aTableThatIsCreatedWithAWindowShowsItsOwnPropertiesAndMayExpireInATransaction() {
        Table created = catalog.createTable(
                TableIdentifier.of(name.namespace(), "new"),
                Lake.SCHEMA,
                null,
                Map.of("waybill.history.window", "1", "waybill.history.window-ms", "0"));

        assertThat(created.properties()).doesNotContainKey("gc.enabled");
        created.newAppend().commit();
        created.newAppend().commit();
        created.newAppend().commit();
        long shown = created.currentSnapshot().snapshotId();
        assertThat(stock.loadTable(TableIdentifier.of(name.namespace(), "new")).snapshots())
                .as("one and three placeholders")
                .hasSize(4);

        Transaction transaction = created.newTransaction();
        transaction.newAppend().commit();
        transaction.expireSnapshots().expireSnapshotId(shown).commit();
        transaction.commitTransaction();

        assertThat(created.snapshots()).hasSize(3).noneMatch(it -> it.snapshotId() == shown);
    }

    @Test
    void refsAreSetToHiddenSnapshotsWithoutTheRest() {
        Table table = catalog.loadTable(name);

        table.manageSnapshots().createTag("audit", 7).createBranch("side", 590).commit();
        assertThat(snapshotsFetched()).isLessThan(OLD / 10);
        table.manageSnapshots().fastForwardBranch("side", "main").commit();
        table.manageSnapshots().rollbackToTime(START_MILLIS + 580_500).commit();
        assertThatThrownBy(() -> table.manageSnapshots().rollbackTo(599).commit())
                .hasMessageContaining("not an ancestor");

        long head = observed.currentSnapshot().snapshotId();
        observed.refresh();
        assertThat(observed.snapshot("audit").snapshotId()).isEqualTo(7);
        assertThat(observed.snapshot("side").snapshotId()).isEqualTo(head);
        assertThat(observed.currentSnapshot().snapshotId()).isEqualTo(580);
    }

    @Test
    void validationsReachPastTheWindow() {
        Table table = catalog.loadTable(name);
        List<Long> seen = new ArrayList<>();

        table.newAppend()
                .validateWith(ancestors ->
                        Iterables.any(ancestors, it -> seen.add(it.snapshotId()) && it.snapshotId() == 560))
                .commit();
        assertThatThrownBy(table.newOverwrite()
                        .overwriteByRowFilter(Expressions.alwaysTrue())
                        .validateFromSnapshot(570)
                        .validateNoConflictingData()::commit)
                .hasMessageContaining(second.location());

        assertThat(seen).hasSize(42);
        assertThat(snapshotsFetched()).isLessThan(OLD / 2);
    }

    @Test
    void aCopyForWorkersDoesNotPassItsHeadOffAsAllOfHistory() {
        Table copy = SerializableTable.copyOf(catalog.loadTable(name));

        assertThatThrownBy(() -> copy.newIncrementalAppendScan().planFiles().forEach(_ -> {}))
                .hasStackTraceContaining("NoSuchKey");
        assertThat(copy.newIncrementalAppendScan().fromSnapshotExclusive(OLD).planFiles())
                .hasSize(1);
    }

    @Test
    void aSearchByTimeInACopyForWorkersFails() {
        Table copy = SerializableTable.copyOf(catalog.loadTable(name));

        assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(copy, START_MILLIS + 300_500))
                .hasMessageContaining("Cannot find snapshot older than");
    }

    @Test
    @ExpectedToFail(
            value = "The walk opens no file, and runs none of the client's code",
            withExceptions = AssertionError.class)
    void aListOfAncestorsInACopyForWorkersIsWhole() {
        Table table = catalog.loadTable(name);

        assertThat(SnapshotUtil.currentAncestorIds(SerializableTable.copyOf(table)))
                .isEqualTo(SnapshotUtil.currentAncestorIds(table));
    }

    @Test
    void aCopyForWorkersIsNotRegistered() {
        String copy = metadataOf(catalog.loadTable(name)).metadataFileLocation();

        assertThatThrownBy(() -> stock.registerTable(TableIdentifier.of(name.namespace(), "copy"), copy))
                .hasMessageContaining("only part of its table's history");
    }

    @Test
    void refsChangeByTheLatestVersionThoughTheTableObjectIsOlder() {
        Table stale = catalog.loadTable(name);
        Table alsoStale = catalog.loadTable(name);
        long picked = pickFromABranch();
        long head = observed.currentSnapshot().snapshotId();
        observed.newAppend().commit();

        assertThatThrownBy(() -> stale.manageSnapshots().cherrypick(picked).commit())
                .isInstanceOf(CherrypickAncestorCommitException.class);
        alsoStale.manageSnapshots().rollbackTo(head).commit();

        observed.refresh();
        assertThat(observed.currentSnapshot().snapshotId()).isEqualTo(head);
    }

    @Test
    void aTransactionValidatesAgainstEveryAncestor() {
        Transaction transaction = catalog.table(name).newTransaction();
        transaction.newAppend().commit();

        assertThatThrownBy(transaction
                        .newAppend()
                        .validateWith(ancestors -> Iterables.all(ancestors, it -> it.snapshotId() != 560))::commit)
                .hasMessageContaining("ancestry validation failed");
    }

    @Test
    void aTransactionRefusesToExpireWhatItCannotList() {
        Table table = catalog.table(name).newTransaction().table();

        assertThat(SnapshotUtil.currentAncestorIds(table)).hasSize(OLD + 1);
        assertThatThrownBy(table::expireSnapshots).isInstanceOf(UnsupportedOperationException.class);
    }

    @Test
    void aTransactionFindsItsEarlierRun() {
        long read = observed.currentSnapshot().snapshotId();
        DataFile updated = Lake.file(observed);
        Runnable run = () -> {
            Transaction transaction = catalog.table(name)
                    .under(Commit.create().asWriter("nightly", 1))
                    .newTransaction();
            transaction
                    .newOverwrite()
                    .deleteFile(second)
                    .addFile(updated)
                    .validateFromSnapshot(read)
                    .validateNoConflictingDeletes()
                    .commit();
            transaction.commitTransaction();
        };
        run.run();
        observed.newAppend().commit();

        assertThatThrownBy(run::run).isInstanceOf(AlreadyCommittedException.class);
    }

    /** Returns the head of a branch, which main has picked and then moved on from. */
    private long pickFromABranch() {
        observed.newAppend().appendFile(Lake.file(observed)).toBranch("audit").commit();
        long picked = observed.snapshot("audit").snapshotId();
        observed.newAppend().commit();
        observed.manageSnapshots().cherrypick(picked).commit();
        observed.newAppend().commit();
        return picked;
    }

    private int snapshotsFetched() {
        return answers.stream()
                .filter(answer -> answer.body().length > 0)
                .mapToInt(answer -> answer.json().path("entries").size()
                        + answer.json().at("/metadata/snapshots").size())
                .sum();
    }

    private static TableMetadata metadataOf(Table table) {
        return ((HasTableOperations) table).operations().current();
    }
}
