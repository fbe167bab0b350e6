package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import io.waybill.cli.LocalService;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real engines whose requests to MinIO are signed by the catalog. */
class SigningEnginesTest {
    @AutoClose
    private static KeylessSite site;

    @BeforeAll
    static void start() throws IOException {
        site = KeylessSite.start("signing");
    }

    @ParameterizedTest
    @EnumSource
    void sparkWritesReadsAndDeletesExpiredFiles(Client client) throws IOException {
        String team = "spark_" + Ascii.toLowerCase(client.name());
        String table = team + ".t";
        try (Engine spark = Engine.spark(site.site(), client, Map.of("credential", site.team(team)));
                var admin = DelegationScenario.connect(
                        site.cluster().uris(), "token", site.admin().token())) {
            spark.run("CREATE TABLE " + table + " PARTITIONED BY (port) AS SELECT 1 AS id, 'a b+c/100% ü*' AS port");
            String first = spark.value("SELECT _file FROM " + table);
            spark.run("INSERT OVERWRITE " + table + " SELECT id + 1, port FROM " + table);
            spark.run("CALL system.expire_snapshots('" + table + "', TIMESTAMP '2100-01-01')");
            assertThat(admin.loadTable(TableIdentifier.parse(table))
                            .io()
                            .newInputFile(first)
                            .exists())
                    .isFalse();

            site.grant(team, "read", team);
            assertThatThrownBy(() -> spark.run("INSERT INTO " + table + " VALUES (4, 'x')"))
                    .hasMessageContaining("does not let");
            assertThat(spark.value("SELECT sum(id) FROM " + table)).isEqualTo("2");
        }
    }

    @ParameterizedTest
    @EnumSource
    void pythonUsesTwoTablesInTurn(Client client) throws IOException {
        String team = "python_" + Ascii.toLowerCase(client.name());
        try (Engine python = python(site, client, team)) {
            assertThat(python.value("""
                    with catalog.create_table_transaction("%1$s.a", rows.schema) as staged:
                        staged.append(rows)
                    a = catalog.load_table("%1$s.a")
                    b = catalog.create_table("%1$s.b", rows.schema)
                    b.append(a.scan().to_arrow())
                    a.append(b.scan().to_arrow())
                    print(a.scan().to_arrow().num_rows)
                    """.formatted(team))).isEqualTo("6");

            site.grant(team, "read", team);
            assertThatThrownBy(() -> python.run("a.append(rows)")).hasMessageContaining("Failed to sign request 403");
        }
    }

    @Test
    void tablesThatPythonLoadsTogetherEachGetTheirOwnAccess() throws IOException {
        try (Engine python = python(site, Client.WAYBILL, "together")) {
            assertThat(python.value("""
                    names = ["together.a", "together.b"]
                    for name in names:
                        catalog.create_table(name, rows.schema).append(rows)
                    print([table.scan().to_arrow().num_rows for table in catalog.load_tables(names).tables])
                    """)).isEqualTo("[3, 3]");
        }
    }

    @Test
    void waybillsPythonClientOutlivesTheLeader() throws IOException {
        LocalService leader = site.cluster().nodes().getFirst();
        try (Engine python = python(site, Client.WAYBILL, "outliving")) {
            python.run("table = catalog.create_table('outliving.t', rows.schema); table.append(rows)");
            site.grant("outliving", "append", "outliving");
            site.admin().post("/v1/admin/leader", Map.of("id", leader.id()));
            leader.kill();
            try {
                assertThat(python.value("table.append(rows); print(table.scan().to_arrow().num_rows)"))
                        .isEqualTo("6");
                assertThatThrownBy(() -> python.run("table.delete()")).hasMessageContaining("The grant 'append'");
            } finally {
                leader.start().awaitReady();
            }
        }
    }

    @Test
    void trinoDoesNotAskForSignatures() throws IOException {
        try (Engine trino = Engine.trino(
                site.site(),
                Map.of(
                        "iceberg.rest-catalog.security",
                        "OAUTH2",
                        "iceberg.rest-catalog.oauth2.credential",
                        site.team("trino")))) {
            assertThatThrownBy(() -> trino.run("CREATE TABLE waybill.trino.t AS SELECT 1 AS id"))
                    .hasMessageContaining("Access Key Id you provided does not exist");
        }
    }

    static Engine python(KeylessSite site, Client client, String team) throws IOException {
        Engine python = Engine.python(site.site(), client, Map.of("credential", site.team(team)), "--with-s3fs");
        python.run("import pyarrow as pa; rows = pa.table({'id': [1, 2, 3]})");
        if (client == Client.STOCK) {
            // The manual asks for this setting, without which PyIceberg's tables and threads replace each other's
            // signers.
            python.run(
                    "import fsspec; fsspec.config.set_conf_env(fsspec.config.conf, {'FSSPEC_S3_SKIP_INSTANCE_CACHE': 'true'})");
        }
        return python;
    }
}
