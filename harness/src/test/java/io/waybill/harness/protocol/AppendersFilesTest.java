package io.waybill.harness.protocol;

import static io.waybill.harness.protocol.SecureCluster.ADMIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether the catalog tells the data files of Iceberg's own writers from their delete files. */
class AppendersFilesTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));

    private static SecureCluster cluster;
    private static RESTCatalog admin;
    private static RESTCatalog appender;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new SecureCluster(dir, 1, Map.of());
        admin = cluster.open(new RESTCatalog(), "credential", ADMIN);
        admin.createNamespace(Namespace.of("n"));
        String credential =
                cluster.waybill("principal", "add", "etl").get("credential").asText();
        String grant = "{\"principal\": \"etl\", \"level\": \"append\", \"namespace\": [\"n\"]}";
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.withToken(cluster.token(ADMIN), 0)
                                .post("/v1/admin/grants", grant)
                                .status()
                        < 300);
        appender = cluster.open(new RESTCatalog(), "credential", credential);
    }

    @AfterAll
    static void stop() throws IOException {
        appender.close();
        admin.close();
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"PARQUET", "ORC", "AVRO"})
    void anAppenderAddsRowsButNoDeletesAsData(FileFormat format) throws IOException {
        TableIdentifier name = TableIdentifier.of("n", format.name());
        admin.createTable(name, SCHEMA);
        Table table = appender.loadTable(name);
        var files = OutputFileFactory.builderFor(table, 0, 0).format(format).build();
        var writers = new GenericFileWriterFactory.Builder(table)
                .dataFileFormat(format)
                .deleteFileFormat(format)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(SCHEMA)
                .build();
        var rows = writers.newDataWriter(files.newOutputFile(), table.spec(), null);
        var byKey = writers.newEqualityDeleteWriter(files.newOutputFile(), table.spec(), null);
        var byPosition = writers.newPositionDeleteWriter(files.newOutputFile(), table.spec(), null);
        try (rows;
                byKey;
                byPosition) {
            Record row = GenericRecord.create(SCHEMA).copy("id", 1L);
            rows.write(row);
            byKey.write(row);
            byPosition.write(PositionDelete.<Record>create().set("file", 0));
        }

        table.newAppend().appendFile(rows.toDataFile()).commit();

        for (var deletes : List.of(byKey.toDeleteFile(), byPosition.toDeleteFile())) {
            DataFile disguised = DataFiles.builder(table.spec())
                    .withInputFile(table.io().newInputFile(deletes.location()))
                    .withRecordCount(1)
                    .build();
            assertThatThrownBy(table.newAppend().appendFile(disguised).toBranch("side")::commit)
                    .hasMessageContaining("adds the delete file");
        }
        assertThat(admin.loadTable(name).snapshots()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "zlib", "snappy", "lzo", "lz4", "zstd"})
    void anAppenderAddsOrcOfEveryCodec(String codec) throws IOException {
        TableIdentifier name = TableIdentifier.of("n", codec);
        // ORC compresses a footer only if that shortens it.
        Schema wide = new Schema(IntStream.rangeClosed(1, 50)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        admin.buildTable(name, wide)
                .withProperty(TableProperties.ORC_COMPRESSION, codec)
                .create();
        Table table = appender.loadTable(name);

        table.newAppend()
                .appendFile(write(table, FileFormat.ORC, GenericRecord.create(wide)))
                .commit();

        assertThat(admin.loadTable(name).snapshots()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORC0", "PAR1"})
    void anAppenderAddsAvroWhoseSyncMarkerEndsLikeAnotherFormat(String magic) throws IOException {
        TableIdentifier name = TableIdentifier.of("n", magic);
        admin.createTable(name, SCHEMA);
        Table table = appender.loadTable(name);
        DataFile file =
                write(table, FileFormat.AVRO, GenericRecord.create(SCHEMA).copy("id", 1L));
        Path path = Path.of(URI.create(file.location()).getPath());
        String bytes = Files.readString(path, ISO_8859_1);
        String marker = "-".repeat(12) + magic;
        Files.writeString(path, bytes.replace(bytes.substring(bytes.length() - marker.length()), marker), ISO_8859_1);

        table.newAppend().appendFile(file).commit();

        assertThat(admin.loadTable(name).snapshots()).hasSize(1);
    }

    private static DataFile write(Table table, FileFormat format, Record row) throws IOException {
        var file =
                OutputFileFactory.builderFor(table, 0, 0).format(format).build().newOutputFile();
        var rows = new GenericFileWriterFactory.Builder(table)
                .dataFileFormat(format)
                .build()
                .newDataWriter(file, table.spec(), null);
        try (rows) {
            rows.write(row);
        }
        return rows.toDataFile();
    }
}
