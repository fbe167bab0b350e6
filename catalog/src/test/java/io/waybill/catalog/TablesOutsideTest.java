package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Ledger;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored cluster cannot find files outside its warehouse, as in a bucket that was lost, so it serves no table that has some. */
class TablesOutsideTest {
    private final TestCatalog catalog = new TestCatalog();
    private final String lost = catalog.warehouse + "-east";

    @BeforeEach
    void useBoth() {
        start(catalog.ledger, true, catalog.warehouse, lost);
    }

    @Test
    void aTableIsRefusedUntilItsLocationIsAWarehouseAgain() {
        catalog.create("empty", Map.of());
        catalog.create("t", Map.of());
        catalog.append("t");
        Ledger restored = catalog.asRestored();

        start(restored, true, catalog.warehouse + "-west");
        assertRefused("t", catalog.warehouse);
        assertRefused("empty", catalog.warehouse);

        start(restored, true, catalog.warehouse + "-west", catalog.warehouse);
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void soIsOneWhoseListIsOutside() {
        Table table = catalog.create("t", Map.of("write.metadata.path", lost + "/metadata"));
        catalog.append("t");
        table.updateProperties().remove("write.metadata.path").commit();

        start(catalog.asRestored(), false, catalog.warehouse);

        assertRefused("t", lost);
    }

    @Test
    void soIsOneWithADataFileOutsideUntilItIsAccepted() throws IOException {
        createWithAFileOutside();

        start(catalog.asRestored(), true, catalog.warehouse);
        assertRefused("t", lost);

        assertThat(catalog.send(Operation.ACCEPT_TABLE, "t", "").status()).isEqualTo(204);
        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void dataFilesMayBeAnywhereIfTheyAreNotChecked() throws IOException {
        createWithAFileOutside();

        start(catalog.asRestored(), false, catalog.warehouse);

        assertThat(catalog.load("t").snapshots()).hasSize(1);
    }

    @Test
    void soMayThoseThatARegisterHasAdmitted() throws IOException {
        createWithAFileOutside();
        String file = catalog.load("t").metadataFileLocation();
        catalog.send(Operation.UNREGISTER_TABLE, "t", "");
        start(catalog.ledger, true, catalog.warehouse);
        TestCatalog.metadata(catalog.register("moved", file));

        start(catalog.asRestored(), true, catalog.warehouse);

        assertThat(catalog.load("moved").snapshots()).hasSize(1);
    }

    private void createWithAFileOutside() throws IOException {
        DataFile file = DataFiles.builder(TestCatalog.SPEC)
                .copy(catalog.newFile(0))
                .withPath(lost + "/rows.parquet")
                .build();
        try (OutputStream out = catalog.io.newOutputFile(file.location()).create()) {
            out.write(0);
        }
        catalog.create("t", Map.of()).newFastAppend().appendFile(file).commit();
    }

    /** The load comes again, since a failure is remembered. */
    private void assertRefused(String name, String place) {
        for (int i = 0; i < 2; i++) {
            assertThat(text(catalog.get(catalog.owner, Operation.LOAD_TABLE, name, Map.of())))
                    .contains("422", place + "/", "outside the warehouse");
        }
        assertThat(text(catalog.send(Operation.APPEND, name, "{}"))).contains("503", "outside the warehouse");
    }

    private void start(Ledger ledger, boolean checkDataFiles, String... warehouses) {
        Settings settings = new Settings(List.of(warehouses), checkDataFiles, 64 << 20, 1000);
        catalog.owner = new Catalog(ledger, catalog.io, settings, Platform.system(), it -> catalog.owner.handle(it));
    }
}
