package io.waybill.harness.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import io.waybill.cli.Await;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Java clients with keys of their own, which could delete, leave a managed table's files to the catalog. */
class ManagedExpiryTest extends OnACluster {
    @BeforeEach
    void manageTheNamespace() {
        stock.setProperties(name.namespace(), Collections.singletonMap("waybill.managed", "true"));
        // A new cluster takes a moment to agree on its format.
        assertThat(Await.until(
                        Duration.ofMinutes(2),
                        () -> stock.loadTable(name).io().properties().containsKey("s3.delete-enabled")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"stock", "loaded", "loaded with others", "created"})
    void anExpiryDeletesNothing(String how) {
        Table table = switch (how) {
            case "stock" -> {
                assertThatThrownBy(stock.loadTable(name)::expireSnapshots).hasMessageContaining("GC is disabled");
                stock.setProperties(name.namespace(), Collections.singletonMap("waybill.expire.enabled", "false"));
                yield stock.loadTable(name);
            }
            case "loaded" -> client().loadTable(name);
            case "created" -> client().createTable(TableIdentifier.of(name.namespace(), "other"), observed.schema());
            default -> client().loadTables(List.of(name)).tables().get(0);
        };
        table.newAppend().appendFile(Lake.file(table)).commit();
        String list = table.currentSnapshot().manifestListLocation();
        table.newAppend().appendFile(Lake.file(table)).commit();

        table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

        assertThat(table.snapshots()).hasSize(1);
        assertThat(table.io().newInputFile(list).exists()).isTrue();
    }
}
