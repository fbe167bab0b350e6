package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.client.WaybillCatalog;
import io.waybill.harness.operations.Operator;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upkeep as a principal of its own, on storage that checks keys, with only the access that the catalog delegates. */
class SecuredUpkeepTest {
    @ParameterizedTest
    @ValueSource(strings = {"sts", "signing"})
    void itCompactsTheManagedTablesThatItMayWriteAndNamesOneThatItMayOnlyRead(String mode) throws Exception {
        try (KeylessSite site = KeylessSite.start(mode)) {
            String uri = site.cluster().uris().getFirst().toString();
            String credential = site.team("sales");
            site.team("audit");
            site.grant("sales", "admin", "audit");
            site.admin()
                    .post(
                            "/v1/catalog/properties",
                            Map.of("updates", Map.of("waybill.profile", "streaming", "waybill.upkeep.yield-ms", "0")));
            String upkeep = site.team("upkeep");
            site.grant("upkeep", "write", "sales");
            site.grant("upkeep", "read", "audit");
            try (WaybillCatalog catalog =
                    WaybillCatalog.builder().build("sales", Map.of("uri", uri, "credential", credential))) {
                ModelledTable orders = new ModelledTable(catalog, TableIdentifier.of("sales", "orders"), 2, Map.of());
                orders.append(110);
                orders.delete(3);
                new ModelledTable(catalog, TableIdentifier.of("audit", "log"), 2, Map.of()).append(110);

                Operator.Result run = Operator.waybill("upkeep", "--once", "--uri", uri, "--credential", upkeep);

                assertThat(run.out())
                        .contains("sales.orders: done; 110 data files into 2")
                        .containsPattern("audit.log: failed.*'write'");
                assertThat(run.status()).isOne();
                orders.assertRowsMatchTheModel();
            }
        }
    }
}
