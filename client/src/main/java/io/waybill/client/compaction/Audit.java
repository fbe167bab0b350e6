package io.waybill.client.compaction;

import static java.util.Objects.requireNonNull;

import io.waybill.client.compaction.Footer.Column;
import io.waybill.client.compaction.Footer.Statistics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Holds the Spark job's new files against what the writers of the old ones have counted and bounded. The job sees no rows, so it
 * compares the footers on both sides of each commit.
 */
final class Audit {
    private static final int UNCOUNTED = -1;

    /** ORC's bounds on times are whole milliseconds, which {@link OrcFooter} widens. */
    private static final BigDecimal SLACK_OF_TIMES = new BigDecimal("0.002");

    private final Schema schema;
    private final List<NestedField> leaves;
    private final Map<String, Input> inputs = new HashMap<>();

    /** A round may have millions of files, so those of a partition share their bounds. */
    private final Map<String, Range[]> partitions = new HashMap<>();

    /** Iceberg's action deletes the new files of a commit that fails so. */
    static final class Failure extends RuntimeException implements CleanableFailure {
        private static final long serialVersionUID = 1;

        Failure(String message) {
            super(message);
        }
    }

    /** @param values by leaf, how many are not null */
    private record Input(int[] values, Range[] bounds, boolean hasDeletes) {}

    /** Covers the values of some files. It is open once one of them has values without bounds. */
    private static final class Range {
        private final List<BigDecimal> ends = new ArrayList<>(2);
        private boolean isOpen;

        void cover(Statistics file) {
            if (file.least() == null || file.greatest() == null) {
                isOpen |= !Long.valueOf(0).equals(file.values());
            } else if (ends.isEmpty()) {
                ends.addAll(List.of(file.least(), file.greatest()));
            } else {
                ends.set(0, ends.get(0).min(file.least()));
                ends.set(1, ends.get(1).max(file.greatest()));
            }
        }

        boolean admits(BigDecimal value, BigDecimal slack) {
            return isOpen
                    || (!ends.isEmpty()
                            && value.add(slack).compareTo(ends.get(0)) >= 0
                            && value.subtract(slack).compareTo(ends.get(1)) <= 0);
        }
    }

    Audit(Schema schema) {
        this.schema = schema;
        this.leaves = TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().isPrimitiveType())
                .toList();
    }

    /** @param stated by field id, for the columns whose values a reader takes from the file */
    synchronized void expect(FileScanTask task, Map<Integer, Statistics> stated) {
        Range[] bounds = partitions.computeIfAbsent(
                task.spec().partitionToPath(task.file().partition()),
                unused -> leaves.stream().map(leaf -> new Range()).toArray(Range[]::new));
        int[] values = new int[leaves.size()];
        for (int i = 0; i < values.length; i++) {
            Statistics column = stated.getOrDefault(leaves.get(i).fieldId(), Statistics.UNKNOWN);
            Long count = column.values();
            values[i] = count == null || count > Integer.MAX_VALUE ? UNCOUNTED : count.intValue();
            bounds[i].cover(column);
        }
        inputs.put(
                task.file().location(),
                new Input(values, bounds, !task.deletes().isEmpty()));
    }

    /** @throws Failure unless the copies have the rows of the files that they replace, or fewer where those have deletes */
    synchronized void check(List<DataFile> replaced, Map<DataFile, Footer> copies) {
        List<Input> old = replaced.stream()
                .map(file -> requireNonNull(inputs.get(file.location())))
                .toList();
        boolean mayLose = old.stream().anyMatch(Input::hasDeletes);
        long rows = replaced.stream().mapToLong(DataFile::recordCount).sum();
        long copiedRows =
                copies.keySet().stream().mapToLong(DataFile::recordCount).sum();
        if (!agree(copiedRows, rows, mayLose)) {
            throw failure("%d rows, though their manifests count %d".formatted(copiedRows, rows), replaced);
        }
        List<Map<Integer, Statistics>> written = copies.values().stream()
                .map(footer -> byId(footer.columns(), new HashMap<>()))
                .toList();
        List<Range[]> bounds = old.stream().map(Input::bounds).distinct().toList();
        for (int i = 0; i < leaves.size(); i++) {
            int leaf = i;
            NestedField field = leaves.get(leaf);
            String name = schema.findColumnName(field.fieldId());
            List<Statistics> copied = written.stream()
                    .map(file -> file.getOrDefault(field.fieldId(), Statistics.UNKNOWN))
                    .toList();
            if (old.stream().allMatch(file -> file.values[leaf] != UNCOUNTED)
                    && copied.stream().allMatch(file -> file.values() != null)) {
                long values = old.stream().mapToLong(file -> file.values[leaf]).sum();
                long copiedValues = copied.stream()
                        .mapToLong(file -> requireNonNull(file.values()))
                        .sum();
                if (!agree(copiedValues, values, mayLose)) {
                    throw failure(
                            "%d values of %s, though their writers have counted %d"
                                    .formatted(copiedValues, name, values),
                            replaced);
                }
            }
            BigDecimal slack = Footer.anyOf(Type.TypeID.TIMESTAMP, Type.TypeID.TIMESTAMP_NANO)
                            .test(field.type())
                    ? SLACK_OF_TIMES
                    : BigDecimal.ZERO;
            if (copied.stream()
                    .flatMap(file -> Stream.of(file.least(), file.greatest()))
                    .anyMatch(end -> end != null && bounds.stream().noneMatch(it -> it[leaf].admits(end, slack)))) {
                throw failure(
                        "a value of %s outside the bounds that their writers have stated".formatted(name), replaced);
            }
        }
    }

    private static boolean agree(long copied, long stated, boolean mayLose) {
        return mayLose ? copied <= stated : copied == stated;
    }

    private static Map<Integer, Statistics> byId(List<Column> columns, Map<Integer, Statistics> found) {
        for (Column column : columns) {
            if (column.id() != null) {
                found.put(column.id(), column.statistics());
            }
            var unused = byId(column.children(), found);
        }
        return found;
    }

    private static Failure failure(String what, List<DataFile> replaced) {
        return new Failure(
                "Spark's copy of %d files, such as %s, has %s. They stay as they are. 'waybill upkeep' checks them one by one"
                        .formatted(replaced.size(), replaced.get(0).location(), what));
    }
}
