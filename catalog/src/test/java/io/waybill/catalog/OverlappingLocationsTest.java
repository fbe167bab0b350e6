package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.TestCatalog.metadata;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An engine's orphan-file clean-up deletes all under a table's location that the table does not name. */
class OverlappingLocationsTest {
    private static final String ALLOWED = "waybill.shared-location.enabled";

    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource(textBlock = """
            depot,       ,      depot,            ,           400
            depot,       ,      depot/,           ,           400
            depot,       ,      depot/data/inner, ,           400
            depot/inner, ,      depot,            ,           400
            depot,       ,      yard,             depot/data, 400
            depot,       yard/a, yard,            ,           400
            depot,       ,      depot2,           ,           200
            depot,       files, yard,             files,      200
            all/depot,   all,   all/yard,         all,        200
            """)
    void noTablesLocationHoldsAnothersDirectory(
            String first, String firstsData, String second, String secondsData, int status) {
        metadata(create("first", first, dataPath(firstsData)));

        Reply reply = create("second", second, dataPath(secondsData));

        assertThat(reply.status()).as(text(reply)).isEqualTo(status);
    }

    @Test
    void anAdminMayAllowItAndTheTablesThenTakeAnyCommit() {
        metadata(create("first", "depot", ""));
        metadata(create("second", "depot", "\"%s\": \"true\"".formatted(ALLOWED)));

        assertThat(move("first", "depot/inner").status()).isEqualTo(200);
    }

    @Test
    void aStagedCreateHearsItBeforeItWritesFiles() {
        metadata(create("first", "depot", ""));
        String staged = creation("second", "depot", "").replaceFirst("\\{", "{\"stage-create\": true,");

        assertRefused(catalog.send(Operation.CREATE_TABLE, "", staged));
    }

    @Test
    void aTableCannotMoveOntoAnotherNorOntoTheFilesThatOneLeftBehind() {
        metadata(create("first", "depot", ""));
        metadata(create("second", "yard", ""));
        metadata(move("first", "dock"));

        assertRefused(move("second", "dock"));
        assertRefused(move("second", "depot"));
    }

    @Test
    void aCopyIsTheSameTable() {
        metadata(create("first", "depot", ""));
        String register = """
                {"name": "copy", "metadata-location": "%s"}""".formatted(catalog.load("first").metadataFileLocation());

        assertThat(catalog.send(Operation.REGISTER_TABLE, "", register).status())
                .isEqualTo(200);
    }

    @Test
    void aDroppedTablesLocationIsFreeButItCannotComeBackBesideItsSuccessor() {
        for (int i = 0; i < 20; i++) {
            metadata(create("first", "depot", ""));
            catalog.send(Operation.DROP_TABLE, "first", "");
        }
        metadata(create("second", "depot", ""));

        assertRefused(create("third", "depot/inner", ""));
        assertRefused(catalog.send(Operation.UNDROP_TABLE, "first", ""));
    }

    @Test
    void aTransactionCannotMoveTwoTablesToOnePlace() {
        metadata(create("first", "depot", ""));
        metadata(create("second", "yard", ""));
        String both = "{\"table-changes\": [%s, %s]}".formatted(moving("first", "dock"), moving("second", "dock"));

        assertRefused(catalog.send(Operation.COMMIT_TRANSACTION, "", both));
    }

    @Test
    void aCreateThatAnotherOvertakesOnItsWayToTheLogIsRefused() {
        catalog.create("earlier", Map.of());
        AtomicBoolean raced = new AtomicBoolean();
        Catalog slow = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && !raced.getAndSet(true)) {
                metadata(create("first", "depot", ""));
            }
            return method.invoke(catalog.ledger, arguments);
        }));

        assertRefused(slow.handle(catalog.request(Operation.CREATE_TABLE, "", creation("second", "depot/inner", ""))));
    }

    @Test
    void aMovedTableCannotComeBackWithItsFilesInAnothersLocation() {
        metadata(create("first", "depot", ""));
        Table first = catalog.table("first", "writer");
        first.newFastAppend().appendFile(Lake.file(first)).commit();
        checkState(move("first", "dock").status() == 200);
        String file = catalog.load("first").metadataFileLocation();
        checkState(catalog.send(Operation.DROP_TABLE, "first", "").status() == 204);
        checkState(create("second", "depot", "").status() == 200);

        assertRefused(catalog.send(Operation.UNDROP_TABLE, "first", ""));
        assertRefused(catalog.register("first", file));
        for (int sweeps = 0; sweeps < 4; sweeps++) { // The catalog erases the table.
            catalog.advance(Duration.ofHours(13));
            catalog.owner.sweep(_ -> true);
        }
        assertRefused(catalog.register("first", file));
    }

    @Test
    void aTableComesBackThoughAnotherNamedItsFileBeforeTheDrop() {
        metadata(create("first", "depot", ""));
        metadata(create("second", "yard", ""));
        Table first = catalog.table("first", "writer");
        DataFile shared = Lake.file(first);
        first.newFastAppend().appendFile(shared).commit();
        catalog.table("second", "writer").newFastAppend().appendFile(shared).commit();
        checkState(catalog.send(Operation.DROP_TABLE, "first", "").status() == 204);

        Reply reply = catalog.send(Operation.UNDROP_TABLE, "first", "");

        assertThat(reply.status()).as(text(reply)).isBetween(200, 204);
        String file = catalog.load("second").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "second", "");
        assertThat(catalog.register("second", file).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"_waybill, 400", "_waybill/marks, 400", "depot, 400", "depot/archive/, 400", "depot/table, 200"})
    void noTableHoldsTheMarksOrTheArchive(String directory, int status) {
        Settings settings = new Settings(
                List.of(catalog.warehouse),
                true,
                1 << 20,
                10,
                64 << 20,
                10,
                false,
                List.of(catalog.warehouse + "/depot/archive"));
        catalog.owner = new Catalog(catalog.ledger, catalog.io, settings, Platform.system(), catalog.other::handle);

        assertThat(create("first", directory, "").status()).isEqualTo(status);
    }

    @Test
    void noTableHoldsAView() {
        checkState(catalog.createView("v").status() == 200);

        assertRefused(create("first", "db", ""));
    }

    private static void assertRefused(Reply reply) {
        assertThat(reply.status()).isEqualTo(400);
        assertThat(text(reply)).contains(ALLOWED);
    }

    private String dataPath(String directory) {
        return directory == null ? "" : "\"write.data.path\": \"%s/%s\"".formatted(catalog.warehouse, directory);
    }

    private Reply create(String name, String directory, String properties) {
        return catalog.send(Operation.CREATE_TABLE, "", creation(name, directory, properties));
    }

    private String creation(String name, String directory, String properties) {
        return """
                {"name": "%s", "location": "%s/%s", "properties": {%s}, "schema": %s}""".formatted(name, catalog.warehouse, directory, properties, SchemaParser.toJson(TestCatalog.SCHEMA));
    }

    private Reply move(String name, String directory) {
        return catalog.send(Operation.COMMIT_TABLE, name, moving(name, directory));
    }

    private String moving(String name, String directory) {
        return """
                {"identifier": {"namespace": ["%s"], "name": "%s"}, "requirements": [],
                 "updates": [{"action": "set-location", "location": "%s/%s"}]}""".formatted(TestCatalog.NAMESPACE, name, catalog.warehouse, directory);
    }
}
