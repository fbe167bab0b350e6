package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Overlaps;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.responses.LoadViewResponseParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine's orphan-file clean-up of a table would delete a view's metadata file under the table's location. */
class ViewLocationsTest {
    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource({
        "depot, depot/v, 400",
        "depot, depot, 400",
        "depot/, depot/a/b/, 400",
        "depot, depot2, 200",
        "depot/t, depot, 200"
    })
    void noTableHoldsAViewWhicheverComesFirst(String table, String view, int status) {
        send(table("a", "one/" + table));
        send(view("b", "two/" + view));

        assertThat(catalog.owner.handle(view("c", "one/" + view)).status()).isEqualTo(status);
        assertThat(catalog.owner.handle(table("d", "two/" + table)).status()).isEqualTo(status);
    }

    @Test
    void aViewCountsWhereItIsAndUntilItIsDropped() {
        send(view("v", "depot/v"));
        send(move("v", "yard/v"));
        send(catalog.request(Operation.RENAME_VIEW, "", """
                {"source": {"namespace": ["db"], "name": "v"}, "destination": {"namespace": ["db"], "name": "w"}}"""));
        send(view("v", "dock/v"));

        send(table("first", "depot"));
        assertRefused(move("w", "depot/w"));
        assertRefused(table("second", "yard"));
        send(catalog.request(Operation.DROP_VIEW, "w", ""));
        send(view("w", "dock/w"));
        send(table("second", "yard"));
    }

    @Test
    void neitherComesBackToWhereTheOtherIs() {
        String file = LoadViewResponseParser.fromJson(text(send(view("v", "depot/v"))))
                .metadataLocation();
        String register = "{\"name\": \"v\", \"metadata-location\": \"%s\"}".formatted(file);
        send(catalog.request(Operation.DROP_VIEW, "v", ""));
        send(table("t", "depot"));
        assertRefused(catalog.request(Operation.REGISTER_VIEW, "", register));

        send(catalog.request(Operation.DROP_TABLE, "t", ""));
        send(catalog.request(Operation.REGISTER_VIEW, "", register));
        assertRefused(catalog.request(Operation.UNDROP_TABLE, "t", ""));
    }

    @Test
    void anOverlapThatWasAllowedStopsNoLaterChange() {
        send(table("t", "depot"));
        allow(true);
        send(view("v", "depot/v"));
        allow(false);

        send(move("v", "depot/w"));
        send(catalog.request(Operation.COMMIT_TABLE, "t", """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"write.data.path": "%s/files"}}]}""".formatted(catalog.warehouse)));
    }

    @Test
    void theIndexCatchesUpWithAnEarlierRelease() {
        send(view("created", "depot/v"));
        edit(new Edit.DeleteRange(new byte[] {'v'}, new byte[] {'w'}));
        send(view("dropped", "yard/v"));
        edit(new Edit.Delete(Names.key(TableIdentifier.of("db", "dropped"))));

        catalog.owner.sweep(_ -> true);

        assertRefused(table("first", "depot"));
        send(table("second", "yard"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOneThatIsOvertakenOnItsWayToTheLogIsRefused(boolean isView) {
        send(table("earlier", "yard"));
        AtomicBoolean raced = new AtomicBoolean();
        Catalog slow = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && !raced.getAndSet(true)) {
                send(isView ? table("t", "depot") : view("v", "depot/v"));
            }
            return method.invoke(catalog.ledger, arguments);
        }));

        assertThat(text(slow.handle(isView ? view("v", "depot/v") : table("t", "depot"))))
                .contains(Overlaps.ALLOWED);
    }

    private void allow(boolean overlaps) {
        send(catalog.request(
                Operation.UPDATE_NAMESPACE,
                "",
                "{\"updates\": {\"%s\": \"%s\"}}".formatted(Overlaps.ALLOWED, overlaps)));
    }

    private void edit(Edit edit) {
        catalog.ledger.propose(new Command(null, List.of(), List.of(edit))).join();
    }

    private void assertRefused(Request request) {
        Reply reply = catalog.owner.handle(request);
        assertThat(reply.status()).isEqualTo(400);
        assertThat(text(reply)).contains(Overlaps.ALLOWED);
    }

    private Reply send(Request request) {
        Reply reply = catalog.owner.handle(request);
        assertThat(reply.status()).as(text(reply)).isBetween(200, 204);
        return reply;
    }

    private Request table(String name, String directory) {
        return catalog.request(Operation.CREATE_TABLE, "", "{%s}".formatted(fields(name, directory)));
    }

    private Request view(String name, String directory) {
        return catalog.request(
                Operation.CREATE_VIEW,
                "",
                "{%s, \"view-version\": %s}".formatted(fields(name, directory), TestCatalog.viewVersion(1)));
    }

    private String fields(String name, String directory) {
        return """
                "name": "%s", "location": "%s/%s", "properties": {}, "schema": %s""".formatted(name, catalog.warehouse, directory, SchemaParser.toJson(TestCatalog.SCHEMA));
    }

    private Request move(String view, String directory) {
        return catalog.request(Operation.REPLACE_VIEW, view, """
                {"requirements": [], "updates": [{"action": "set-location", "location": "%s/%s"}]}""".formatted(catalog.warehouse, directory));
    }
}
