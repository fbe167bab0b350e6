package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.protocol.Placeholders;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A retention is set once, at any level, and nothing holds it up for longer than it must. */
class RetentionTest extends OnOneTable {
    private static final String AN_HOUR = """
            {"waybill.expire.enabled": "true", "history.expire.max-snapshot-age-ms": "3600000"}""";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNamespaceOrTheCatalogSetsItForTablesThatAreAtRest(boolean forAll) {
        append(5);
        sweepAfter(Duration.ofHours(2));
        sweepAfter(Duration.ofHours(2));

        setOn(forAll ? Namespace.empty() : TestCatalog.NAMESPACE);
        sweepAfter(Duration.ZERO);

        assertThat(ids()).hasSize(1);
    }

    @Test
    void aTablesOwnSettingComesFirst() {
        table.updateProperties()
                .set("history.expire.min-snapshots-to-keep", "3")
                .commit();
        setOn(Namespace.empty());
        List<Long> all = append(5);

        sweepAfter(Duration.ofHours(2));

        assertThat(ids()).isEqualTo(all.subList(2, 5));
    }

    @Test
    void aSideBranchKeepsOnlyItsOwnAncestors() {
        setOn(TestCatalog.NAMESPACE);
        List<Long> early = append(3);
        table.refresh();
        table.manageSnapshots()
                .createBranch("audit")
                .setMaxSnapshotAgeMs("audit", Duration.ofDays(7).toMillis())
                .commit();
        long head = append(50).getLast();

        sweepAfter(Duration.ofHours(2));
        assertThat(ids()).containsExactly(early.get(0), early.get(1), early.get(2), head);

        sweepAfter(Duration.ofDays(7));
        assertThat(ids()).containsExactly(early.get(2), head);
    }

