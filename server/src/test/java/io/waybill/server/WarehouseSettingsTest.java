package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a warehouse takes from the node's settings. Nothing here is ever connected to. */
class WarehouseSettingsTest {
    private static final Map<String, String> KEYS =
            Map.of("storage.s3.access-key-id", "own", "storage.s3.secret-access-key", "own");

    private final NodeConfig node = new NodeConfig(Map.ofEntries(
            Map.entry("warehouse", "s3://first"),
            Map.entry("storage.s3.endpoint", "http://127.0.0.1:1"),
            Map.entry("storage.client.region", "north"),
            Map.entry("storage.s3.access-key-id", "nodes"),
            Map.entry("storage.s3.secret-access-key", "nodes"),
            Map.entry("storage.s3.session-token", "nodes"),
            Map.entry("storage.s3.sse.key", "nodes"),
            Map.entry("client.s3.endpoint", "http://127.0.0.1:2"),
            Map.entry("client.s3.secret-access-key", "shared"),
            Map.entry("credentials.mode", "sts"),
            Map.entry("credentials.role", "nodes"),
            Map.entry("credentials.namespace.db.role", "first's")));

    @Test
    void withoutSettingsItHasTheNodesStoreAndIdentityButNothingThatIsMeantForTheFirst() {
        NodeConfig own = WarehouseSettings.apply(node, true, "s3://sales", Map.of());

        assertThat(own.storage()).isEqualTo(node.storage());
        assertThat(own.catalog().warehouses()).containsExactly("s3://sales");
        assertThat(own.withPrefix("")).doesNotContainValue("shared").doesNotContainValue("first's");
    }

    @Test
    void withKeysOfItsOwnItHasOnlyTheNodesStore() {
        NodeConfig own = WarehouseSettings.apply(node, true, "s3://sales", KEYS);

        assertThat(own.withPrefix(""))
                .doesNotContainValue("nodes")
                .containsEntry("storage.s3.endpoint", "http://127.0.0.1:1");
    }

    @Test
    void theNodesIdentityGoesToNoOtherEndpoint() {
        Map<String, String> elsewhere =
                new HashMap<>(Map.of("storage.s3.endpoint", "http://127.0.0.1:3", "storage.client.region", "south"));
        for (Map<String, String> withoutKeys : List.of(
                elsewhere,
                Map.of("storage.s3.shards", "http://127.0.0.1:3"),
                Map.of("credentials.sts-endpoint", "http://127.0.0.1:3"))) {
            assertThatThrownBy(() -> WarehouseSettings.apply(node, true, "s3://sales", withoutKeys))
                    .hasMessageContaining("needs");
        }

        elsewhere.putAll(KEYS);
        NodeConfig own = WarehouseSettings.apply(node, true, "s3://sales", elsewhere);

        assertThat(own.withPrefix("").values())
                .doesNotContain("nodes", "north", "shared", "http://127.0.0.1:1", "http://127.0.0.1:2");
        assertThat(own.client()).isEqualTo(Map.of("s3.endpoint", "http://127.0.0.1:3", "client.region", "south"));
    }
}
