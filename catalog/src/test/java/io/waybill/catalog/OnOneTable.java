package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Timeout;

/** Tests on one unpartitioned table of a {@link TestCatalog}. It allows rebase, as the riskier setting. */
@Timeout(300)
abstract class OnOneTable {
    static final TableIdentifier NAME = TableIdentifier.of(TestCatalog.NAMESPACE, "scans");

    final TestCatalog catalog = new TestCatalog(ledgersLead());
    Table table = create(2);

    /** How far the ledger's time starts ahead of the clock by which Iceberg's library dates its snapshots. */
    Duration ledgersLead() {
        return Duration.ZERO;
    }

    void recreate(int formatVersion) {
        call(Operation.DROP_TABLE, "");
        table = create(formatVersion);
    }

    Reply commit(Prepared commit) {
        return call(Operation.COMMIT_TABLE, commit.request());
    }

    /** From a writer that may name only the table's own files. */
    Reply commitConfined(Prepared commit) {
        Caller caller =
                catalog.caller("writer", catalog.newKey(), null).with(new Clearance(List.of(), true, null, true, null));
        return catalog.owner.handle(catalog.request(
                Operation.COMMIT_TABLE, NAME.name(), commit.request().toString(), caller));
    }

    /** Commits it, and brings {@link #table} up to date. */
    Prepared land(Prepared commit) {
        TestCatalog.metadata(commit(commit));
        table.refresh();
        return commit;
    }

    Prepared appendToBranch(String branch) {
        return Prepared.of(
                table,
                draft -> draft.newFastAppend()
                        .appendFile(Lake.file(table))
                        .toBranch(branch)
                        .commit());
    }

    /** Makes a branch that is already past its greatest age. */
    void ageBranch(String branch) {
        ObjectNode old = appendToBranch(branch).request();
        snapshotIn(old)
                .put("timestamp-ms", catalog.ledger.now() - Duration.ofHours(2).toMillis());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, old));
        table.refresh();
        table.manageSnapshots()
                .setMaxRefAgeMs(branch, Duration.ofHours(1).toMillis())
                .commit();
    }

    Reply call(Operation operation, Object body) {
        return call(operation, body, catalog.newKey(), null);
    }

    Reply call(Operation operation, Object body, String key, Boolean rebase) {
        Caller stranger = catalog.caller(catalog.newKey(), key, rebase);
        return catalog.owner.handle(catalog.request(operation, NAME.name(), body.toString(), stranger));
    }

    Reply get(Operation operation, Map<String, String> query) {
        return catalog.get(catalog.owner, operation, NAME.name(), query);
    }

    ObjectNode appendOf(DataFile file) {
        return TestCatalog.appendOf(table.spec(), file);
    }

    /** Leaves the table as the first release would have registered it, with no lines and no records of runs. */
    void forgetRuns() {
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        List<Edit> unknown = Stream.of(
                        RowKind.ORIGIN, RowKind.LINE, RowKind.RUN, RowKind.HIGHEST_RUN, RowKind.RUN_HORIZON)
                .<Edit>map(kind ->
                        new Edit.DeleteRange(kind.of(id).pack(), kind.of(id).packEnd()))
                .toList();
        catalog.ledger.propose(new Command(null, List.of(), unknown)).join();
    }

    /** Unregisters the table and registers its last metadata file. */
    void registerAgain() {
        registerUnderItsName(unregisterTheTable());
    }

    void registerAgainAcceptingLoss() {
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(NAME.name(), unregisterTheTable());
        TestCatalog.metadata(catalog.owner.handle(new Request(
                Operation.REGISTER_TABLE,
                TestCatalog.NAMESPACE,
                "",
                Map.of("accept-loss", "true"),
                body.getBytes(UTF_8),
                catalog.caller("admin", catalog.newKey(), null))));
    }

    /** As an operator does when a table that has come back is refused for its older snapshots. */
    void giveUpBrokenSnapshots() {
        if (TestCatalog.text(get(Operation.LOAD_TABLE, Map.of())).contains("give up the older snapshots")) {
            call(Operation.ACCEPT_TABLE, "");
        }
    }

    /** Returns its last metadata file. */
    String unregisterTheTable() {
        return TestCatalog.json(call(Operation.UNREGISTER_TABLE, ""))
                .get("metadata-location")
                .asText();
    }

    void registerUnderItsName(String file) {
        TestCatalog.metadata(call(
                Operation.REGISTER_TABLE,
                "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(NAME.name(), file)));
    }

    static void assertCannotTell(Reply reply) {
        assertThat(TestCatalog.json(reply).at("/error/type").asText())
                .as(() -> TestCatalog.text(reply))
                .isEqualTo("CannotTellException");
    }

    /** The snapshot inside a standard commit's body, for editing. */
    static ObjectNode snapshotIn(ObjectNode request) {
        return (ObjectNode) request.findValue("snapshot");
    }

    /** Its assertion of a branch's head, for editing. */
    static ObjectNode baseIn(ObjectNode request) {
        return (ObjectNode) request.get("requirements").findParent("ref");
    }

    private Table create(int formatVersion) {
        return catalog.create(
                NAME.name(),
                PartitionSpec.unpartitioned(),
                Map.of(
                        "format-version",
                        "" + formatVersion,
                        "waybill.rebase.enabled",
                        "true",
                        "waybill.rebase.no-merges",
                        "true",
                        "waybill.rebase.no-overwrites",
                        "true"));
    }
}
