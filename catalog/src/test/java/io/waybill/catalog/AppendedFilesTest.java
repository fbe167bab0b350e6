package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.waybill.tables.Refusal;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The append endpoint stores what a writer meant of its files, or less, and never something else. */
class AppendedFilesTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", PartitionSpec.unpartitioned(), Map.of("format-version", "3"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            string        |       | "100019"                | dropped
            string        | typed | "100019"                | 313030303139
            string        | hex   | "100019"                | 100019
            string        |       | "Hull"                  | 48756c6c
            string        |       | "abc"                   | 616263
            string        |       | 7                       | refused
            string        |       | null                    | dropped
            string        | plain | "Hull"                  | refused
            int           |       | 258                     | 02010000
            int           |       | "02010000"              | 02010000
            int           |       | "12345678"              | dropped
            int           |       | "12"                    | refused
            int           | typed | "02010000"              | refused
            long          |       | -1                      | ffffffffffffffff
            long          |       | "1700000000000000"      | dropped
            double        |       | 1                       | 000000000000f03f
            double        |       | "NaN"                   | dropped
            float         |       | "-Infinity"             | 000080ff
            boolean       |       | true                    | 01
            date          |       | "1970-01-02"            | 01000000
            date          |       | "20260301"              | dropped
            timestamp_ns  |       | "1970-01-01T00:00:00"   | 0000000000000000
            decimal(9, 2) |       | "2.5"                   | 00fa
            decimal(9, 2) |       | "1234"                  | dropped
            decimal(9, 0) |       | "0012"                  | dropped
            decimal(9, 2) |       | "0.001"                 | refused
            decimal(9, 2) |       | "1e999999999"           | refused
            decimal(9, 2) |       | 0.1                     | refused
            binary        |       | "100019"                | 100019
            fixed[2]      | typed | "FF00"                  | ff00
            uuid          |       | "00000000-0000-0001-0000-000000000002" | 00000000000000010000000000000002
            """)
    void aBoundIsNeverGuessed(String type, @Nullable String encoding, String value, String stored) {
        table.updateSchema().addColumn("c", Types.fromPrimitiveString(type)).commit();
        String bounds = "{\"keys\": [3], \"values\": [" + value + "]}";
        ObjectNode append = appendOf(0, "[]");
        fileIn(append).put("bounds-encoding", encoding);
        fileIn(append).set("lower-bounds", json(bounds));
        fileIn(append).set("upper-bounds", json(bounds));

        Reply reply = send(append);
        assertThat(reply.status()).as(text(reply)).isEqualTo(stored.equals("refused") ? 400 : 200);
        if (reply.status() == 200) {
            assertThat(hex(onlyFile().lowerBounds()))
                    .isEqualTo(hex(onlyFile().upperBounds()))
                    .isEqualTo(stored);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [7]           | 200
            {"1000": 7}   | 200
            {"part": 7}   | 400
            {"1001": 7}   | 400
            []            | 400
            null          | 400
            [7, 8]        | 400
            ["7"]         | 400
            """)
    void aPartitionValueIsNeverTakenForNull(String partition, int status) {
        table.updateSpec().addField("part").commit();

        assertThat(send(appendOf(1, partition)).status()).isEqualTo(status);
        if (status == 200) {
            assertThat(onlyFile().partition().get(0, Integer.class)).isEqualTo(7);
        }
    }

    /** The catalog has a parser of its own, which must take and refuse what Iceberg's does. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            column-sizes      | {"keys": [1, 2], "values": [9007199254740993, 0]}
            value-counts      | {"keys": [], "values": []}
            null-value-counts | {"keys": [1, 77], "values": [-1, 5]}
            nan-value-counts  | {"keys": [1], "values": [3]}
            value-counts      | {"keys": [1, 2, 1], "values": [1, 1, 1]}
            value-counts      | {"keys": [1, 2], "values": [1]}
            value-counts      | {"keys": [1], "values": [1.5]}
            value-counts      | {"keys": [1], "values": [null]}
            value-counts      | {"keys": ["1"], "values": [1]}
            value-counts      | {"keys": [1], "values": [99999999999999999999]}
            value-counts      | {"1": 1}
            value-counts      | 7
            key-metadata      | "0aFF"
            key-metadata      | "0aF"
            split-offsets     | [0]
            split-offsets     | ["0"]
            sort-order-id     | 0
            sort-order-id     | "0"
            file-format       | "Orc"
            file-format       | "csv"
            content           | "DATA"
            content           | "Data"
            record-count      | "1"
            """)
    void aFieldIsReadAsIcebergReadsIt(String field, String value) {
        ObjectNode append = appendOf(0, "[]");
        fileIn(append).set(field, json(value));
        List<String> icebergs = Refusal.orNone(() -> Refusal.ifInvalid(() -> List.of(
                ContentFileParser.toJson(ContentFileParser.fromJson(fileIn(append), table.specs()), table.spec()))));

        assertThat(send(append).status()).isEqualTo(icebergs.isEmpty() ? 400 : 200);
        for (String file : icebergs) {
            ObjectNode stored = (ObjectNode) json(ContentFileParser.toJson(onlyFile(), table.spec()));
            stored.remove("first-row-id");
            assertThat(stored).isEqualTo(json(file));
        }
    }

    @Test
    void onlyFormatsThatHoldRowsAreTaken() {
        ObjectNode append = appendOf(0, "[]");
        fileIn(append).put("file-format", "puffin");
        assertThat(send(append).status()).isEqualTo(400);
    }

    @Test
    void javaFindsUuidsOfBothSignsInOneManifest() {
        table.updateSchema().addColumn("c", Types.UUIDType.get()).commit();
        table.updateSpec().addField("c").commit();
        UUID positive = new UUID(1, 1);
        UUID negative = new UUID(-1, 1);
        ObjectNode append = appendOf(1, "[\"" + positive + "\"]");
        append.withArray("data-files").add(fileIn(appendOf(1, "[\"" + negative + "\"]")));

        assertThat(send(append).status()).isEqualTo(200);
        table.refresh();
        assertThat(table.newScan().filter(Expressions.equal("c", positive)).planFiles())
                .hasSize(1);
        assertThat(table.newScan().filter(Expressions.equal("c", negative)).planFiles())
                .hasSize(1);
    }

    @Test
    void valuesKeepTheTypeThatTheyWereWrittenWith() {
        table.updateSchema().addColumn("c", Types.FloatType.get()).commit();
        table.updateSpec().addField("c").commit();
        ObjectNode append = appendOf(1, "[0.1]").put("schema-id", table.schema().schemaId());
        fileIn(append).set("upper-bounds", json("{\"keys\": [3], \"values\": [0.1]}"));
        table.updateSchema().updateColumn("c", Types.DoubleType.get()).commit();

        assertThat(send(append).status()).isEqualTo(200);
        table.refresh();
        assertThat(table.newScan().filter(Expressions.equal("c", (double) 0.1f)).planFiles())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppendCrossesANewRequiredColumnOnlyIfItHasADefault(boolean hasDefault) {
        ObjectNode append = appendOf(0, "[]").put("schema-id", 0);
        table.updateSchema()
                .allowIncompatibleChanges()
                .addRequiredColumn("c", Types.LongType.get(), hasDefault ? Expressions.lit(5L) : null)
                .commit();

        assertThat(send(append).status()).isEqualTo(hasDefault ? 200 : 409);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppendCrossesTheDropOfItsPartitionsColumn(boolean schemaIsCleanedUp) {
        table.updateSpec().addField("part").commit();
        ObjectNode append = appendOf(1, "[7]").put("schema-id", 0);
        table.updateSpec().removeField("part").commit();
        table.updateSchema().deleteColumn("part").commit();
        if (schemaIsCleanedUp) {
            String removal =
                    "{\"requirements\": [], \"updates\": [{\"action\": \"remove-schemas\", \"schema-ids\": [0]}]}";
            assertThat(catalog.send(Operation.COMMIT_TABLE, "t", removal).status())
                    .isEqualTo(200);
        }

        Reply reply = send(append);
        assertThat(reply.status()).as(text(reply)).isEqualTo(200);
        assertThat(onlyFile().partition().get(0, Object.class)).isEqualTo(schemaIsCleanedUp ? null : 7);
    }

    private ObjectNode appendOf(int specId, String partition) {
        return (ObjectNode) json("""
                {"data-files": [{"content": "data", "spec-id": %d, "partition": %s, "file-path": "%s",
                                 "file-format": "parquet", "file-size-in-bytes": 1, "record-count": 1}]}""".formatted(specId, partition, catalog.touch()));
    }

    private static ObjectNode fileIn(ObjectNode append) {
        return (ObjectNode) append.get("data-files").get(0);
    }

    private Reply send(ObjectNode append) {
        return catalog.send(Operation.APPEND, "t", append.toString());
    }

    private DataFile onlyFile() {
        table.refresh();
        return Iterables.getOnlyElement(table.newScan().includeColumnStats().planFiles())
                .file();
    }

    private static String hex(@Nullable Map<Integer, ByteBuffer> bounds) {
        return bounds == null || bounds.isEmpty()
                ? "dropped"
                : HexFormat.of().formatHex(ByteBuffers.toByteArray(bounds.get(3)));
    }
}
