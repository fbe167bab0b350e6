package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A misspelt {@code waybill.*} property is refused, unless the table has it already. */
class PropertyNamesTest {
    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource({
        "waybill.manged, waybill.managed",
        "waybill.history.windw, waybill.history.window",
        "waybill.rebase.no_merges, waybill.rebase.no-merges"
    })
    void theRefusalNamesWhatWasMeant(String typo, String meant) {
        Table table = catalog.create("t", Map.of());
        String suggestion = "Did you mean " + meant + "?";

        assertThatThrownBy(table.updateProperties().set(typo, "true")::commit).hasMessageContaining(suggestion);
        Reply onNamespace = catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"" + typo + "\": \"true\"}}");
        assertThat(onNamespace.status()).isEqualTo(400);
        assertThat(TestCatalog.text(onNamespace)).contains(suggestion);
    }

    @Test
    void aTableThatHasOneGoesOnAndCanLoseIt() {
        String file = catalog.create("t", Map.of()).location() + "/metadata/00009-typo.metadata.json";
        ObjectNode json = (ObjectNode) TestCatalog.json(catalog.send(Operation.UNREGISTER_TABLE, "t", ""))
                .get("metadata");
        json.put("last-updated-ms", json.get("last-updated-ms").asLong() + 1);
        json.put("table-uuid", "0194b0a0-0000-7000-8000-000000000001");
        json.withObjectProperty("properties").put("waybill.manged", "true");
        catalog.io.addFile(file, json.toString().getBytes(UTF_8));
        TestCatalog.metadata(catalog.register("old", file));
        Table table = catalog.table("old", "owner");

        table.updateProperties().set("waybill.rebase.no-merges.etl", "true").commit();
        assertThat(table.properties()).containsKey("waybill.manged");

        table.updateProperties().remove("waybill.manged").commit();
        assertThat(table.properties()).doesNotContainKey("waybill.manged");
    }
}
