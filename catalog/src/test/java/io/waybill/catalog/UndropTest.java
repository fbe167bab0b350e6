package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undrop that is refused leaves a purge on its way, so it must reach every table whose rows are there. */
class UndropTest {
    private final TestCatalog catalog = new TestCatalog();

    @Test
    void aTableThatLacksOnlyItsMetadataFileGetsANewOne() {
        TableMetadata dropped = fillAndDrop(true);
        catalog.io.deleteFile(dropped.metadataFileLocation());

        assertThat(undrop().status()).isEqualTo(204);

        TableMetadata table = catalog.load("t");
        assertThat(table.currentSnapshot()).isEqualTo(dropped.currentSnapshot());
        assertThat(catalog.files).contains(table.metadataFileLocation());
    }

    @Test
    void aLaterTableThatItsEngineHasPurgedGivesWay() {
        TableMetadata first = fillAndDrop(true);
        catalog.io.deleteFile(listOf(fillAndDrop(false)));

        assertThat(undrop().status()).isEqualTo(204);
        assertThat(catalog.load("t").uuid()).isEqualTo(first.uuid());
    }

    @Test
    void anUndropCallsOffThePurgeOfATableThatLacksAFile() {
        TableMetadata dropped = fillAndDrop(true);
        catalog.io.deleteFile(listOf(dropped));

        assertThat(undrop().status()).isEqualTo(204);

        Reply load = catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", Map.of());
        assertThat(load.status()).isEqualTo(422);
        assertThat(TestCatalog.text(load)).contains(listOf(dropped));
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.files).contains(dropped.metadataFileLocation());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndropLandsWhileStorageFailsAndItsTableIsServedOnceThatIsOver(boolean purge) {
        TableMetadata dropped = fillAndDrop(purge);
        catalog.beforeRead = _ -> {
            throw new IllegalStateException("SlowDown");
        };

        assertThat(undrop().status()).isEqualTo(204);
        assertThat(catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", Map.of())
                        .status())
                .isEqualTo(503);

        catalog.beforeRead = _ -> {};
        assertThat(catalog.load("t").currentSnapshot()).isEqualTo(dropped.currentSnapshot());
    }

    @Test
    void noTableGivesWayToOneThatHasLeft() {
        catalog.create("t", Map.of());
        catalog.send(Operation.UNREGISTER_TABLE, "t", "");
        catalog.io.deleteFile(listOf(fillAndDrop(false)));

        assertThat(undrop().status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTableGivesWayToOneThatWentOnUnderAnotherName(boolean droppedThereToo) {
        String register = "{\"name\": \"moved\", \"metadata-location\": \"%s\"}"
                .formatted(fillAndDrop(false).metadataFileLocation());
        TestCatalog.metadata(catalog.send(Operation.REGISTER_TABLE, "", register));
        catalog.append("moved");
        if (droppedThereToo) {
            catalog.advance(Duration.ofSeconds(1));
            catalog.send(Operation.DROP_TABLE, "moved", "");
        }
        catalog.io.deleteFile(listOf(fillAndDrop(false)));

        assertThat(undrop().status()).isEqualTo(422);
    }

    @Test
    void noTableGivesWayToAnEarlierVersionOfItself() {
        String register = "{\"name\": \"t\", \"metadata-location\": \"%s\"}"
                .formatted(fillAndDrop(true).metadataFileLocation());
        TestCatalog.metadata(catalog.send(Operation.REGISTER_TABLE, "", register));
        catalog.append("t");
        String list = listOf(catalog.load("t"));
        catalog.send(Operation.DROP_TABLE, "t", "");
        catalog.io.deleteFile(list);

        assertThat(undrop().status()).isEqualTo(422);
    }

    @Test
    void theLoserOfTwoUndropsHearsThatTheNameIsTaken() {
        fillAndDrop(true);
        fillAndDrop(true);
        AtomicBoolean overtaken = new AtomicBoolean();
        Rows rows = Reflection.newProxy(Rows.class, (_, method, arguments) -> {
            Object result = method.invoke(catalog.ledger.rows(), arguments);
            if (method.getName().equals("scan") && ((byte[]) arguments[0])[0] == 'x' && !overtaken.getAndSet(true)) {
                assertThat(undrop().status()).isEqualTo(204);
            }
            return result;
        });
        Catalog slow = catalog.newNode(Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) ->
                        method.getName().equals("rows") ? rows : method.invoke(catalog.ledger, arguments)));

        assertThat(slow.handle(catalog.request(Operation.UNDROP_TABLE, "t", "")).status())
                .isEqualTo(409);
    }

    private TableMetadata fillAndDrop(boolean purge) {
        catalog.create("t", Map.of());
        catalog.append("t");
        TableMetadata table = catalog.load("t");
        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "" + purge));
        return table;
    }

    private Reply undrop() {
        return catalog.send(Operation.UNDROP_TABLE, "t", "");
    }

    private static String listOf(TableMetadata table) {
        return table.currentSnapshot().manifestListLocation();
    }
}
