package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.warehouses.FirstLocations;
import io.waybill.catalog.warehouses.WarehouseRow;
import io.waybill.catalog.warehouses.WarehouseRows;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.cleanup.ForeignDirectories;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog deletes no file that a mirror, or a table of another warehouse, may name. */
class OthersFilesTest {
    private static final WarehouseId SALES = new WarehouseId(7);
    private static final String TABLE = "{\"name\": \"t\", \"schema\": {\"type\": \"struct\", \"fields\": []}}";

    /** It starts in the past, since Iceberg's library cannot commit to a table that is dated ahead of its clock. */
    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-100));

    private final String location = catalog.warehouse + "-sales";

    @ParameterizedTest
    @EnumSource(names = {"LOCATION", "FORK"})
    void aManagedTableKeepsItsExpiredFilesUntilTheLastMirrorOrForkHasGone(ForeignDirectories.Use use) {
        var mirror = new ForeignDirectories.Entry(-1, "uuid", use, catalog.warehouse + "/old/orders");
        edit(mirror.put());
        Table table =
                catalog.create("staging", Map.of(Managed.PROPERTY, "true", "history.expire.max-snapshot-age-ms", "1"));
        String file = appendIn(table, table.location());
        table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();

        sweepForDays(catalog.owner, 8);
        assertThat(catalog.files).contains(file);
        assertThat(text(catalog.get(catalog.owner, Operation.SHOW_COLLECTION, "staging", Map.of())))
                .contains("A mirror");

        edit(mirror.delete());
        sweepForDays(catalog.owner, 2);
        assertThat(catalog.files).doesNotContain(file);
    }

    @Test
    void aPurgeWaitsUntilTheLastMirrorHasGone() {
        var mirror = new ForeignDirectories.Entry(
                -1, "uuid", ForeignDirectories.Use.LOCATION, catalog.warehouse + "/old/orders");
        edit(mirror.put());
        Table table = catalog.create("staging", Map.of());
        String file = appendIn(table, table.location());
        catalog.owner.handle(
                catalog.request(Operation.DROP_TABLE, "staging", "").with(Map.of("purgeRequested", "true")));

        sweepForDays(catalog.owner, 3);
        assertThat(catalog.files).contains(file);

        edit(mirror.delete());
        sweepForDays(catalog.owner, 1);
        assertThat(catalog.files).doesNotContain(file);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedWarehousesPurgeSparesATableThatTheFirstHasRescued(boolean purgerHasTheSetting) {
        Catalog sales = createSales(catalog.owner);
        String last = json(send(sales, Operation.CREATE_TABLE, "", TABLE))
                .get("metadata-location")
                .asText();
        send(sales, Operation.DROP_TABLE, "t", "");
        Transaction drop = new Transaction(catalog.ledger.rows());
        WarehouseRows.drop(drop, WarehouseRows.find(catalog.ledger.rows(), SALES), catalog.ledger.now());
        catalog.ledger.propose(drop.command(null)).join();
        Catalog wider = nodeWith(catalog.warehouse, location);
        if (purgerHasTheSetting) {
            // The register may come at any moment, so the purge must not count on seeing it.
            sweepForDays(salesOn(wider), 3);
        }

        assertThat(text(wider.handle(catalog.request(Operation.REGISTER_TABLE, "", registerOf(last)))))
                .contains("\"metadata\"");
        sweepForDays(sales, 3);

        assertThat(catalog.files).contains(last);
        assertThat(WarehouseRows.isInUse(catalog.ledger.rows(), SALES)).isFalse();
    }

    @Test
    void aPurgeSparesFilesThatATableOfAnotherWarehouseNamedBeforeThisOneWasCreated() {
        String file = appendOutside("older", location + "/db/t");
        assertThat(catalog.register("named", file).status()).isEqualTo(200);
        Catalog sales = createSales(catalog.owner);
        send(
                sales,
                Operation.CREATE_TABLE,
                "",
                TABLE.replaceFirst("\\{", "{\"location\": \"" + location + "/db/t\", "));
        Set<String> before = Set.copyOf(catalog.files);
        assertThat(send(sales, Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);

        sweepForDays(sales, 3);

        assertThat(catalog.files).containsAll(before);
    }

    @Test
    void aPurgeWaitsWhileTheClusterCannotShowItsClaim() {
        Catalog sales = createSales(catalog.owner);
        String file = json(send(sales, Operation.CREATE_TABLE, "", TABLE))
                .get("metadata-location")
                .asText();
        send(sales, Operation.DROP_TABLE, "t", "");
        Runnable silent = () -> {
            throw new UnavailableException("Storage does not say who holds it");
        };

        sweepForDays(
                catalog.owner.beside(SALES, catalog.io, settingsOf(location), _ -> Reply.noContent(), silent, it -> it),
                3);
        assertThat(catalog.files).contains(file);

        sweepForDays(sales, 2);
        assertThat(catalog.files).doesNotContain(file);
    }

    @Test
    void aRegisterIsRefusedIfTheTableNamesAnotherWarehousesFiles() {
        String ofSales = appendOutside("thief", location + "/db/t");
        String ofNobody = appendOutside("guest", location + "2/db/t");
        Catalog sales = createSales(catalog.owner);

        assertThat(text(catalog.register("thief", ofSales))).contains("\"code\":400", "another warehouse's");
        assertThat(catalog.register("guest", ofNobody).status()).isEqualTo(200);

        String ofTheFirst = fileOfTable(location + "/copy", catalog.warehouse + "/db/t");
        assertThat(text(send(sales, Operation.REGISTER_TABLE, "", registerOf(ofTheFirst))))
                .contains("\"code\":400", "another warehouse's");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredTableIsRefusedIfItsDataFilesWereInALocationThatIsNowLeftOut(boolean wasOwn) {
        String lost = catalog.warehouse + "-lost";
        if (wasOwn) {
            FirstLocations.declare(
                            catalog.ledger,
                            new FirstLocations.Settings(
                                    "n1", List.of(new FirstLocations.Location(lost, lost)), List.of(1L)),
                            Set.of("n1"),
                            true)
                    .join();
        }
        assertThat(catalog.register("t", appendOutside("t", lost + "/t")).status())
                .isEqualTo(200);

        Reply load = catalog.get(catalog.newNode(catalog.asRestored()), Operation.LOAD_TABLE, "t", Map.of());

        assertThat(load.status()).isEqualTo(wasOwn ? 422 : 200);
    }

    private String appendOutside(String name, String dataLocation) {
        return fileOfTable(catalog.warehouse + "/" + name, dataLocation);
    }

    /** The metadata file of a table that no catalog has, with one data file. */
    private String fileOfTable(String tableLocation, String dataLocation) {
        var operations = new BaseMetastoreTableOperations() {
            private String file;

            @Override
            protected String tableName() {
                return tableLocation;
            }

            @Override
            public FileIO io() {
                return catalog.io;
            }

            @Override
            protected void doRefresh() {
                refreshFromMetadataLocation(file);
            }

            @Override
            protected void doCommit(TableMetadata base, TableMetadata next) {
                file = writeNewMetadataIfRequired(base == null, next);
            }
        };
        operations.commit(
                null, TableMetadata.newTableMetadata(TestCatalog.SCHEMA, TestCatalog.SPEC, tableLocation, Map.of()));
        var _ = appendIn(new BaseTable(operations, tableLocation), dataLocation);
        return operations.refresh().metadataFileLocation();
    }

    private String appendIn(Table table, String directory) {
        String path = directory + "/data/rows.parquet";
        catalog.files.add(path);
        catalog.io.addFile(path, new byte[1]);
        DataFile file = DataFiles.builder(TestCatalog.SPEC)
                .copy(catalog.newFile(0))
                .withPath(path)
                .build();
        table.newFastAppend().appendFile(file).commit();
        return path;
    }

    private Catalog createSales(Catalog first) {
        Transaction create = new Transaction(catalog.ledger.rows());
        WarehouseRows.put(create, new WarehouseRow(SALES, "sales", location, "seal", catalog.warehouse, Map.of(), 0));
        catalog.ledger.propose(create.command(null)).join();
        Catalog sales = salesOn(first);
        assertThat(send(sales, Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"db\"]}")
                        .status())
                .isEqualTo(200);
        return sales;
    }

    private Catalog salesOn(Catalog first) {
        return first.beside(SALES, catalog.io, settingsOf(location), _ -> Reply.noContent(), () -> {}, it -> it);
    }

    private Catalog nodeWith(String... locations) {
        return new Catalog(
                catalog.ledger, catalog.io, settingsOf(locations), Platform.system(), _ -> Reply.noContent());
    }

    private static Settings settingsOf(String... locations) {
        return new Settings(List.of(locations), true, 16 << 20, 100);
    }

    private Reply send(Catalog sales, Operation operation, String name, String body) {
        return sales.handle(catalog.request(operation, name, body)
                .with(Map.of("purgeRequested", "true"))
                .in(SALES));
    }

    private static String registerOf(String file) {
        return "{\"name\": \"saved\", \"metadata-location\": \"%s\"}".formatted(file);
    }

    private void edit(Edit edit) {
        catalog.ledger.propose(new Command(null, List.of(), List.of(edit))).join();
    }

    private void sweepForDays(Catalog node, int days) {
        for (int half = 0; half < 2 * days; half++) {
            catalog.advance(Duration.ofHours(12));
            node.sweep(_ -> true);
            node.sweep(_ -> true);
        }
    }
}
