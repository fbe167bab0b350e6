package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.Managed;
import io.waybill.tables.files.Locations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MinIO takes {@code s3://bucket//key} for {@code s3://bucket/key}, in a warehouse that is a whole bucket. */
class TwinNamesTest {
    private static final String BUCKET = "s3://warehouse";

    private final TestCatalog catalog = new TestCatalog(Duration.ofDays(-10));

    @BeforeEach
    void serveTheWholeBucket() {
        serve(catalog.warehouse, BUCKET);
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
            addAsAnEarlierRelease(table, twin.location());
        } else {
            String directory = twin.location().substring(0, twin.location().lastIndexOf('/'));
            catalog.create("borrower", PartitionSpec.unpartitioned(), Map.of("write.data.path", directory))
                    .newAppend()
                    .appendFile(twin)
                    .commit();
        }

        collect();

        assertThat(catalog.files).doesNotContain(unreached.location()).contains(file.location());
    }

    @Test
    void theCollectorSparesAFileThatIsLiveWithThreeSlashes() {
        assertSparedUnder(name -> name.replace(BUCKET, BUCKET + "//"));
    }

    @Test
    void theCollectorSparesAFileThatIsLiveThroughALink(@TempDir Path lake) throws IOException {
        Path link = Files.createSymbolicLink(lake.resolve("latest"), lake);
        serve(lake.toString());

        assertSparedUnder(name -> link.resolve(lake.relativize(onDisk(name))).toString());
    }

    @Test
    void theCollectorSparesAFileThatARegisteredTableHasWithThreeSlashes() {
        assertSparedInARegisteredTableUnder(BUCKET, name -> name.replace(BUCKET, BUCKET + "//"));
    }

    @Test
    void theCollectorSparesAFileThatARegisteredTableHasThroughALink(@TempDir Path lake) throws IOException {
        Path link = Files.createSymbolicLink(lake.resolve("latest"), lake);
        serve(lake.toString());

        assertSparedInARegisteredTableUnder(
                lake.toString(),
                name -> link.resolve(lake.relativize(onDisk(name))).toString());
    }

    @Test
    void theCollectorSparesAFileThatIsLiveThroughALinkFromOutside(@TempDir Path lake, @TempDir Path outside)
            throws IOException {
        Path link = Files.createSymbolicLink(outside.resolve("lake"), lake);
        serve(lake.toString());

        assertSparedUnder(name -> link.resolve(lake.relativize(onDisk(name))).toString());
    }

    @Test
    void theCollectorSparesAFileOutsideThatTwoTablesReachThroughTwoLinks(@TempDir Path lake, @TempDir Path disk)
            throws IOException {
        Path first = Files.createSymbolicLink(lake.resolve(TestCatalog.NAMESPACE.toString()), disk);
        Path second = Files.createSymbolicLink(lake.resolve("cold"), disk);
        serve(lake.toString());

        assertSparedInARegisteredTableUnder(
                lake.toString(),
                name -> second.resolve(first.relativize(onDisk(name))).toString());
    }

    @Test
    void theCollectorSparesAFileThatARegisteredTableHasThroughALinkFromOutside(
            @TempDir Path lake, @TempDir Path outside) throws IOException {
        Path link = Files.createSymbolicLink(outside.resolve("lake"), lake);
        serve(false, lake.toString());

        assertSparedInARegisteredTableUnder(
                lake.toString(),
                name -> link.resolve(lake.relativize(onDisk(name))).toString());
    }

    @Test
    void theCollectorDeletesBehindALinkThatIsAWarehouseItself(@TempDir Path lake, @TempDir Path disk)
            throws IOException {
        Path link = Files.createSymbolicLink(lake.resolve(TestCatalog.NAMESPACE.toString()), disk);
        serve(lake.toString(), link.toString());
        Table table = managed("t");
        DataFile file = Lake.file(table);
        onDisk(file.location());
        addAndDelete(table, file);

        collect();

        assertThat(catalog.files).doesNotContain(file.location());
    }

    /** The other name stands for a link on another machine, or in a directory that the node may not enter. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsDeletedFromADirectoryWhileFilesGoUnchecked(boolean isPurged, @TempDir Path lake) {
        serve(false, lake.toString());
        Table table = managed("lender");
        DataFile file = Lake.file(table);
        addAndDelete(table, file);
        Table borrower = managed("borrower");
        borrower.newFastAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(file)
                        .withPath("/mount/link.parquet")
                        .build())
                .commit();
        if (isPurged) {
            catalog.get(catalog.owner, Operation.DROP_TABLE, "lender", Map.of("purgeRequested", "true"));
        }
        List<String> before = List.copyOf(catalog.files);

        collect();

        assertThat(catalog.files).contains(file.location()).containsAll(before);
    }

    @Test
    void aBucketBesideSuchADirectoryIsStillCollected(@TempDir Path lake) {
        serve(false, BUCKET, lake.toString());
        Table table = managed("t");
        DataFile file = Lake.file(table);
        addAndDelete(table, file);

        collect();

        assertThat(catalog.files).doesNotContain(file.location());
    }

    private void assertSparedInARegisteredTableUnder(String root, UnaryOperator<String> secondName) {
        Table table = managed("lender");
        DataFile file = Lake.file(table);
        addAndDelete(table, file);
        DataFile borrowed = DataFiles.builder(table.spec())
                .copy(file)
                .withPath(secondName.apply(file.location()))
                .build();
        catalog.io.addFile(borrowed.location(), new byte[1]);
        // A register takes surplus slashes only in the table's own directories.
        Map<String, String> properties =
                root.equals(BUCKET) ? Map.of("write.data.path", Locations.directoryOf(borrowed.location())) : Map.of();
        Prepared elsewhere = new Prepared(
                TableMetadata.newTableMetadata(table.schema(), table.spec(), root + "/borrower", properties),
                catalog.io);
        elsewhere.then(it -> it.newFastAppend().appendFile(borrowed).commit());
        String metadata = root + "/borrower/metadata/v1.metadata.json";
        catalog.io.addFile(
                metadata, TableMetadataParser.toJson(elsewhere.current()).getBytes(UTF_8));
        Reply registered = catalog.send(
                Operation.REGISTER_TABLE,
                "",
                "{\"name\": \"borrower\", \"metadata-location\": \"%s\"}".formatted(metadata));
        checkState(registered.status() == 200, TestCatalog.text(registered));

        collect();

        assertThat(catalog.files).contains(file.location());
    }

    private void assertSparedUnder(UnaryOperator<String> secondName) {
        Table table = managed("lender");
        DataFile file = Lake.file(table);
        addAndDelete(table, file);
        addAsAnEarlierRelease(table, secondName.apply(file.location()));

        collect();

        assertThat(catalog.io.fileExists(file.location()))
                .as("the live file exists")
                .isTrue();
    }

    /** The test's storage is in memory, but links are resolved on disk. */
    private static Path onDisk(String name) {
        try {
            Files.createDirectories(Path.of(name).getParent());
            return Files.createFile(Path.of(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** No commit can give a second name now, so this edits a manifest that has landed. */
    private void addAsAnEarlierRelease(Table table, String name) {
        catalog.io.addFile(name, new byte[1]);
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        AvroEdits.edit(
                catalog.io,
                table.currentSnapshot().allManifests(catalog.io).getFirst().path(),
                entries -> ((GenericRecord) entries.getFirst().get("data_file")).put("file_path", name));
    }

    private void collect() {
        for (int day = 0; day < 15; day++) {
            catalog.advance(Duration.ofHours(26));
            catalog.owner.sweep(_ -> true);
        }
    }

    private void serve(String... roots) {
        serve(true, roots);
    }

    private void serve(boolean checksDataFiles, String... roots) {
        Settings settings = new Settings(List.of(roots), checksDataFiles, 64 << 20, 1000);
        catalog.owner = new Catalog(
                catalog.ledger, catalog.io, settings, Platform.system(), request -> catalog.owner.handle(request));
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
