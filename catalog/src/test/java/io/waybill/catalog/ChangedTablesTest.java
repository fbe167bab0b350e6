package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.ChangedTables;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which tables a restore reports when it leaves out one change, which came after a quiet hour. */
class ChangedTablesTest {
    private final TestCatalog catalog = new TestCatalog();

    @BeforeEach
    void createTables() {
        catalog.create("t", Map.of());
        catalog.create("untouched", Map.of());
    }

    @Test
    void aTableThatWasCreatedAfterTheRestorePointIsReported() {
        String body = "{\"name\": \"new\", \"schema\": %s}".formatted(SchemaParser.toJson(TestCatalog.SCHEMA));

        assertThat(reportedWithout(Operation.CREATE_TABLE, "", body)).containsExactly("new");
    }

    @Test
    void aTableThatWasDroppedAfterTheRestorePointIsReported() {
        assertThat(reportedWithout(Operation.DROP_TABLE, "t", "")).containsExactly("t");
    }

    @Test
    void aTableThatWasRenamedAfterTheRestorePointIsReportedByBothNames() {
        String body = """
                {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["db"], "name": "ü"}}""";

        assertThat(reportedWithout(Operation.RENAME_TABLE, "", body)).containsExactlyInAnyOrder("t", "ü");
    }

    private Set<String> reportedWithout(Operation operation, String table, String body) {
        Set<String> reported = ConcurrentHashMap.newKeySet();
        catalog.advance(Duration.ofHours(1));
        Catalog node = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && arguments[0] instanceof Command lost && lost.claim() != null) {
                ChangedTables changed = new ChangedTables();
                changed.add(lost);
                changed.in(catalog.ledger.rows(), catalog.ledger.now()).forEach(name -> reported.add(name.name()));
            }
            return method.invoke(catalog.ledger, arguments);
        }));
        assertThat(node.handle(catalog.request(operation, table, body)).status())
                .isIn(200, 204);
        return reported;
    }
}
