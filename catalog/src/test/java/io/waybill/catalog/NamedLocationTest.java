package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a client creates goes to the location that its {@code warehouse} names, or is refused. */
class NamedLocationTest {
    private final TestCatalog catalog = new TestCatalog();
    private final String second = catalog.warehouse + "-prod";

    @BeforeEach
    void addALocation() {
        Settings two = new Settings(List.of(catalog.warehouse, second), true, 64 << 20, 1000);
        catalog.owner = new Catalog(catalog.ledger, catalog.io, two, Platform.system(), it -> catalog.owner.handle(it));
    }

    @Test
    void aNewNamespaceAndItsTablesAndViewsGoThere() {
        Reply namespace = send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"sales\"]}");

        assertThat(json(namespace).at("/properties/location").asText()).isEqualTo(second + "/sales");
        for (Reply reply : List.of(createTable("sales", ""), createView("sales"))) {
            assertThat(json(reply).at("/metadata/location").asText()).startsWith(second + "/sales/");
        }
    }

    @Test
    void aNamespaceKeepsTheLocationThatItInheritsThere() {
        send(Operation.UPDATE_NAMESPACE, "db", "{\"updates\": {\"location\": \"%s/team\"}}".formatted(second));

        Reply namespace = send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"db\", \"eu\"]}");

        assertThat(json(namespace).at("/properties/location").asText()).isEqualTo(second + "/team");
        assertThat(createTable("db", "").status()).isEqualTo(200);
    }

    /** Trino names the location itself, from what the namespace reports. */
    @Test
    void nothingIsCreatedInANamespaceThatLiesElsewhere() {
        for (Reply reply : List.of(
                createTable("db", ""),
                createTable("db", "\"stage-create\": true,"),
                createTable("db", "\"location\": \"%s/db/t\",".formatted(catalog.warehouse)),
                createView("db"))) {
            assertThat(text(reply)).contains("400", "this client's warehouse", second);
        }
        assertThat(catalog.files).isEmpty();
    }

    private Reply createTable(String namespace, String fields) {
        return send(Operation.CREATE_TABLE, namespace, """
                {"name": "t", %s "schema": %s}""".formatted(fields, SchemaParser.toJson(TestCatalog.SCHEMA)));
    }

    private Reply createView(String namespace) {
        return send(Operation.CREATE_VIEW, namespace, """
                {"name": "v", "schema": %s, "properties": {}, "view-version": %s}""".formatted(
                        SchemaParser.toJson(TestCatalog.SCHEMA), TestCatalog.viewVersion(1)));
    }

    private Reply send(Operation operation, String namespace, String body) {
        return catalog.owner.handle(new Request(
                operation,
                namespace.isEmpty() ? Namespace.empty() : Namespace.of(namespace),
                "",
                Map.of("client-location", second),
                body.getBytes(UTF_8),
                catalog.caller("job", catalog.newKey(), null)));
    }
}
