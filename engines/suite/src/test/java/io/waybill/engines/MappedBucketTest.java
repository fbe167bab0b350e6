package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** Tables name the bucket "lost", which MinIO does not have. Its bucket "warehouse" stands in for that. */
class MappedBucketTest {
    private static final Map<String, String> MAPPED =
            Map.of("warehouse", "s3://lost/wh, s3://warehouse/new", "storage.s3.access-points.lost", "warehouse");

    @Test
    void sparkAndPythonShareATableWhoseRequestsAreSigned() throws IOException {
        try (KeylessSite site = KeylessSite.start("signing", MAPPED);
                Engine python = SigningEnginesTest.python(site, Client.STOCK, "db");
                Engine spark = Engine.spark(
                        site.site(), Client.STOCK, Map.of("token", site.admin().token()))) {
            python.run("table = catalog.create_table('db.t', rows.schema); table.append(rows)");
            spark.run("INSERT OVERWRITE db.t SELECT 10 * id FROM db.t");
            spark.run("CALL system.expire_snapshots('db.t', TIMESTAMP '2100-01-01')");

            assertThat(spark.value("SELECT DISTINCT substr(_file, 1, 13) FROM db.t"))
                    .isEqualTo("s3://lost/wh/");
            assertThat(python.value("print(sum(table.refresh().scan().to_arrow()['id'].to_pylist()))"))
                    .isEqualTo("60");
        }
    }

    @Test
    void vendedKeysOpenOnlyTheTablesDirectoryInTheStandInAndPythonIsRefused() throws IOException {
        try (KeylessSite site = KeylessSite.start("sts", MAPPED)) {
            String credential = site.team("db");
            try (WaybillCatalog catalog =
                            DelegationScenario.connect(site.cluster().uris(), "credential", credential);
                    Engine python = Engine.python(site.site(), Client.STOCK, Map.of("credential", credential))) {
                Table table = catalog.createTable(TableIdentifier.of("db", "t"), DelegationScenario.SCHEMA);
                DelegationScenario.write(table.io(), DelegationScenario.fileIn(table));
                DelegationScenario.assertDenied(() -> DelegationScenario.write(table.io(), "s3://lost/wh/other"));

                assertThatThrownBy(() -> python.run("catalog.load_table('db.t')"))
                        .hasMessageContaining("they are now under s3://warehouse/wh/db/t");
                site.admin()
                        .post(
                                "/v1/namespaces/db/tables",
                                Map.of(
                                        "name", "rewritten",
                                        "location", "s3://warehouse/new/db/rewritten",
                                        "schema", Map.of("type", "struct", "fields", List.of())));
                assertThat(python.value("print(catalog.load_table('db.rewritten').location())"))
                        .isEqualTo("s3://warehouse/new/db/rewritten");
            }
        }
    }
}
