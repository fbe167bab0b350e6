package io.waybill.harness.bench.workload;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.waybill.harness.bench.workload.Workload.Range;
import io.waybill.harness.bench.workload.Workload.TableSet;
import io.waybill.tables.state.Profile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.DVFileWriter;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * A run's tables, numbered from 0 in the order of their sets, and the names of their files.
 *
 * <p>A file is named after the operation that wrote it, which lets the check tell from a table alone what landed. The
 * numbers below {@link #PARTITIONS} are the files that tables start with, one in each partition.
 */
public final class Layout {
    public static final int PARTITIONS = 32;
    public static final String PARTITION_COLUMN = "part";
    public static final long ROWS_PER_FILE = 100;
    private static final int TABLES_AT_ONCE = 256;
    private static final byte[] CONTENT = new byte[64];
    private static final PartitionSpec SPEC = spec(Columns.schema(1, false));

    /** Above the number of any operation. */
    private static final long NEXT_FILE = 1L << 53;

    private record Definition(int columns, int format, boolean nested, Map<String, String> properties) {}

    private record Shape(int set, Definition definition, int snapshots, Namespace namespace) {}

    private final List<String> setNames;
    private final List<Shape> shapes = new ArrayList<>();
    private final Map<Definition, TableMetadata> blanks = new ConcurrentHashMap<>();
    private final Map<List<String>, int[]> tablesOfSets = new ConcurrentHashMap<>();
    private final Multiset<Namespace> namespaces = LinkedHashMultiset.create();
    private final String root;

    /** @param propertiesOf gives those of a set's tables */
    public Layout(
            Workload workload, String namespace, String root, Function<TableSet, Map<String, String>> propertiesOf) {
        this.setNames = workload.sets().stream().map(TableSet::name).toList();

        this.root = root;
        RandomGenerator random = new SplittableRandom(workload.seed());
        Interner<Definition> definitions = Interners.newStrongInterner();
        Interner<Shape> alike = Interners.newStrongInterner();
        for (int index = 0; index < setNames.size(); index++) {
            TableSet set = workload.sets().get(index);
            List<Namespace> homes = namespaces(namespace, index, Math.min(set.namespaces(), set.count()));
            Map<String, String> properties = propertiesOf.apply(set);
            for (int n = 0; n < set.count(); n++) {
                Namespace home = homes.get(n % homes.size());
                namespaces.add(home);
                Definition definition =
                        new Definition(logUniform(set.columns(), random), set.format(), set.nested(), properties);
                shapes.add(alike.intern(
                        new Shape(index, definitions.intern(definition), logUniform(set.snapshots(), random), home)));
            }
        }
    }

    /** Several lie within the run's own, so that one grant covers them. */
    private static List<Namespace> namespaces(String run, int set, int count) {
        return count == 1
                ? List.of(Namespace.of(run))
                : IntStream.range(0, count)
                        .mapToObj(n -> Namespace.of(run, "s" + set + "_" + n))
                        .toList();
    }

    /** Each namespace, once for every table that starts in it. */
    public Multiset<Namespace> namespaces() {
        return Multisets.unmodifiableMultiset(namespaces);
    }

    public Namespace namespaceOf(int table) {
        return shapes.get(table).namespace();
    }

    /** The name of the table that a {@link Operation#CREATE} makes. */
    public static String createdBy(long operation) {
        return "c" + operation;
    }

    public int size() {
        return shapes.size();
    }

    /** The tables of these sets, in that order. Callers share the array. */
    int[] tablesOf(List<String> sets) {
        return tablesOfSets.computeIfAbsent(
                sets,
                _ -> sets.stream()
                        .mapToInt(setNames::indexOf)
                        .flatMap(set -> IntStream.range(0, size()).filter(table -> setOf(table) == set))
                        .toArray());
    }

    /** Whether a table's properties let the catalog put a stock client's commit on a newer snapshot than its base. */
    public boolean mayRebase(int table, Operation operation) {
        return !"false".equalsIgnoreCase(setting(table, "waybill.rebase.enabled"))
                && (isOn(table, "waybill.rebase.over-appends")
                        || switch (operation) {
                            case OVERWRITE -> false;
                            case DELETE -> "snapshot".equals(setting(table, TableProperties.DELETE_ISOLATION_LEVEL));
                            default -> true;
                        });
    }

    /** Whether they let the catalog expire snapshots by itself during a run. */
    public boolean mayExpire(int table) {
        return isOn(table, "waybill.expire.enabled")
                || (isOn(table, "waybill.managed") && setting(table, TableProperties.MAX_SNAPSHOT_AGE_MS) != null);
    }

    public boolean hasWindow(int table) {
        return setting(table, "waybill.history.window") != null;
    }

    private boolean isOn(int table, String property) {
        return Boolean.parseBoolean(setting(table, property));
    }

    private @Nullable String setting(int table, String property) {
        Map<String, String> own = shapes.get(table).definition().properties();
        return own.getOrDefault(
                property, Profile.isStreaming(own.get(Profile.PROPERTY)) ? Profile.IMPLIED.get(property) : null);
    }

    public int setOf(int table) {
        return shapes.get(table).set();
    }

    public int startingSnapshots(int table) {
        return shapes.get(table).snapshots();
    }

    /** Roughly the size of the table's metadata at the start. */
    public int startingBytes(int table) {
        return 800 * startingSnapshots(table)
                + 70 * shapes.get(table).definition().columns();
    }

    /** Does some work for every table of a part: many small ones at once, and as many big ones as fit in memory. */
    public void forEachTable(Part part, IntConsumer work) {
        int budget = (int) (Runtime.getRuntime().maxMemory() >> 20) / 2;
        Semaphore megabytes = new Semaphore(budget, true);
        int[] tables = IntStream.range(0, size()).filter(part::has).toArray();
        // Classes are initialised on this thread, where that pins no virtual one.
        Arrays.stream(tables).limit(1).forEach(work);
        // Each thread takes the next table as soon as it is free. In a window of tables, one slow node would hold up
        // all.
        AtomicInteger next = new AtomicInteger(1);
        IntStream.range(0, TABLES_AT_ONCE)
                .boxed()
                .gather(Gatherers.mapConcurrent(TABLES_AT_ONCE, thread -> {
                    for (int i = next.getAndIncrement(); i < tables.length; i = next.getAndIncrement()) {
                        int cost = Math.clamp((8L * startingBytes(tables[i])) >> 20, 1, budget);
                        megabytes.acquireUninterruptibly(cost);
                        try {
                            work.accept(tables[i]);
                        } catch (RuntimeException e) {
                            next.set(tables.length);
                            throw e;
                        } finally {
                            megabytes.release(cost);
                        }
                    }
                    return thread;
                }))
                .forEach(_ -> {});
    }

    public TableIdentifier name(int table) {
        return TableIdentifier.of(namespaceOf(table), "t" + table);
    }

    public static TableIdentifier name(String namespace, int table) {
        return TableIdentifier.of(namespace, "t" + table);
    }

    public String location(int table) {
        return root + "/t" + table;
    }

    public String metadataPath(int table, String fileName) {
        return location(table) + "/metadata/" + fileName;
    }

    /** Metadata with the table's starting schema, spec and properties, and nothing else of its own. */
    public TableMetadata blank(int table) {
        return blanks.computeIfAbsent(shapes.get(table).definition(), definition -> {
            Schema schema = Columns.schema(definition.columns(), definition.nested());
            Map<String, String> all = new HashMap<>(definition.properties());
            all.putIfAbsent(TableProperties.FORMAT_VERSION, Integer.toString(definition.format()));
            return TableMetadata.newTableMetadata(schema, spec(schema), SortOrder.unsorted(), root, all);
        });
    }

    /** Whether the table has row lineage and deletion vectors. */
    public boolean isFormatThree(int table) {
        return blank(table).formatVersion() >= 3;
    }

    /** All tables start with the same files, so that set-up need not write a million of them. */
    public String path(int table, long file) {
        return path(table, file, FileFormat.PARQUET);
    }

    private String path(int table, long file, FileFormat format) {
        return format.addExtension((file < PARTITIONS ? root + "/shared" : location(table)) + "/data/" + file);
    }

    /** The number of an operation's file, counted from 0: its data files, and then its delete file. */
    public static long file(long operation, int index) {
        return operation + index * NEXT_FILE;
    }

    public static long fileOf(String path) {
        return Long.parseLong(path, path.lastIndexOf('/') + 1, path.lastIndexOf('.'), 10);
    }

    public static String columnOf(long operation) {
        return "added_" + operation;
    }

    /** Writes a placeholder, since no catalog reads rows. */
    public void write(FileIO io, int table, long file) {
        Blobs.write(io, path(table, file), CONTENT);
    }

    public DataFile dataFile(int table, long file, int partition, long rows) {
        return dataFile(table, file, partition, rows, false);
    }

    public DataFile dataFile(int table, long file, int partition, long rows, boolean statistics) {
        return DataFiles.builder(SPEC)
                .withPath(path(table, file))
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition(partition))
                .withFileSizeInBytes(CONTENT.length)
                .withMetrics(
                        statistics
                                ? Columns.statistics(blank(table).schema(), file, partition, rows)
                                : new Metrics(rows))
                .build();
    }

    public DeleteFile positionDeletes(int table, long file, DataFile target) {
        return deletes(table, file, target.partition())
                .ofPositionDeletes()
                .withReferencedDataFile(target.location())
                .withRecordCount(1)
                .build();
    }

    public DeleteFile equalityDeletes(int table, long file, int partition, boolean statistics) {
        Schema schema = blank(table).schema();
        int key = Columns.key(schema);
        return deletes(table, file, partition(partition))
                .ofEqualityDeletes(key)
                .withMetrics(
                        statistics
                                ? Columns.statistics(new Schema(schema.findField(key)), file, partition, ROWS_PER_FILE)
                                : new Metrics(ROWS_PER_FILE))
                .build();
    }

    /** Writes a real deletion vector of a file's first rows. */
    public DeleteFile writeVector(FileIO io, int table, long file, DataFile target, long rows) {
        DVFileWriter writer =
                new BaseDVFileWriter(() -> io.newOutputFile(path(table, file, FileFormat.PUFFIN)), _ -> null);
        try (writer) {
            LongStream.range(0, rows).forEach(row -> writer.delete(target.location(), row, SPEC, target.partition()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.result().deleteFiles().getFirst();
    }

    private FileMetadata.Builder deletes(int table, long file, StructLike partition) {
        return FileMetadata.deleteFileBuilder(SPEC)
                .withPath(path(table, file))
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition)
                .withFileSizeInBytes(CONTENT.length);
    }

    private static StructLike partition(int partition) {
        PartitionData values = new PartitionData(SPEC.partitionType());
        values.set(0, partition);
        return values;
    }

    private static PartitionSpec spec(Schema schema) {
        return PartitionSpec.builderFor(schema).identity(PARTITION_COLUMN).build();
    }

    private static int logUniform(Range range, RandomGenerator random) {
        // A logarithm needs a start above 0.
        int shift = range.min() == 0 ? 1 : 0;
        double low = range.min() + shift;
        return (int) Math.round(low * Math.pow((range.max() + shift) / low, random.nextDouble())) - shift;
    }
}
