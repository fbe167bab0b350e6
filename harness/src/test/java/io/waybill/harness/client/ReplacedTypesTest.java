package io.waybill.harness.client;

import static io.waybill.catalog.Lake.assertHolds;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Lake;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A REPLACE TABLE keeps a column's id whatever its new type is, while writers may hold files of the old one. */
class ReplacedTypesTest extends OnACluster {
    /** None is a promotion of the one before. */
    private static final List<String> TYPES = List.of(
            ("decimal(10,2) decimal(10,4) decimal(30,2) long int date time timestamp timestamptz timestamp_ns double"
                            + " float boolean string binary fixed[16] uuid list map struct string")
                    .split(" "));

    /** Iceberg's library labels the snapshot and the manifest with the new schema, so only the file can tell. */
    @ParameterizedTest
    @CsvSource({"PARQUET, zstd", "AVRO, gzip", "ORC, zlib"})
    void aFileOfAnyReplacedTypeIsRefusedAndOneOfTheNewTypeLands(FileFormat format, String codec) {
        replace(TYPES.getFirst());
        for (String next : TYPES.subList(1, TYPES.size())) {
            assertOnlyNewFilesLand(format, codec, () -> replace(next));
        }
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, zstd", "AVRO, gzip", "ORC, zstd", "ORC, snappy", "ORC, lz4", "ORC, none"})
    void soIsOneWithALongFooter(FileFormat format, String codec) {
        replace("int", 1000);

        assertOnlyNewFilesLand(format, codec, () -> replace("string", 1000));
    }

    @Test
    void aFileLandsAcrossAReplaceThatPromotesItsType() {
        replace("string");
        replace("int");
        DataFile file = write(FileFormat.PARQUET, "zstd");
        replace("long");

        observed.newAppend().appendFile(file).commit();

        assertHolds(observed, file);
    }

    @Test
    void theAppendEndpointRefusesAFileWhoseWriterHasLoadedTheNewSchema() {
        replace("decimal(10,2)");
        DataFile file = write(FileFormat.PARQUET, "zstd");
        replace("decimal(10,4)");

        assertRefused(client().table(name).newAppend().appendFile(file)::commit, "cannot be read as");
    }

    /** The file is a stand-in, which says as little to the catalog as an encrypted one does. */
    @ParameterizedTest
    @ValueSource(strings = {"append", "append after a refresh", "row delta", "transaction"})
    void ourClientDoesNotRelabelItsFiles(String how) {
        replace("decimal(10,2)");
        Table table = client().table(name);
        DataFile file = Lake.file(table);
        Runnable commit = switch (how) {
            case "row delta" -> table.newRowDelta().addRows(file)::commit;
            case "transaction" -> {
                Transaction transaction = table.newTransaction();
                transaction.newAppend().appendFile(file).commit();
                yield transaction::commitTransaction;
            }
            default -> table.newAppend().appendFile(file)::commit;
        };
        replace("decimal(10,4)");
        if (how.endsWith("refresh")) {
            table.refresh();
        }

        assertRefused(commit, "decimal(10, 2)");
        assertHolds(observed);
    }

    @Test
    void norFilesThatLackANewRequiredColumn() {
        Table table = client().table(name);
        Runnable commit = table.newAppend().appendFile(Lake.file(table))::commit;
        observed.updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("must", Types.LongType.get())
                .commit();

        assertRefused(commit, "must");
        assertHolds(observed);
    }

    private void assertOnlyNewFilesLand(FileFormat format, String codec, Runnable replace) {
        DataFile old = write(format, codec);
        replace.run();

        assertRefused(observed.newAppend().appendFile(old)::commit, "cannot be read as");
        observed.newAppend().appendFile(write(format, codec)).commit();
    }

    private void assertRefused(Runnable commit, String reason) {
        assertThatThrownBy(commit::run, "a commit under %s", observed.schema().findType("v"))
                .isInstanceOf(CleanableFailure.class)
                .hasMessageContaining(reason);
    }

    private void replace(String type) {
        replace(type, 0);
    }

    private void replace(String typeName, int moreColumns) {
        Type text = Types.StringType.get();
        Type type = switch (typeName) {
            case "list" -> Types.ListType.ofOptional(2, text);
            case "map" -> Types.MapType.ofOptional(2, 3, text, text);
            case "struct" -> Types.StructType.of(optional(2, "member", text));
            default -> Types.fromTypeName(typeName);
        };
        var more = IntStream.range(0, moreColumns).mapToObj(i -> optional(10 + i, "column_" + i, text));
        stock.buildTable(
                        name,
                        new Schema(Stream.concat(Stream.of(optional(1, "v", type)), more)
                                .toList()))
                .withProperty("format-version", "3")
                .replaceTransaction()
                .commitTransaction();
        observed.refresh();
    }

    /** One row of nulls, with the table's schema. A binary column gets one byte, since a null would fit a fixed one. */
    private DataFile write(FileFormat format, String codec) {
        String location = format.addExtension(observed.location() + "/data/" + UUID.randomUUID());
        var writer = new GenericFileWriterFactory.Builder(observed)
                .dataFileFormat(format)
                .writerProperties(Map.of(format.addExtension("write") + ".compression-codec", codec))
                .build()
                .newDataWriter(
                        observed.encryption().encrypt(observed.io().newOutputFile(location)), observed.spec(), null);
        GenericRecord row = GenericRecord.create(observed.schema());
        if (Types.BinaryType.get().equals(observed.schema().findType("v"))) {
            row.setField("v", ByteBuffer.allocate(1));
        }
        try (writer) {
            writer.write(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toDataFile();
    }
}