    @Test
    void aSnapshotFromTheFarFutureHoldsNothing() {
        setOn(TestCatalog.NAMESPACE);
        ObjectNode request = Prepared.append(table, Lake.file(table)).request();
        snapshotIn(request).put("timestamp-ms", catalog.ledger.now() * 1000);
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, request));
        long head = append(20).getLast();

        sweepAfter(Duration.ofHours(2));

        assertThat(ids()).containsExactly(head);
    }

    @Test
    void aFlinkSinkFindsItsLastCommitForADay() {
        setOn(TestCatalog.NAMESPACE);
        append(2);
        Map<String, String> marks = Map.of("flink.job-id", "j", "flink.max-committed-checkpoint-id", "1");
        call(Operation.APPEND, appendOf(Lake.file(table)).putPOJO("summary", marks));
        append(10);

        sweepAfter(Duration.ofHours(23));
        assertThat(ids()).hasSize(11);

        sweepAfter(Duration.ofHours(2));
        assertThat(ids()).hasSize(1);
    }

    /** A job that keeps its id gets a new sink id at each submission, and a restored sink looks for the old one. */
    @Test
    void aFlinkSinkFindsItsLastCommitAfterAnotherSinkOfItsJobHasCommitted() {
        setOn(TestCatalog.NAMESPACE);
        for (String sink : List.of("first", "second")) {
            append(2);
            Map<String, String> summary =
                    Map.of("flink.job-id", "j", "flink.sink-id", sink, "flink.max-committed-checkpoint-id", "1");
            assertThat(call(Operation.APPEND, appendOf(Lake.file(table)).putPOJO("summary", summary))
                            .status())
                    .isEqualTo(200);
        }

        sweepAfter(Duration.ofHours(23));

        assertThat(catalog.load(NAME.name()).snapshots())
                .extracting(snapshot -> snapshot.summary().get("flink.sink-id"))
                .containsExactly("first", null, null, "second");
    }

    @Test
    void aNodeThatHasNotReadTheHistoryExpiresItInStepsAndLeavesWhatOneThatHasWould() {
        setOn(TestCatalog.NAMESPACE);
        List<Long> old = append(300);
        table.refresh();
        table.manageSnapshots().createTag("kept", old.get(7)).commit();
        catalog.advance(Duration.ofMinutes(40));
        List<Long> newer = append(200);
        catalog.failOver();

        sweepAfter(Duration.ofMinutes(30));

        assertThat(TestCatalog.json(get(Operation.LOAD_CHANGES, Map.of("newest", "150")))
                        .at("/metadata/snapshots"))
                .extracting(snapshot -> snapshot.get("snapshot-id").asLong())
                .isEqualTo(newer.subList(50, 200));
        assertThat(ids()).startsWith(old.get(7)).endsWith(newer.getLast()).hasSize(201);
        assertThat(catalog.load(NAME.name()).snapshotLog()).hasSize(200);
    }

    @Test
    void aLateReplayNamesNoListThatExpiryHasDeleted() {
        setOn(TestCatalog.NAMESPACE);
        append(1);
        table.refresh();
        String key = catalog.newKey();
        Prepared commit = Prepared.append(table, Lake.file(table));
        TableMetadata first = TestCatalog.metadata(call(Operation.COMMIT_TABLE, commit.request(), key, null));
        long head = append(1).getFirst();

        sweepAfter(Duration.ofHours(2));
        assertThat(TestCatalog.metadata(call(Operation.COMMIT_TABLE, commit.request(), key, null))
                        .metadataFileLocation())
                .isEqualTo(first.metadataFileLocation());

        sweepAfter(Duration.ofHours(7));
        Reply late = call(Operation.COMMIT_TABLE, commit.request(), key, null);
        assertThat(late.headers())
                .containsEntry("Waybill-Snapshot-Id", "" + commit.snapshot().snapshotId());
        assertThat(TestCatalog.metadata(late).currentSnapshot().snapshotId()).isEqualTo(head);
    }

    @Test
    void aLateReplayFindsADeletedListAmongManyThatWritersWrote() {
        setOn(TestCatalog.NAMESPACE);
        IntStream.range(0, 20).forEach(_ -> land(Prepared.append(table, Lake.file(table))));
        append(1);
        table.refresh();
        IntStream.range(0, 20).forEach(_ -> land(Prepared.append(table, Lake.file(table))));
        String key = catalog.newKey();
        ObjectNode commit = Prepared.append(table, Lake.file(table)).request();
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, commit, key, null));
        sweepAfter(Duration.ofHours(2));
        sweepAfter(Duration.ofHours(7));

        assertThat(TestCatalog.metadata(call(Operation.COMMIT_TABLE, commit, key, null))
                        .snapshots())
                .allMatch(snapshot -> catalog.files.contains(snapshot.manifestListLocation()));
    }

    /** The first release stored any text, so it is put in the table's row here. */
    @ParameterizedTest
    @ValueSource(strings = {"history.expire.max-snapshot-age-ms", "history.expire.min-snapshots-to-keep"})
    void aStoredRetentionThatIsNotANumberExpiresNothingUntilItIsCorrected(String property) {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set(property, "1234567")
                .commit();
        long tableId = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        byte[] key = RowKind.DEFINITION.of(tableId).pack();
        String stored = new String(catalog.ledger.rows().get(key), UTF_8).replace("\"1234567\"", "\"90 days\"");
        catalog.ledger
                .propose(new Command(null, List.of(), List.of(new Edit.Put(key, stored.getBytes(UTF_8)))))
                .join();
        catalog.failOver();
        append(3);

        sweepAfter(Duration.ofDays(10));
        assertThat(catalog.load(NAME.name()).properties()).containsEntry(property, "90 days");
        assertThat(ids()).hasSize(3);

        table.refresh();
        table.updateProperties().set(property, "1").commit();
        sweepAfter(Duration.ZERO);
        assertThat(ids()).hasSize(1);
    }

    @Test
    void aMetadataFileThatAReplyNamedStaysForSixHours() {
        table.updateProperties()
                .set("write.metadata.delete-after-commit.enabled", "true")
                .set("write.metadata.previous-versions-max", "1")
                .commit();
        String named = catalog.load(NAME.name()).metadataFileLocation();
        append(5);

        sweepAfter(Duration.ofHours(5));
        assertThat(catalog.files).contains(named);

        sweepAfter(Duration.ofHours(2));
        assertThat(catalog.files).doesNotContain(named);
    }

    @Test
    void aWindowReopensATableThatHasOutgrownItsFileAndKeepsItsHistory() {
        askForAllHistory();

        outgrowTheFile();
        Reply refused = get(Operation.LOAD_TABLE, Map.of());
        assertThat(refused.status()).isEqualTo(413);
        assertThat(TestCatalog.text(refused)).contains("waybill.history.window=");

        Reply remedy = call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "set-properties", "updates":
                  {"waybill.history.window": "3", "waybill.history.window-ms": "0"}}]}""");

        assertThat(TestCatalog.metadata(remedy).snapshots())
                .filteredOn(it -> !Placeholders.include(it))
                .hasSize(3);
        table.refresh();
        land(Prepared.append(table, Lake.file(table)));
        assertThat(TestCatalog.json(get(Operation.LOAD_CHANGES, Map.of("newest", "1")))
                        .at("/sizes/snapshots")
                        .asInt())
                .isEqualTo(246);
    }

    @Test
    @ExpectedToFail(
            value = "By default nothing expires or hides snapshots, so a standard load gets 413",
            withExceptions = AssertionError.class)
    void aTableWithDefaultSettingsStaysOpenToStockClients() {
        outgrowTheFile();

        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(200);
    }

    @Test
    void aHistoryThatOutgrowsItsFileIsRefusedWithARemedyThatWorks() {
        askForAllHistory();
        Prepared stock = outgrowTheFile();
        long head = append(1).getFirst();

        for (Reply refused :
                List.of(get(Operation.LOAD_TABLE, Map.of()), commit(stock), call(Operation.UNREGISTER_TABLE, ""))) {
            assertThat(refused.status()).isEqualTo(413);
            assertThat(TestCatalog.text(refused)).contains("waybill.expire.enabled=true");
        }

        sweepAfter(Duration.ofHours(2));
        Reply remedy = call(
                Operation.COMMIT_TABLE,
                "{\"requirements\": [], \"updates\": [{\"action\": \"set-properties\", \"updates\": " + AN_HOUR
                        + "}]}");
        assertThat(TestCatalog.metadata(remedy).snapshots())
                .extracting(Snapshot::snapshotId)
                .containsExactly(head);
    }

    @Test
    void theRefusalNamesTheProfileWhichReopensTheTable() {
        outgrowTheFile();
        assertThat(TestCatalog.text(get(Operation.LOAD_TABLE, Map.of()))).contains("413", "waybill.profile=streaming");
        catalog.advance(Duration.ofMinutes(2));

        call(Operation.UPDATE_NAMESPACE, "{\"updates\": {\"waybill.profile\": \"streaming\"}}");

        assertThat(get(Operation.LOAD_TABLE, Map.of()).status()).isEqualTo(200);
    }

    /** Then a refusal is the right answer, whatever the defaults are. */
    private void askForAllHistory() {
        table.updateProperties()
                .set("waybill.history.window", "0")
                .set("waybill.expire.enabled", "false")
                .commit();
    }

    /**
     * Uncompressed files reach the limit with text that takes little memory.
     *
     * @return a stock client's commit from before that
     */
    private Prepared outgrowTheFile() {
        table.updateProperties().set("write.metadata.compression-codec", "none").commit();
        Prepared stock = Prepared.append(table, Lake.file(table));
        append(4);
        Map<String, String> padding = Map.of("padding", "x".repeat(1 << 20));
        for (int i = 0; i < 241; i++) {
            assertThat(call(Operation.APPEND, appendOf(Lake.file(table)).putPOJO("summary", padding))
                            .status())
                    .isEqualTo(200);
        }
        return stock;
    }

    private void setOn(Namespace namespace) {
        byte[] body = ("{\"updates\": " + AN_HOUR + "}").getBytes(UTF_8);
        Caller caller = catalog.caller("owner", catalog.newKey(), null);
        Reply reply =
                catalog.owner.handle(new Request(Operation.UPDATE_NAMESPACE, namespace, "", Map.of(), body, caller));
        assertThat(reply.status()).isEqualTo(200);
    }

    private List<Long> append(int count) {
        return LongStream.range(0, count)
                .mapToObj(_ -> TestCatalog.json(call(Operation.APPEND, appendOf(Lake.file(table))))
                        .get("snapshot-id")
                        .asLong())
                .toList();
    }

    private List<Long> ids() {
        return catalog.load(NAME.name()).snapshots().stream()
                .map(Snapshot::snapshotId)
                .toList();
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
    }
}
