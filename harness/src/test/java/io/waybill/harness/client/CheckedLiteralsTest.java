package io.waybill.harness.client;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.waybill.catalog.Lake;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A conflict filter means to the owner what it means to its writer, whatever the type of its value. */
class CheckedLiteralsTest extends OnACluster {
    static Stream<Arguments> values() {
        return Stream.of(
                arguments("double", 1.0, 2.0),
                arguments("double", -0.0, 2.0),
                arguments("double", Double.NaN, 2.0),
                arguments("double", Double.POSITIVE_INFINITY, 2.0),
                arguments("float", 0.1f, 0.2f),
                arguments("long", Long.MAX_VALUE, Long.MAX_VALUE - 1),
                arguments("string", null, "null"),
                arguments("string", "\"é😀", "e"),
                arguments("decimal(20,10)", new BigDecimal("0.0000000100"), new BigDecimal("-1.0000000000")),
                arguments("date", -1, 0),
                arguments("time", 1L, 0L),
                arguments("timestamp", -1L, 0L),
                arguments("timestamptz", 1_700_000_000_000_001L, 1_700_000_000_000_000L),
                arguments("uuid", new UUID(-1, 1), new UUID(1, -1)),
                arguments("binary", ByteBuffer.wrap(new byte[] {-1, 0}), ByteBuffer.wrap(new byte[] {1})),
                arguments("fixed[2]", ByteBuffer.wrap(new byte[] {-1, 0}), ByteBuffer.wrap(new byte[] {1, 0})));
    }

    @ParameterizedTest
    @MethodSource("values")
    void onlyAnAppendToThePartitionThatWasReadConflicts(String type, @Nullable Object read, Object other) {
        Table rival = partitionedBy(type, other);
        Table table = client().loadTable(typed());

        OverwriteFiles passing = overwrite(table, read);
        rival.newAppend().appendFile(fileIn(rival, other)).commit();
        passing.commit();

        OverwriteFiles conflicting = overwrite(table, read);
        rival.newAppend().appendFile(fileIn(rival, read)).commit();
        assertThatThrownBy(conflicting::commit).isInstanceOf(ValidationException.class);
        rival.refresh();
        assertThat(rival.snapshots()).hasSize(4);
    }

    @ParameterizedTest
    @MethodSource("values")
    void onlyAnAppendToThePartitionThatIsReplacedConflicts(String type, @Nullable Object replaced, Object other) {
        Table rival = partitionedBy(type, other);
        Table table = client().loadTable(typed());

        ReplacePartitions passing = replace(table, replaced);
        rival.newAppend().appendFile(fileIn(rival, other)).commit();
        passing.commit();

        ReplacePartitions conflicting = replace(table, replaced);
        rival.newAppend().appendFile(fileIn(rival, replaced)).commit();
        assertThatThrownBy(conflicting::commit).isInstanceOf(ValidationException.class);
    }

    static Stream<Arguments> promotions() {
        return Stream.of(
                arguments("int", -1, "long", -1L),
                arguments("float", 0.5f, "double", 0.5),
                arguments("decimal(4,2)", new BigDecimal("-1.50"), "decimal(30,2)", new BigDecimal("-1.50")));
    }

    @ParameterizedTest
    @MethodSource("promotions")
    void anAppendConflictsAfterItsColumnIsWidenedAndRenamed(String type, Object value, String wider, Object widened) {
        Table rival = partitionedBy(type, null);
        long start = rival.currentSnapshot().snapshotId();
        rival.newAppend().appendFile(fileIn(rival, value)).commit();
        rival.updateSchema()
                .updateColumn("Part", Types.fromPrimitiveString(wider))
                .renameColumn("Part", "PART")
                .commit();
        Table table = client().loadTable(typed());

        assertThatThrownBy(overwrite(table, widened).validateFromSnapshot(start)::commit)
                .isInstanceOf(ValidationException.class);
        assertThatThrownBy(replace(table, widened).validateFromSnapshot(start)::commit)
                .isInstanceOf(ValidationException.class);
    }

    private TableIdentifier typed() {
        return TableIdentifier.of(name.namespace(), "typed");
    }

    /** A new table with one file, as a stock client sees it. */
    private Table partitionedBy(String type, @Nullable Object first) {
        Schema schema = new Schema(optional(1, "Part", Types.fromPrimitiveString(type)));
        Table table = stock.createTable(
                typed(),
                schema,
                PartitionSpec.builderFor(schema).identity("Part").build());
        table.newAppend().appendFile(fileIn(table, first)).commit();
        return table;
    }

    private static ReplacePartitions replace(Table table, @Nullable Object value) {
        return table.newReplacePartitions()
                .addFile(fileIn(table, value))
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .validateNoConflictingData();
    }

    private static OverwriteFiles overwrite(Table table, @Nullable Object read) {
        Expression filter = read == null
                ? Expressions.isNull("part")
                : read.equals(Double.NaN) ? Expressions.isNaN("part") : Expressions.equal("part", read);
        return table.newOverwrite()
                .addFile(fileIn(table, read))
                .caseSensitive(false)
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .conflictDetectionFilter(filter)
                .validateNoConflictingData();
    }

    private static DataFile fileIn(Table table, @Nullable Object value) {
        PartitionData partition = new PartitionData(table.spec().partitionType());
        partition.set(0, value);
        return Lake.describe(table).withPartition(partition).build();
    }
}
