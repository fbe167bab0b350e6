package io.waybill.harness.bench.workload;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The columns of the generator's tables, and the statistics that a writer would record of them. */
final class Columns {
    private static final int PARTITION = 1;
    private static final int FIRST_LONG = 4;
    private static final long SPAN = 1_000_000;
    private static final List<Type> PRIMITIVES = List.of(
            Types.LongType.get(), Types.StringType.get(), Types.DoubleType.get(), Types.TimestampType.withZone());

    private Columns() {}

    /** The ids of nested fields are only distinct. A new table gives them their own. */
    static Schema schema(int columns, boolean nested) {
        return new Schema(IntStream.rangeClosed(1, columns)
                .mapToObj(id -> id == PARTITION
                        ? NestedField.required(id, Layout.PARTITION_COLUMN, Types.IntegerType.get())
                        : NestedField.optional(
                                id,
                                "column_" + id,
                                nested && id % 3 == 0 ? nestedType(id / 3, columns + 2 * id) : primitive(id)))
                .toList());
    }

    /** The column by which upserts delete. */
    static int key(Schema schema) {
        return schema.columns().size() >= FIRST_LONG ? FIRST_LONG : PARTITION;
    }

    /** Counts and bounds of as many fields as Iceberg measures by default. The ranges of any two files overlap. */
    static Metrics statistics(Schema schema, long file, int partition, long rows) {
        RandomGenerator random = new SplittableRandom(file);
        Map<Integer, Long> sizes = new HashMap<>();
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, Long> nans = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        TypeUtil.getProjectedIds(schema).stream()
                .filter(id -> schema.findType(id).isPrimitiveType())
                .sorted()
                .limit(TableProperties.METRICS_MAX_INFERRED_COLUMN_DEFAULTS_DEFAULT)
                .forEach(id -> {
                    Type type = schema.findType(id);
                    sizes.put(id, random.nextLong(rows, 8 * rows));
                    values.put(id, rows);
                    nulls.put(id, 0L);
                    if (type.typeId() == Type.TypeID.DOUBLE) {
                        nans.put(id, 0L);
                    }
                    // What lies in a list or a map has no accessor, and no bounds.
                    if (schema.accessorForField(id) != null) {
                        lower.put(id, bound(type, id == PARTITION ? partition : random.nextLong(SPAN)));
                        upper.put(id, bound(type, id == PARTITION ? partition : SPAN + random.nextLong(SPAN)));
                    }
                });
        return new Metrics(rows, sizes, values, nulls, nans, lower, upper);
    }

    private static ByteBuffer bound(Type type, long number) {
        Object value = switch (type.typeId()) {
            case INTEGER -> (int) number;
            case DOUBLE -> (double) number;
            case STRING -> "value-" + (1000 * SPAN + number);
            default -> number;
        };
        return Conversions.toByteBuffer(type, value);
    }

    private static Type primitive(int turn) {
        return PRIMITIVES.get(turn % PRIMITIVES.size());
    }

    /** Uses four ids, from the first on. */
    private static Type nestedType(int turn, int first) {
        Type struct = Types.StructType.of(
                NestedField.optional(first, "a", primitive(turn)),
                NestedField.optional(first + 1, "b", primitive(turn + 1)));
        return switch (turn % 3) {
            case 1 -> struct;
            case 2 -> Types.ListType.ofOptional(first + 2, struct);
            default -> Types.MapType.ofOptional(first + 2, first + 3, Types.StringType.get(), struct);
        };
    }
}
