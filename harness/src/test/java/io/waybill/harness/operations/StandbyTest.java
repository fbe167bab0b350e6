package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.cli.NodeClient;
import io.waybill.cli.Ports;
import io.waybill.ledger.store.Store;
import io.waybill.server.Node;
import io.waybill.server.NodeConfig;
import io.waybill.server.Seams;
import io.waybill.server.Standby;
import io.waybill.storage.LocalFileIO;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.view.BaseView;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Which commits a promotion would give up. The standby reads the cluster's own directories, and stopped before any table was made.
 * So a file that a test hides is one that has yet to arrive.
 */
class StandbyTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String HIDDEN = ".hidden";
    private static final Ports PORTS = Ports.claimFree();
    private static final URI ADDRESS = URI.create("http://127.0.0.1:" + PORTS.http(1));
    private static final RESTCatalog CATALOG = new RESTCatalog();

    private static Node node;
    private static Path settings;

    private final TableIdentifier name = newName();
    private final List<String> hidden = new ArrayList<>();

    @TempDir
    static Path dir;

    @BeforeAll
    static void start() throws Exception {
        node = Node.start(NodeConfig.load(settings("east"), Map.of()), Seams.NONE);
        new NodeClient(List.of(ADDRESS), PATIENCE).post("/v1/namespaces", Map.of("namespace", List.of("db")));
        CATALOG.initialize("east", Map.of("uri", ADDRESS.toString(), "io-impl", LocalFileIO.class.getName()));
        awaitArchive();
        settings = settings("west");
        Thread standby = Thread.ofPlatform()
                .start(() -> waybill("standby", "--config", settings, "--metrics-file", dir.resolve("standby.prom")));
        await().atMost(PATIENCE)
                .until(() -> waybill("standby", "status", "--config", settings).status() == 0);
        standby.interrupt();
        standby.join();
    }

    @AfterAll
    static void stop() throws IOException {
        CATALOG.close();
        node.close();
    }

    /** One that stayed away would hold back the drops and renames of later tests. */
    @AfterEach
    void bringFilesBack() {
        hidden.forEach(file ->
                assertThat(new File(file + HIDDEN).renameTo(new File(file))).isTrue());
    }

    @Test
    void itsStatusShowsEachWarehouseAndWhyItCouldNotFence() throws IOException {
        assertThat(waybill("standby", "status", "--config", settings).out())
                .contains("archive until at", "default", "No setting standby.origin.*");
        assertThat(Files.readString(dir.resolve("standby.prom"))).contains("waybill_standby_problem 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "3"})
    void aCommitWaitsForEachKindOfFileThatItBrought(String format) throws IOException {
        Table table = CATALOG.buildTable(name, Lake.SCHEMA)
                .withProperty("format-version", format)
                .create();
        append(table);
        DataFile data = append(table);
        Snapshot snapshot = table.currentSnapshot();
        List<String> files = List.of(
                metadataFileOf(table),
                data.location(),
                snapshot.allManifests(table.io()).getFirst().path(),
                snapshot.manifestListLocation());
        table.updateProperties().set("later", "true").commit();
        assertThat(givenUp(PATIENCE)).isEmpty();

        for (String file : files) {
            hide(file);
            assertThat(givenUp(PATIENCE))
                    .containsExactly("append lacks " + file, "update-table rests on an earlier one");
        }
    }

    @Test
    void aMergedManifestCostsNoLookAtTheFilesThatItCarriesOver() throws IOException {
        Table table = CATALOG.buildTable(name, Lake.SCHEMA)
                .withProperty("commit.manifest.min-count-to-merge", "2")
                .create();
        DataFile first = append(table);
        table.newAppend().appendFile(Lake.file(table)).commit();
        assertThat(table.currentSnapshot().allManifests(table.io())).hasSize(1);

        hide(first.location());

        assertThat(givenUp(PATIENCE))
                .containsExactly("append lacks " + first.location(), "append rests on an earlier one");
    }

    @Test
    void aTableThatIsCreatedWithRowsAndAViewWaitForTheirFiles() throws IOException {
        Transaction creation = CATALOG.buildTable(name, Lake.SCHEMA).createTransaction();
        DataFile data = append(creation.table());
        creation.commitTransaction();
        TableIdentifier viewName = TableIdentifier.of("db", name.name() + "_view");
        BaseView view = (BaseView) CATALOG.buildView(viewName)
                .withSchema(Lake.SCHEMA)
                .withDefaultNamespace(Namespace.of("db"))
                .withQuery("spark", "SELECT 1, 2")
                .create();
        String file = view.operations().current().metadataFileLocation();

        List.of(data.location(), file).forEach(this::hide);

        assertThat(givenUp(PATIENCE))
                .containsExactly("create-table lacks " + data.location(), "create-view lacks " + file);
    }

    @Test
    void aDropInTimeStopsWaitingForFilesThatItsEngineHasDeleted() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        DataFile data = append(table);
        CATALOG.dropTable(name, false);
        List.of(data.location(), metadataFileOf(table)).forEach(this::hide);
        CATALOG.createTable(name, Lake.SCHEMA);

        assertThat(givenUp(PATIENCE)).hasSize(3);
        assertThat(givenUp(Duration.ZERO)).isEmpty();
    }

    @Test
    void aSwapIsGivenUpWithTheRowsThatItSwappedIn() throws IOException {
        TableIdentifier fresh = TableIdentifier.of("db", name.name() + "_fresh");
        TableIdentifier former = TableIdentifier.of("db", name.name() + "_former");
        CATALOG.createTable(name, Lake.SCHEMA);
        Table table = CATALOG.createTable(fresh, Lake.SCHEMA);
        DataFile data = append(table);
        CATALOG.renameTable(name, former);
        CATALOG.renameTable(fresh, name);
        CATALOG.dropTable(former, true);

        hide(data.location());

        assertThat(givenUp(PATIENCE))
                .containsExactly(
                        "append lacks " + data.location(),
                        "rename-table rests on an earlier one",
                        "rename-table rests on an earlier one",
                        "drop-table rests on an earlier one");
    }

    @Test
    void anExpiredSnapshotStopsWaitingOnlyOnceALaterOneIsWholeWithoutIt() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        DataFile data = append(table);
        Snapshot first = table.currentSnapshot();
        append(table);
        expire(table, first);
        hide(first.manifestListLocation());

        assertThat(givenUp(PATIENCE)).hasSize(3);
        assertThat(givenUp(Duration.ZERO)).isEmpty();
        hide(data.location());
        assertThat(givenUp(Duration.ZERO)).hasSize(3);
    }

    @Test
    void aDropThatIsGivenUpExcusesNothing() throws IOException {
        DataFile data = append(CATALOG.createTable(name, Lake.SCHEMA));
        DataFile other = append(CATALOG.createTable(sibling("other"), Lake.SCHEMA));
        CATALOG.dropTable(name, false);
        List.of(data.location(), other.location()).forEach(this::hide);

        assertThat(givenUp(Duration.ZERO))
                .containsExactly(
                        "append lacks " + data.location(),
                        "append lacks " + other.location(),
                        "drop-table rests on an earlier one");
    }

    @Test
    void anExpiryOrALaterVersionThatIsGivenUpExcusesNothing() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        append(table);
        Snapshot first = table.currentSnapshot();
        String file = metadataFileOf(table);
        append(table);
        DataFile late = append(table);
        expire(table, first);
        hide(late.location());
        hide(file);
        assertThat(givenUp(Duration.ZERO)).hasSize(2);

        hide(first.manifestListLocation());
        assertThat(givenUp(Duration.ZERO)).hasSize(4).startsWith("append lacks " + first.manifestListLocation());
    }

    @Test
    void aReplacedMetadataFileIsExcusedOnlyWithTheVersionThatReplacedIt() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        append(table);
        String file = metadataFileOf(table);
        List.of(file, append(table).location()).forEach(this::hide);

        assertThat(givenUp(Duration.ZERO)).hasSize(2).startsWith("append lacks " + file);
    }

    @Test
    void aWholeSnapshotOfAnotherBranchExcusesNothing() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        append(table);
        table.manageSnapshots().createBranch("audit").commit();
        DataFile data = append(table);
        Snapshot expired = table.currentSnapshot();
        table.newFastAppend().appendFile(Lake.file(table)).toBranch("audit").commit();
        append(table);
        expire(table, expired);
        hide(data.location());

        assertThat(givenUp(Duration.ZERO)).hasSize(4).startsWith("append lacks " + data.location());
    }

    @Test
    void anUndropWaitsForAllOfItsTablesFiles() throws IOException {
        DataFile data = append(CATALOG.createTable(name, Lake.SCHEMA));
        CATALOG.dropTable(name, false);
        waybill("table", "undrop", name, "--uri", ADDRESS).output();
        hide(data.location());

        assertThat(report(Duration.ZERO).get("given-up").valueStream())
                .anyMatch(it -> it.path("operation").asText().equals("undrop-table")
                        && it.path("why").asText().equals("lacks " + data.location()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "overwrite", "replacement"})
    void aRemovalOfRowsIsGivenUpWithTheCommitThatMovedThem(String removal) throws IOException {
        Table source = CATALOG.createTable(name, Lake.SCHEMA);
        DataFile rows = append(source);
        Table bystander = CATALOG.createTable(sibling("bystander"), Lake.SCHEMA);
        DataFile moved = append(CATALOG.createTable(sibling("target"), Lake.SCHEMA));
        append(bystander);
        switch (removal) {
            case "delete" -> source.newDelete().deleteFile(rows).commit();
            case "overwrite" ->
                source.newOverwrite()
                        .deleteFile(rows)
                        .addFile(Lake.file(source))
                        .commit();
            default -> {
                Transaction replacement = CATALOG.buildTable(name, Lake.SCHEMA).replaceTransaction();
                append(replacement.table());
                replacement.commitTransaction();
            }
        }
        hide(moved.location());

        // Once patience has run out, only its own principal's earlier change holds the removal.
        for (Duration patience : List.of(PATIENCE, Duration.ZERO)) {
            assertThat(givenUp(patience))
                    .containsExactly(
                            "append lacks " + moved.location(),
                            removal.replace("replacement", "append") + " rests on an earlier one");
        }
    }

    @Test
    void aMoveBetweenWarehousesWithoutPrincipalsIsGivenUpWhole() throws IOException {
        moveRowsToNewWarehouse("depot");

        assertThat(givenUp(PATIENCE)).contains("delete rests on an earlier one");
    }

    @Test
    @ExpectedToFail(value = "Nothing shows that the two commits are one job's", withExceptions = AssertionError.class)
    void soIsOneWhoseCopyHasLongLackedItsFile() throws IOException {
        moveRowsToNewWarehouse("attic");

        assertThat(givenUp(Duration.ZERO)).contains("delete rests on an earlier one");
    }

    private void moveRowsToNewWarehouse(String warehouse) throws IOException {
        Table source = CATALOG.createTable(name, Lake.SCHEMA);
        DataFile rows = append(source);
        hide(appendInNewWarehouse(warehouse).location());
        source.newDelete().deleteFile(rows).commit();
    }

    @Test
    void aNamespacesPropertyIsGivenUpWithATablesExemptionFromIt() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        hide(append(table).location());
        CATALOG.setProperties(name.namespace(), new HashMap<>(Map.of("before", name.name())));
        table.updateProperties().set("waybill.managed", "false").commit();
        CATALOG.setProperties(name.namespace(), new HashMap<>(Map.of("after", name.name())));

        assertThat(report(PATIENCE).get("given-up").valueStream())
                .filteredOn(it -> it.path("operation").asText().equals("update-namespace"))
                .singleElement()
                .matches(it -> it.toString().contains("after"));
    }

    @Test
    void aNodeFoundsNoClusterInAStandbysDirectory() throws IOException {
        assertThatThrownBy(() -> Node.start(NodeConfig.load(settings, Map.of()), Seams.NONE)
                        .close())
                .hasMessageContaining("belongs to a standby that has not been promoted");
        assertThat(dir.resolve("west/identity")).doesNotExist();
    }

    @Test
    void aFurtherWarehouseIsReadWithThisRegionsSettingsAndKeepsThem() throws IOException {
        hide(appendInNewWarehouse("sales").location());
        assertThat(givenUp(PATIENCE)).hasSize(1);
        Path drill = Files.writeString(
                settings("drill"), "standby.warehouse.sales.check-data-files=false", StandardOpenOption.APPEND);

        assertThat(waybill("standby", "drill", "--config", drill, "--from", dir.resolve("west"))
                        .output())
                .contains("given up: 0");
        try (Store store = Store.open(dir.resolve("drill/store"))) {
            assertThat(WarehouseRows.named(store.rows(), "sales").settings())
                    .containsEntry("check-data-files", "false");
        }
    }

    @Test
    void aPromotionWithoutConsentNamesTheCommitAndLeavesNothingThatCanStart() throws IOException {
        Table table = CATALOG.createTable(name, Lake.SCHEMA);
        hide(append(table).location());
        awaitArchive();

        Operator.Result refused = waybill("standby", "promote", "--old-cluster-stopped", "--config", settings);

        assertThat(refused.error()).contains("--accept-loss");
        assertThat(refused.out())
                .contains(name + " ", " " + table.currentSnapshot().snapshotId() + " ");
        assertThat(dir.resolve("west/identity")).doesNotExist();
        assertThat(dir.resolve("warehouse/_waybill/marks/replaced")).doesNotExist();
    }

    private List<String> givenUp(Duration patience) throws IOException {
        return report(patience)
                .get("given-up")
                .valueStream()
                .filter(change -> change.path("name").asText().startsWith(name.name()))
                .map(change -> change.get("operation").asText() + " "
                        + change.get("why").asText())
                .toList();
    }

    private static JsonNode report(Duration patience) throws IOException {
        awaitArchive();
        try (Standby standby = new Standby(
                NodeConfig.load(settings, Map.of()), dir.resolve("west"), new Standby.Patience(patience, PATIENCE))) {
            return standby.dryRun(_ -> {}).json();
        }
    }

    private DataFile appendInNewWarehouse(String warehouse) throws IOException {
        await().atMost(PATIENCE)
                .until(() -> waybill(
                                        "warehouse",
                                        "create",
                                        warehouse,
                                        "--location",
                                        dir.resolve(warehouse),
                                        "--uri",
                                        ADDRESS)
                                .status()
                        == 0);
        try (RESTCatalog catalog = new RESTCatalog()) {
            catalog.initialize(
                    warehouse,
                    Map.of("uri", ADDRESS.toString(), "io-impl", LocalFileIO.class.getName(), "warehouse", warehouse));
            catalog.createNamespace(name.namespace());
            return append(catalog.createTable(name, Lake.SCHEMA));
        }
    }

    private TableIdentifier sibling(String suffix) {
        return TableIdentifier.of("db", name.name() + "_" + suffix);
    }

    private static void expire(Table table, Snapshot snapshot) {
        table.expireSnapshots()
                .expireSnapshotId(snapshot.snapshotId())
                .deleteWith(_ -> {})
                .commit();
    }

    private void hide(String file) {
        assertThat(new File(file).renameTo(new File(file + HIDDEN))).isTrue();
        hidden.add(file);
    }

    /** A drop is confirmed only once the archive has it. */
    private static void awaitArchive() {
        TableIdentifier passing = newName();
        CATALOG.createTable(passing, Lake.SCHEMA);
        CATALOG.dropTable(passing, false);
    }

    private static DataFile append(Table table) {
        DataFile file = Lake.file(table);
        table.newFastAppend().appendFile(file).commit();
        return file;
    }

    private static String metadataFileOf(Table table) {
        return ((BaseTable) table).operations().current().metadataFileLocation();
    }

    private static TableIdentifier newName() {
        return TableIdentifier.of("db", "t" + UUID.randomUUID().toString().substring(0, 8));
    }

    private static Path settings(String region) throws IOException {
        return Files.writeString(dir.resolve(region + ".properties"), """
                node.id=n1
                members=n1=127.0.0.1:%d:%d
                data.dir=%s
                warehouse=%s
                """.formatted(
                        PORTS.http(1), PORTS.raft(1), dir.resolve(region), dir.resolve("warehouse")));
    }
}
