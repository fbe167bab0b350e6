package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.MeteredNode.Cost;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * States what each kind of request costs a table's owner. Timings hide a change of a few percent, and these counts do not.
 * When one falls, lower it here. The log lists each request's reads.
 */
class CommitCostTest {
    private static final int WARM_UPS = 6;

    /** After a load three versions get a file, and the fourth has none. */
    private static final int APPENDS_BEFORE_A_GAP = 4;

    /** The cheapest counts, since a request now and then does more: it takes a census, or its JVM loads a class. */
    private static final int SAMPLES = Integer.getInteger("cost.samples", 6);

    private final TestCatalog catalog = new TestCatalog();
    private MeteredNode owner = new MeteredNode(catalog);
    private Namespace namespace = TestCatalog.NAMESPACE;
    private Shape shape;
    private String token = "";

    enum Shape {
        PLAIN,
        /** With 300 columns. */
        WIDE,
        /** Three namespaces deep, and managed by the outermost. */
        MANAGED,
        /** On a node that has never seen it. */
        COLD,
        /** The same, and unchanged for a minute. */
        IDLE,
        /** On a node that has stood by for it. */
        INHERITED
    }

    /** Each commit follows a load by its client. */
    enum Kind {
        OUR_APPEND,
        /** Ours, which marks a gap in the metadata log. */
        GAP_APPEND,
        OUR_LOAD,
        STOCK_APPEND,
        STOCK_LOAD,
        ROW_DELTA,
        OVERWRITE,
        EXPIRY,
        /** Ours, of 100 files with statistics. */
        LARGE_APPEND
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Table | Request      | Ledger reads | Edits | Storage reads | Storage writes | At most, KB
            PLAIN   | OUR_APPEND   |           11 |     5 |             1 |              2 |         135
            PLAIN   | GAP_APPEND   |           11 |     5 |             1 |              3 |         150
            PLAIN   | OUR_LOAD     |            2 |     0 |             0 |              0 |          25
            PLAIN   | STOCK_APPEND |           14 |     5 |             3 |              1 |         190
            PLAIN   | STOCK_LOAD   |            2 |     0 |             0 |              0 |          15
            PLAIN   | ROW_DELTA    |           18 |     6 |             5 |              1 |         255
            PLAIN   | OVERWRITE    |           18 |     7 |             4 |              1 |         245
            PLAIN   | EXPIRY       |           19 |    10 |             0 |              1 |         165
            WIDE    | OUR_APPEND   |           11 |     5 |             1 |              2 |         195
            WIDE    | GAP_APPEND   |           11 |     5 |             1 |              3 |         215
            WIDE    | STOCK_APPEND |           14 |     5 |             3 |              1 |         235
            WIDE    | STOCK_LOAD   |            2 |     0 |             0 |              0 |          15
            WIDE    | LARGE_APPEND |          209 |   104 |           100 |              2 |        2900
            MANAGED | OUR_APPEND   |           11 |     5 |             1 |              2 |         130
            MANAGED | STOCK_APPEND |           14 |     5 |             3 |              1 |         190
            MANAGED | STOCK_LOAD   |            2 |     0 |             0 |              0 |          20
            COLD    | OUR_APPEND   |           42 |     5 |             2 |              2 |         230
            COLD    | STOCK_APPEND |           47 |     5 |             4 |              1 |         325
            COLD    | STOCK_LOAD   |           17 |     0 |             0 |              0 |         115
            INHERITED | OUR_APPEND |           20 |     5 |             2 |              2 |         185
            IDLE    | OUR_APPEND   |           42 |     6 |             2 |              3 |         285
            IDLE    | STOCK_LOAD   |            9 |     0 |             0 |              0 |          65
            """)
    void aRequestCostsWhatIsStated(
            Shape shape, Kind kind, int reads, int edits, int storageReads, int storageWrites, long kilobytes) {
        this.shape = shape;
        createTable();
        List<Cost> samples = new ArrayList<>();
        for (int i = 0; i < WARM_UPS + SAMPLES; i++) {
            samples.add(perform(kind));
        }
        samples.subList(0, WARM_UPS).clear();
        Cost cost = samples.stream()
                .min(Comparator.comparingInt(it -> it.reads().size()))
                .orElseThrow();
        long least = samples.stream().mapToLong(Cost::bytes).min().orElseThrow() / 1000;
        List<Integer> counts = List.of(cost.reads().size(), cost.edits(), cost.storageReads(), cost.storageWrites());

        System.out.printf("%s %s: %s, %d KB%n", shape, kind, counts, least);
        cost.reads().forEachEntry((read, times) -> System.out.printf("  %3d %s%n", times, read));
        assertThat(counts).as("%s", cost.reads()).containsExactly(reads, edits, storageReads, storageWrites);
        assertThat(least).as("KB allocated").isLessThanOrEqualTo(kilobytes);
    }

    private Cost perform(Kind kind) {
        return switch (kind) {
            case OUR_APPEND -> {
                ourLoad();
                coolDown();
                yield ourAppend(catalog.newFile(0));
            }
            case GAP_APPEND -> {
                stockLoad();
                for (int i = 0; i < APPENDS_BEFORE_A_GAP; i++) {
                    ourAppend(catalog.newFile(0));
                }
                ourLoad();
                yield ourAppend(catalog.newFile(0));
            }
            case LARGE_APPEND -> {
                ourLoad();
                yield ourAppend(
                        Stream.generate(this::fileWithStatistics).limit(100).toArray(DataFile[]::new));
            }
            case OUR_LOAD -> {
                ourAppend(catalog.newFile(0));
                yield ourLoad();
            }
            case STOCK_APPEND -> stockAppend(catalog.newFile(0));
            case STOCK_LOAD -> {
                if (shape != Shape.IDLE) {
                    stockAppend(catalog.newFile(0));
                } else {
                    ourAppend(catalog.newFile(0));
                    stockLoad();
                }
                coolDown();
                yield stockLoad();
            }
            case ROW_DELTA -> {
                DataFile file = catalog.newFile(0);
                stockAppend(file);
                yield stockCommit(table -> table.newRowDelta()
                        .addRows(catalog.newFile(0))
                        .addDeletes(catalog.newDeletes(file, false, 2))
                        .commit());
            }
            case OVERWRITE -> {
                DataFile file = catalog.newFile(0);
                stockAppend(file);
                yield stockCommit(table -> table.newOverwrite()
                        .deleteFile(file)
                        .addFile(catalog.newFile(0))
                        .commit());
            }
            case EXPIRY -> {
                stockAppend(catalog.newFile(0));
                stockAppend(catalog.newFile(0));
                yield stockCommit(table -> table.expireSnapshots()
                        .expireSnapshotId(table.snapshots().iterator().next().snapshotId())
                        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                        .commit());
            }
        };
    }

    private void createTable() {
        if (shape == Shape.MANAGED) {
            send(Operation.UPDATE_NAMESPACE, "", Map.of(), "{\"updates\": {\"waybill.managed\": \"true\"}}");
            send(Operation.CREATE_NAMESPACE, "", Map.of(), "{\"namespace\": [\"db\", \"a\"]}");
            send(Operation.CREATE_NAMESPACE, "", Map.of(), "{\"namespace\": [\"db\", \"a\", \"b\"]}");
            namespace = Namespace.of("db", "a", "b");
        }
        List<Types.NestedField> columns = new ArrayList<>(TestCatalog.SCHEMA.columns());
        IntStream.rangeClosed(3, shape == Shape.WIDE ? 300 : 2)
                .forEach(id -> columns.add(Types.NestedField.optional(id, "column_" + id, Types.StringType.get())));
        ObjectNode body = JsonUtil.mapper().createObjectNode().put("name", "t");
        body.set("schema", TestCatalog.json(SchemaParser.toJson(new Schema(columns))));
        body.set("partition-spec", TestCatalog.json(PartitionSpecParser.toJson(TestCatalog.SPEC)));
        send(Operation.CREATE_TABLE, "", Map.of(), body.toString());
    }

    private void coolDown() {
        if (shape == Shape.IDLE) {
            catalog.advance(Duration.ofMinutes(1));
        }
        if (shape == Shape.COLD || shape == Shape.IDLE || shape == Shape.INHERITED) {
            owner = new MeteredNode(catalog);
        }
        if (shape == Shape.INHERITED) {
            owner.standBy();
        }
    }

    private Cost ourLoad() {
        Cost cost = send(Operation.LOAD_CHANGES, "t", Map.of("since", token, "max-snapshots", "1000"), "");
        token = TestCatalog.json(cost.reply()).get("token").asText();
        return cost;
    }

    private DataFile fileWithStatistics() {
        Map<Integer, Long> counts = new TreeMap<>();
        Map<Integer, Long> nulls = new TreeMap<>();
        Map<Integer, ByteBuffer> bounds = new TreeMap<>();
        for (int id = 3; id <= 30; id++) {
            counts.put(id, 10L);
            nulls.put(id, 0L);
            bounds.put(id, UTF_8.encode("value " + id));
        }
        return DataFiles.builder(TestCatalog.SPEC)
                .copy(catalog.newFile(0))
                .withMetrics(new Metrics(10L, counts, counts, nulls, null, bounds, bounds))
                .build();
    }

    private Cost ourAppend(DataFile... files) {
        return send(
                Operation.APPEND,
                "t",
                Map.of("held", token),
                TestCatalog.appendOf(files).toString());
    }

    private Cost stockLoad() {
        return send(Operation.LOAD_TABLE, "t", Map.of("library", IcebergBuild.fullVersion()), "");
    }

    private Cost stockAppend(DataFile file) {
        return stockCommit(table -> table.newFastAppend().appendFile(file).commit());
    }

    private Cost stockCommit(Consumer<Table> change) {
        TableMetadata base = TestCatalog.metadata(stockLoad().reply());
        String body = new Prepared(base, catalog.io).then(change).request().toString();
        coolDown();
        return send(Operation.COMMIT_TABLE, "t", Map.of("library", IcebergBuild.fullVersion()), body);
    }

    private Cost send(Operation operation, String name, Map<String, String> parameters, String body) {
        Caller caller = catalog.caller("writer", operation.mutates() ? catalog.newKey() : null, null);
        Cost cost = owner.serve(new Request(operation, namespace, name, parameters, body.getBytes(UTF_8), caller));
        assertThat(cost.reply().status())
                .as(() -> TestCatalog.text(cost.reply()))
                .isEqualTo(200);
        return cost;
    }
}
