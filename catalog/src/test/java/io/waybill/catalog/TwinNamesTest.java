package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.Managed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MinIO takes {@code s3://bucket//key} for {@code s3://bucket/key}, in a warehouse that is a whole bucket. */
class TwinNamesTest {
    private static final String BUCKET = "s3://warehouse";

    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-10));

    @BeforeEach
    void serveTheWholeBucket() {
        Settings settings = new Settings(List.of(catalog.warehouse, BUCKET), true, 64 << 20, 1000);
        catalog.owner = new Catalog(
                catalog.ledger, catalog.io, settings, Platform.system(), request -> catalog.owner.handle(request));
    }

    @Test
    void anotherTablesFileIsRefusedUnderItsTwin() {
        DataFile twin = twinOf(Lake.file(managed("lender")));
        Table borrower = managed("borrower");

        OnOneTable.assertCannotTell(catalog.send(
                Operation.APPEND,
                "borrower",
                TestCatalog.appendOf(borrower.spec(), twin).toString()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theCollectorSparesAFileThatIsLiveUnderItsTwin(boolean inItsOwnTable) {
        Table table = managed("lender");
        DataFile file = Lake.file(table);
        DataFile twin = twinOf(file);
        Table witness = managed("witness");
        DataFile unreached = Lake.file(witness);
        addAndDelete(table, file);
        addAndDelete(witness, unreached);
        if (inItsOwnTable) {
            // As an earlier release would have let it in.
            table.newFastAppend().appendFile(Lake.file(table)).commit();
            AvroEdits.edit(
                    catalog.io,
                    table.currentSnapshot().allManifests(catalog.io).getFirst().path(),
                    entries -> ((GenericRecord) entries.getFirst().get("data_file")).put("file_path", twin.location()));
        } else {
            String directory = twin.location().substring(0, twin.location().lastIndexOf('/'));
            catalog.create("borrower", PartitionSpec.unpartitioned(), Map.of("write.data.path", directory))
                    .newAppend()
                    .appendFile(twin)
                    .commit();
        }

        for (int day = 0; day < 15; day++) {
            catalog.advance(Duration.ofHours(26));
            catalog.owner.sweep(_ -> true);
        }

        assertThat(catalog.files).doesNotContain(unreached.location()).contains(file.location());
    }

    private Table managed(String name) {
        return catalog.create(
                name,
                PartitionSpec.unpartitioned(),
                Map.of(Managed.PROPERTY, "true", TableProperties.MAX_SNAPSHOT_AGE_MS, "1"));
    }

    private static void addAndDelete(Table table, DataFile file) {
        table.newAppend().appendFile(file).commit();
        table.newDelete().deleteFile(file).commit();
    }

    private DataFile twinOf(DataFile file) {
        String twin = file.location().replace(BUCKET, BUCKET + "/");
        catalog.io.addFile(twin, new byte[1]);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .copy(file)
                .withPath(twin)
                .build();
    }
}
