package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.apache.iceberg.TableProperties.DELETE_MODE;
import static org.apache.iceberg.TableProperties.GC_ENABLED;
import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS;
import static org.apache.iceberg.TableProperties.MERGE_ISOLATION_LEVEL;
import static org.apache.iceberg.TableProperties.MERGE_MODE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.tables.state.Profile;
import io.waybill.tables.state.ShownProperties;
import io.waybill.tables.state.WindowRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One setting gives a table all that many appends need, and whatever is set explicitly wins over it. */
class ProfileTest {
    private static final Map<String, String> STREAMING = Map.of(Profile.PROPERTY, Profile.STREAMING);

    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyClientSeesItsModesAndIsolationAndNoneIsStored(boolean isInherited) {
        setOnNamespace(isInherited ? STREAMING : Map.of());
        catalog.create("t", isInherited ? Map.of() : STREAMING);

        Map<String, String> ours =
                JsonUtil.getStringMap("properties", changes(Map.of()).get("metadata"));
        for (Map<String, String> seen : List.of(catalog.load("t").properties(), ours)) {
            assertThat(seen)
                    .containsEntry(MERGE_ISOLATION_LEVEL, "snapshot")
                    .containsEntry(MERGE_MODE, "merge-on-read")
                    .containsEntry(Profile.UPKEEP, "true")
                    .containsAllEntriesOf(STREAMING);
        }
        assertThat(TestCatalog.metadata(catalog.send(Operation.UNREGISTER_TABLE, "t", ""))
                        .properties())
                .doesNotContainKeys(MERGE_ISOLATION_LEVEL, MERGE_MODE, Profile.UPKEEP, GC_ENABLED);
    }

    @Test
    void itsTableIsManaged() {
        catalog.create("t", STREAMING);

        JsonNode loaded = json(catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", Map.of()));

        assertThat(loaded.at("/config/s3.delete-enabled").asText()).isEqualTo("false");
        assertThat(loaded.at("/metadata/properties/gc.enabled").asText()).isEqualTo("false");
    }

    @Test
    void stockClientsSeeTheLast90SecondsOrTheNewest200Snapshots() {
        catalog.create("t", STREAMING);
        for (int i = 0; i < 210; i++) {
            catalog.append("t");
        }
        catalog.advance(Duration.ofSeconds(20));
        catalog.append("t");
        assertThat(catalog.load("t").snapshots()).hasSize(211);

        catalog.advance(Duration.ofSeconds(91));
        catalog.append("t");
        TableMetadata later = catalog.load("t");

        assertThat(later.snapshots())
                .filteredOn(it -> !it.summary().containsKey("waybill.history.placeholder"))
                .hasSize(200);
        assertThat(changes(Map.of()).at("/sizes/snapshots").asInt()).isEqualTo(212);
    }

    /** Iceberg 1.11, which Trino has, would read the list of each snapshot in the reply that is new to it. */
    @ParameterizedTest
    @CsvSource({"trino_query_id, 210, 1", "trino_query_id, 150, 151", "spark.app.id, 210, 211"})
    void onABusyTableTheReplyToTrinosCommitHasOnlyTheSnapshotsOfRefs(String label, int rivals, int shown) {
        catalog.create("t", STREAMING);
        for (int i = 0; i < rivals; i++) {
            catalog.append("t");
        }
        Prepared insert =
                Prepared.append(catalog.table("t", "engine"), Map.of(label, "1"), List.of(catalog.newFile(0)));

        TableMetadata reply = TestCatalog.metadata(
                catalog.send(Operation.COMMIT_TABLE, "t", insert.request().toString()));

        assertThat(reply.snapshots()).hasSize(shown);
        assertThat(reply.currentSnapshot().snapshotId())
                .isEqualTo(insert.snapshot().snapshotId());
        assertThat(catalog.load("t").snapshots()).hasSize(rivals + 1);
    }

    @Test
    void format1KeepsCopyOnWrite() {
        setOnNamespace(STREAMING);

        assertThat(catalog.create("t", Map.of("format-version", "1")).properties())
                .containsEntry(MERGE_ISOLATION_LEVEL, "snapshot")
                .doesNotContainKey(MERGE_MODE);
    }

    @Test
    void aTableCanLeaveItsNamespacesProfile() {
        setOnNamespace(STREAMING);

        assertThat(catalog.create("t", Map.of(Profile.PROPERTY, Profile.NONE)).properties())
                .doesNotContainKey(ShownProperties.MARKER);
    }

    @Test
    void anotherProfileIsRefused() {
        assertThat(text(setOnNamespace(Map.of(Profile.PROPERTY, "stream")))).contains("400", "streaming, none");
    }

    @Test
    void eachSettingInForceHasItsSource() {
        setOnNamespace(Map.of(MERGE_ISOLATION_LEVEL, "serializable", "owner", "sales"));
        catalog.create("t", Map.of(Profile.PROPERTY, "streaming", WindowRule.AGE, "5", DELETE_MODE, "copy-on-write"));

        assertThat(lines(changes(Map.of("newest", "1", "settings", "true"))))
                .contains(
                        "waybill.profile=streaming table",
                        "waybill.history.window-ms=5 table",
                        "waybill.history.window=200 profile",
                        "waybill.managed=true profile",
                        "write.merge.isolation-level=serializable namespace db",
                        "write.update.isolation-level=snapshot profile",
                        "write.delete.mode=copy-on-write table",
                        "write.merge.mode=merge-on-read profile",
                        MAX_SNAPSHOT_AGE_MS + "=" + Duration.ofDays(5).toMillis() + " default")
                .noneMatch(line -> line.startsWith("owner"));
        assertThat(catalog.load("t").properties())
                .containsEntry(DELETE_MODE, "copy-on-write")
                .doesNotContainKey(MERGE_ISOLATION_LEVEL);
    }

    @Test
    void aNamespaceShowsWhatItsTablesWouldHave() {
        setOnNamespace(Map.of(Profile.PROPERTY, "streaming", "owner", "sales"));

        assertThat(lines(json(catalog.get(catalog.owner, Operation.LOAD_NAMESPACE, "", Map.of("settings", "true")))))
                .contains("owner=sales namespace db", "waybill.upkeep=true profile");
    }

    private static List<String> lines(JsonNode reply) {
        return reply.path("settings")
                .valueStream()
                .map(it -> "%s=%s %s"
                        .formatted(
                                it.get("name").asText(),
                                it.get("value").asText(),
                                it.get("source").asText()))
                .toList();
    }

    private JsonNode changes(Map<String, String> parameters) {
        return json(catalog.get(catalog.owner, Operation.LOAD_CHANGES, "t", parameters));
    }

    private Reply setOnNamespace(Map<String, String> properties) {
        return catalog.send(
                Operation.UPDATE_NAMESPACE,
                "",
                JsonUtil.mapper().valueToTree(Map.of("updates", properties)).toString());
    }
}
