package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lookup of a refused key names the table that its request did. */
class RefusedKeysTest {
    private static final String STALE = """
            {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": 7}], "updates": []}""";

    private TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            APPEND             | t | no JSON
            DROP_TABLE         | t | {}
            CREATE_TABLE       |'' | {"name": "t"}
            RENAME_TABLE       |'' | {"source": {"namespace": ["db"], "name": "t"}, "destination": {"namespace": ["db"], "name": "u"}}
            APPEND_TRANSACTION |'' | {"table-changes": [{"identifier": {"namespace": ["db"], "name": "t"}, "append": {}}]}
            """)
    void thoughNoSuchTableExists(Operation operation, String name, String body) {
        assertThat(refused(operation, name, body).get("table"))
                .isEqualTo(TestCatalog.json("{\"namespace\": [\"db\"], \"name\": \"t\"}"));
    }

    @Test
    void onlyOnceEveryNodeCanReplaySuchARecord() {
        catalog = TestCatalog.beforeUpgrade();
        catalog.create("t", Map.of());
        assertThat(refused(Operation.COMMIT_TABLE, "t", STALE).has("table")).isFalse();

        catalog.raiseFormat();

        assertThat(refused(Operation.COMMIT_TABLE, "t", STALE).at("/table/name").asText())
                .isEqualTo("t");
    }

    @Test
    void aHugeNameIsNotRecorded() {
        String body = "{\"name\": \"%s\"}".formatted("t".repeat(100_000));

        assertThat(refused(Operation.CREATE_TABLE, "", body).has("table")).isFalse();
    }

    private JsonNode refused(Operation operation, String name, String body) {
        String key = catalog.newKey();
        Request request = catalog.request(operation, name, body, catalog.caller("client", key, null));
        Reply first = catalog.owner.handle(request);
        assertThat(TestCatalog.text(catalog.other.handle(request))).isEqualTo(TestCatalog.text(first));

        JsonNode record = TestCatalog.json(catalog.get(catalog.owner, Operation.LOOK_UP_KEY, key, Map.of()));
        assertThat(record.get("outcome").asText()).isIn("refused", "cannot-tell");
        return record;
    }
}
