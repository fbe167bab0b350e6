package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Uuids;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.tables.state.WindowRule;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stale or partial metadata file is registered only by a caller who accepts the loss. */
class LossyRegisterTest extends OnOneTable {
    private static final Map<String, String> ACCEPTING = Map.of("accept-loss", "true");
    private static final String PARTIAL = "only part of its table's history";
    private static final String STALE = "lacks commits";

    @ParameterizedTest
    @ValueSource(strings = {"scans", "copy"})
    void aWindowsFileIsRefusedUnderAnyName(String name) {
        setWindow(2);
        append(5);
        String file = currentFile();

        assertRefused(register(name, file), PARTIAL);

        assertThat(TestCatalog.metadata(register(catalog.owner, name, file, ACCEPTING))
                        .snapshots())
                .hasSize(2);
    }

    @Test
    void aWindowThatHidesNothingIsWhole() {
        setWindow(5);
        append(5);

        assertThat(TestCatalog.metadata(register("copy", currentFile())).snapshots())
                .hasSize(5);
    }

    /** As a node and as the Java client of 60f72f1d marked them. */
    @ParameterizedTest
    @CsvSource({
        "24595496943840364, replace, 00007.metadata.json",
        "0, append, this-copy-lacks-history-load-the-table-from-its-catalog"
    })
    void aPartialFileOfTheLastReleaseIsRefused(long id, String operation, String list) {
        append(3);
        ObjectNode json = currentJson();
        json.withArrayProperty("snapshots")
                .insertObject(0)
                .put("snapshot-id", id)
                .put("timestamp-ms", 0)
                .put("manifest-list", table.location() + "/metadata/" + list)
                .putObject("summary")
                .put("operation", operation);
        String file = write(json);

        assertRefused(register("copy", file), PARTIAL);

        assertThat(TestCatalog.metadata(register(catalog.owner, "copy", file, ACCEPTING))
                        .snapshots())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"1, DROP_TABLE", "2, DROP_TABLE", "2, UNREGISTER_TABLE", "2, LOAD_TABLE"})
    void anEarlierFileDoesNotTakeItsTablesPlace(int formatVersion, Operation last) {
        recreate(formatVersion);
        append(1);
        String earlier = currentFile();
        append(1);
        call(last, "");

        assertRefused(register(NAME.name(), earlier), STALE);

        assertThat(TestCatalog.metadata(register(catalog.owner, NAME.name(), earlier, ACCEPTING))
                        .snapshots())
                .hasSize(1);
    }

    @Test
    void anEarlierFileIsStillRefusedOnceItsTableHasBeenErased() {
        String earlier = currentFile();
        append(1);
        String last = unregisterTheTable();
        awaitErasure();

        assertRefused(register(NAME.name(), earlier), STALE);

        assertThat(register(NAME.name(), last).status()).isEqualTo(200);
    }

    @Test
    void aLossIsAcceptedOnlyOnce() {
        String earlier = currentFile();
        append(1);
        TestCatalog.metadata(register(catalog.owner, NAME.name(), earlier, ACCEPTING));

        assertThat(register(NAME.name(), unregisterTheTable()).status()).isEqualTo(200);
    }

    @Test
    void aForkDoesNotTakeItsTablesPlace() {
        TestCatalog.metadata(register("fork", currentFile()));
        append(1);
        catalog.table("fork", "other")
                .newFastAppend()
                .appendFile(Lake.file(table))
                .commit();

        assertRefused(register(NAME.name(), catalog.load("fork").metadataFileLocation()), STALE);
    }

    @Test
    void aLaterFileMayHaveExpiredTheTablesHead() {
        catalog.clientsMissShownProperties = true;
        append(1);
        TestCatalog.metadata(register("later", currentFile()));
        Table later = catalog.table("later", "other");
        later.newFastAppend().appendFile(Lake.file(table)).commit();
        later.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .deleteWith(_ -> {})
                .commit();

        assertThat(TestCatalog.metadata(
                                register(NAME.name(), catalog.load("later").metadataFileLocation()))
                        .snapshots())
                .containsExactly(later.currentSnapshot());
    }

    @Test
    void theNewestFileInAFolderMakesNoCopyWhileItLacksAppends() {
        append(6);
        String listed = catalog.files.stream()
                .filter(file -> file.endsWith(".metadata.json"))
                .max(Comparator.naturalOrder())
                .orElseThrow();

        assertRefused(register("copy", listed), STALE);

        assertThat(register("copy", currentFile()).status()).isEqualTo(200);
        assertThat(register("earlier", listed).status()).isEqualTo(200);
    }

    @Test
    void anAppendThatOvertakesAnOverwriteIsNotLost() {
        String file = currentFile();
        AtomicBoolean isFirst = new AtomicBoolean(true);
        Catalog slow = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose")
                    && ((Command) arguments[0]).claim() != null
                    && isFirst.getAndSet(false)) {
                append(1);
            }
            return method.invoke(catalog.ledger, arguments);
        }));

        assertRefused(register(slow, NAME.name(), file, Map.of()), STALE);
    }

    @Test
    void anEarlierFileDoesNotTakeItsTablesPlaceBesideACopy() {
        append(1);
        String earlier = currentFile();
        checkState(register("copy", earlier).status() == 200);
        append(3);
        checkState(call(Operation.DROP_TABLE, "").status() == 204);

        assertRefused(register(NAME.name(), earlier), STALE);
    }

    @Test
    void aFileThatLacksAppendsDoesNotTakeAPurgedTablesPlace() {
        append(6);
        String listed = catalog.newestMetadataFile();
        checkState(TableMetadataParser.read(catalog.io, listed).snapshots().size() < 6);
        checkState(get(Operation.DROP_TABLE, Map.of("purgeRequested", "true")).status() == 204);

        assertRefused(register(NAME.name(), listed), STALE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rollback", "tag", "column", "staged", "property", "gc", "retention", "window"})
    void aFileThatLacksACommitOfAnyKindIsRefused(String kind) {
        append(2);
        String earlier = currentFile();
        table.refresh();
        long first = table.currentSnapshot().parentId();
        switch (kind) {
            case "rollback" -> table.manageSnapshots().rollbackTo(first).commit();
            case "tag" -> table.manageSnapshots().createTag("audit", first).commit();
            case "column" -> table.updateSchema().renameColumn("id", "number").commit();
            case "staged" ->
                table.newAppend().appendFile(Lake.file(table)).stageOnly().commit();
            case "gc" -> table.updateProperties().set("gc.enabled", "false").commit();
            case "retention" ->
                table.manageSnapshots().setMinSnapshotsToKeep("main", 100).commit();
            case "window" -> setWindow(5);
            default -> table.updateProperties().set("owner", "freight").commit();
        }
        String last = unregisterTheTable();

        assertRefused(register(NAME.name(), earlier), STALE);
        awaitErasure();
        assertRefused(register(NAME.name(), earlier), STALE);

        assertThat(register(NAME.name(), last).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatLacksALaterChangeOfPathsIsRefused(boolean ofData) {
        append(1);
        String earlier = currentFile();
        catalog.advance(Duration.ofMinutes(1));
        if (ofData) {
            table.updateProperties()
                    .set("write.data.path", table.location() + "/new")
                    .commit();
        } else {
            table.updateLocation().setLocation(table.location() + "-moved").commit();
        }

        assertRefused(register(NAME.name(), earlier), STALE);
    }

    @Test
    void soIsOneThatLacksAChangeOfPathsInItsOwnMillisecond() {
        // The ledger's time never goes back, so it now stands still for an hour.
        catalog.advance(Duration.ofHours(1));
        append(1);
        catalog.advance(Duration.ofHours(-1));
        append(1);
        String earlier = currentFile();

        update("{\"action\": \"set-location\", \"location\": \"%s-moved\"}");
        assertRefused(register(NAME.name(), earlier), STALE);

        earlier = currentFile();
        update("{\"action\": \"set-properties\", \"updates\": {\"write.data.path\": \"%s/new\"}}");
        assertRefused(register(NAME.name(), earlier), STALE);
    }

    /** Iceberg's {@code rewrite_table_path} changes the paths in a file, and keeps its time. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "5, false"})
    void theLastFileOfATableThatWasMovedLacksNothing(int window, boolean isErased) {
        setWindow(window);
        table.updateProperties()
                .set("write.data.path", table.location() + "/data")
                .commit();
        append(2);
        String moved = table.location() + "-moved";
        ObjectNode json = currentJson().put("location", moved);
        json.withObjectProperty("properties").put("write.data.path", moved + "/data");
        call(Operation.DROP_TABLE, "");
        if (isErased) {
            awaitErasure();
        }

        assertThat(TestCatalog.metadata(register(NAME.name(), write(json))).location())
                .isEqualTo(moved);
    }

    @Test
    void aForkThatLacksARenamedColumnIsRefused() {
        assertRefused(register(NAME.name(), forkPastARename(100)), STALE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"live", "erased", "registered again", "erased and registered again"})
    void soIsOneWhoseMetadataLogHasMovedOn(String fate) {
        String fork = forkPastARename(1);
        // Dropped first, so that the table is the last with its UUID.
        catalog.send(Operation.DROP_TABLE, "fork", "");
        catalog.advance(Duration.ofSeconds(1));
        String last = fate.equals("live") ? currentFile() : unregisterTheTable();
        if (fate.contains("erased")) {
            awaitErasure();
        }
        if (fate.contains("again")) {
            registerUnderItsName(last);
        }

        assertRefused(register(NAME.name(), fork), STALE);

        assertThat(register(catalog.owner, NAME.name(), fork, ACCEPTING).status())
                .isEqualTo(200);
    }

    @Test
    void anEarlierFileDoesNotTakeADroppedViewsPlace() {
        String file = TestCatalog.json(catalog.createView("v"))
                .get("metadata-location")
                .asText();
        checkState(catalog.send(Operation.REPLACE_VIEW, "v", """
                {"requirements": [], "updates": [{"action": "add-view-version", "view-version": %s},
                 {"action": "set-current-view-version", "view-version-id": -1}]}""".formatted(TestCatalog.viewVersion(2)))
                        .status()
                == 200);
        catalog.send(Operation.DROP_VIEW, "v", "");

        assertRefused(catalog.send(Operation.REGISTER_VIEW, "", """
                {"name": "v", "metadata-location": "%s"}""".formatted(file)), STALE);
    }

    @Test
    void norOneThatLacksItsReturnToAnEarlierVersion() {
        catalog.createView("v");
        String second = TestCatalog.json(
                        catalog.send(Operation.REPLACE_VIEW, "v", """
                {"requirements": [], "updates": [{"action": "add-view-version", "view-version": %s},
                 {"action": "set-current-view-version", "view-version-id": -1}]}""".formatted(TestCatalog.viewVersion(2))))
                .get("metadata-location")
                .asText();
        String last = TestCatalog.json(catalog.send(Operation.REPLACE_VIEW, "v", """
                {"requirements": [], "updates": [{"action": "set-current-view-version", "view-version-id": 1}]}"""))
                .get("metadata-location")
                .asText();
        catalog.send(Operation.DROP_VIEW, "v", "");
        String register = "{\"name\": \"v\", \"metadata-location\": \"%s\"}";

        assertRefused(catalog.send(Operation.REGISTER_VIEW, "", register.formatted(second)), STALE);

        assertThat(catalog.send(Operation.REGISTER_VIEW, "", register.formatted(last))
                        .status())
                .isEqualTo(200);
    }

    private String forkPastARename(int loggedFiles) {
        TestCatalog.metadata(register("fork", currentFile()));
        catalog.advance(Duration.ofSeconds(1));
        table.updateSchema().renameColumn("id", "number").commit();
        for (int n = 0; n < 3; n++) {
            catalog.advance(Duration.ofSeconds(1));
            catalog.table("fork", "other")
                    .updateProperties()
                    .set("n", "" + n)
                    .set("write.metadata.previous-versions-max", "" + loggedFiles)
                    .commit();
        }
        return catalog.load("fork").metadataFileLocation();
    }

    private void awaitErasure() {
        for (int sweeps = 0; sweeps < 4; sweeps++) {
            catalog.advance(Duration.ofHours(13));
            catalog.owner.sweep(_ -> true);
        }
        assertThat(Uuids.allTables(catalog.ledger.rows())).isEmpty();
    }

    private static void assertRefused(Reply reply, String why) {
        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains(why, "accept-loss=true");
    }

    private Reply register(String name, String file) {
        return register(catalog.owner, name, file, Map.of());
    }

    private Reply register(Catalog node, String name, String file, Map<String, String> query) {
        String body = """
                {"name": "%s", "metadata-location": "%s", "overwrite": true}""".formatted(name, file);
        return node.handle(new Request(
                Operation.REGISTER_TABLE,
                TestCatalog.NAMESPACE,
                "",
                query,
                body.getBytes(UTF_8),
                catalog.caller("admin", catalog.newKey(), null)));
    }

    /** Iceberg's library would not build on a table that is dated ahead of its clock. */
    private void update(String ofLocation) {
        String update = ofLocation.formatted(table.location());
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, "{\"requirements\": [], \"updates\": [" + update + "]}"));
    }

    private void setWindow(int size) {
        table.updateProperties()
                .set(WindowRule.SIZE, "" + size)
                .set(WindowRule.AGE, "0")
                .commit();
    }

    private void append(int count) {
        for (int n = 0; n < count; n++) {
            assertThat(call(Operation.APPEND, appendOf(Lake.file(table))).status())
                    .isEqualTo(200);
        }
    }

    private String currentFile() {
        return catalog.load(NAME.name()).metadataFileLocation();
    }

    private ObjectNode currentJson() {
        return (ObjectNode)
                TestCatalog.json(get(Operation.LOAD_TABLE, Map.of())).get("metadata");
    }

    private String write(ObjectNode metadata) {
        String file = table.location() + "/metadata/old.metadata.json";
        catalog.io.addFile(file, metadata.toString().getBytes(UTF_8));
        return file;
    }
}
