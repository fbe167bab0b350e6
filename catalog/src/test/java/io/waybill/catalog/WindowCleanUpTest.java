package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Placeholders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.RuntimeIOException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No clean-up by a stock client takes a window for all of history, and so deletes the files of hidden snapshots. */
class WindowCleanUpTest extends OnOneTable {
    private static final String TAG = "waybill-hidden-history";

    @BeforeEach
    void overwriteFourTimes() {
        for (int n = 0; n < 4; n++) {
            table.newOverwrite()
                    .overwriteByRowFilter(Expressions.alwaysTrue())
                    .addFile(Lake.file(table))
                    .commit();
        }
    }

    @Test
    void anExpiryWhoseCommitAndCleanUpStraddleTheSettingOfAWindowDeletesNothing() {
        List<String> files = List.copyOf(catalog.files);
        Table stock = stockTable(() -> setWindow(1));

        var _ = catchThrowable(() -> stock.expireSnapshots().retainLast(9).commit());

        assertThat(stock.properties()).containsKey("waybill.history.partial");
        assertThat(catalog.files).containsAll(files);
    }

    @Test
    void anExpiryByATableObjectFromLongBeforeTheWindowDeletesNothing() {
        Table stock = stockTable(() -> call(Operation.APPEND, appendOf(Lake.file(table))));
        setWindow(1);
        table.refresh();
        catalog.advance(Duration.ofHours(2));
        List<String> files = List.copyOf(catalog.files);

        var _ = catchThrowable(() -> stock.expireSnapshots().retainLast(9).commit());

        assertThat(stock.snapshot(table.currentSnapshot().snapshotId())).matches(Placeholders::include);
        assertThat(catalog.files).containsAll(files);
    }

    @Test
    void aStockCommitThatChangesNothingLandsJustAfterAWindowIsSet() {
        setWindow(1);

        assertThat(sendAsStock("{\"requirements\": [], \"updates\": []}").status())
                .isEqualTo(200);
    }

    @Test
    void aWalkThroughEverySnapshotsFilesFailsOnlyWhileSomeAreHidden() {
        setWindow(3);
        assertThatThrownBy(this::walk).isInstanceOf(RuntimeIOException.class);

        setWindow(4);
        walk();
        assertThat(table.snapshots()).hasSize(4);
        assertThat(table.refs()).containsOnlyKeys("main");
    }

    @Test
    void thePlaceholderNamesAFileThatExistsAlsoInALoadOfRefs() {
        setWindow(1);

        TableMetadata shown = TestCatalog.metadata(get(Operation.LOAD_TABLE, Map.of("snapshots", "refs")));

        assertThat(shown.refs()).containsOnlyKeys("main", TAG);
        assertThat(shown.snapshots())
                .hasSize(2)
                .extracting(Snapshot::manifestListLocation)
                .isSubsetOf(catalog.files);
    }

    @Test
    void aUsersRefKeepsTheNameOfThePlaceholdersTag() {
        long head = table.currentSnapshot().snapshotId();
        table.manageSnapshots().createTag(TAG, head).commit();

        setWindow(1);

        assertThatThrownBy(this::walk).isInstanceOf(RuntimeIOException.class);
        assertThat(table.snapshot(TAG).snapshotId()).isEqualTo(head);
    }

    @Test
    void aSnapshotWithThePlaceholdersIdIsRefused() {
        setWindow(1);
        table.refresh();
        Prepared append = Prepared.append(table, Lake.file(table));
        ObjectNode request = append.request();

        Reply reply = sendAsStock(request.toString()
                .replace(
                        ":" + append.snapshot().snapshotId(),
                        ":" + table.snapshot(TAG).snapshotId()));

        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains("is reserved");
    }

    private void walk() {
        table.refresh();
        table.snapshots().forEach(snapshot -> snapshot.allManifests(catalog.io));
    }

    /** The table as it is now, in Iceberg's Java library. */
    private Table stockTable(Runnable afterCommit) {
        return new BaseTable(
                new Operations(catalog.load(NAME.name()), catalog.io) {
                    @Override
                    public TableMetadata refresh() {
                        current = catalog.load(NAME.name());
                        return current;
                    }

                    @Override
                    public void commit(TableMetadata base, TableMetadata next) {
                        current =
                                TestCatalog.metadata(sendAsStock(UpdateTableRequestParser.toJson(new UpdateTableRequest(
                                        UpdateRequirements.forUpdateTable(base, next.changes()), next.changes()))));
                        afterCommit.run();
                    }
                },
                NAME.name());
    }

    private Reply sendAsStock(String body) {
        return catalog.owner.handle(new Request(
                Operation.COMMIT_TABLE,
                TestCatalog.NAMESPACE,
                NAME.name(),
                Map.of("library", "Apache Iceberg 1.12.0"),
                body.getBytes(UTF_8),
                catalog.caller("stock", catalog.newKey(), null)));
    }

    private void setWindow(int size) {
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "set-properties",
                 "updates": {"waybill.history.window": "%d", "waybill.history.window-ms": "0"}}]}""".formatted(size)));
    }
}
