package io.waybill.engines;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;

/** Appends real Parquet files to a table at a steady rate, and keeps a model of its rows. */
final class Orders implements AutoCloseable {
    static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            required(2, "part", Types.IntegerType.get()),
            required(3, "customer", Types.IntegerType.get()),
            required(4, "revision", Types.IntegerType.get()));
    static final PartitionSpec SPEC =
            PartitionSpec.builderFor(SCHEMA).identity("part").build();
    static final int PARTITIONS = 4;

    private static final Schema KEY = SCHEMA.select("id", "part");
    private static final int ROWS_PER_FILE = 5;

    /** The revision of each row, by its id. A row comes once its append is acknowledged. */
    final NavigableMap<Long, Integer> model = new ConcurrentSkipListMap<>();

    final List<Exception> failures = new CopyOnWriteArrayList<>();

    /** Of each append, in the order in which they were acknowledged. */
    private final List<Long> firstIds = Collections.synchronizedList(new ArrayList<>());

    private final Table table;
    private final int upsertPercent;
    private final BlockingQueue<Table> idleSinks;
    private final OutputFileFactory names;
    private final GenericFileWriterFactory writers;
    private final AtomicLong files = new AtomicLong();
    private final ExecutorService appenders = Executors.newCachedThreadPool();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();

    Orders(Table table) {
        this(table, 0, List.of());
    }

    /**
     * @param upsertPercent so many of its commits write an earlier file's rows again, with an equality delete, as Flink does
     * @param sinks objects of the table, each of which commits one of those at a time
     */
    Orders(Table table, int upsertPercent, List<Table> sinks) {
        this.idleSinks = new LinkedBlockingQueue<>(sinks);
        this.upsertPercent = upsertPercent;
        this.table = table;
        this.names = OutputFileFactory.builderFor(table, 0, 0).build();
        this.writers = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {1, 2})
                .equalityDeleteRowSchema(KEY)
                .build();
    }

    /** @param onCommit is told how many milliseconds each commit took, from when its file was written */
    void start(int perSecond, LongConsumer onCommit) {
        long period = Duration.ofSeconds(1).toNanos() / perSecond;
        var _ = clock.scheduleAtFixedRate(() -> appenders.execute(() -> append(onCommit)), 0, period, NANOSECONDS);
    }

    void append(LongConsumer onCommit) {
        Random random = ThreadLocalRandom.current();
        if (acknowledged() > 0 && random.nextInt(100) < upsertPercent) {
            upsert(firstIds.get(random.nextInt(acknowledged())), onCommit);
        } else {
            append(table.newAppend(), onCommit);
        }
    }

    /** Each gives the same revision, so their order does not matter. */
    private void upsert(long first, LongConsumer onCommit) {
        try {
            DataFile rows = write(first, 1);
            DeleteFile keys = writeKeys(first);
            commit(() -> throughASink(rows, keys), first, 1, onCommit);
        } catch (IOException | RuntimeException e) {
            failures.add(e);
        }
    }

    void append(AppendFiles update, LongConsumer onCommit) {
        long first = files.getAndIncrement() * ROWS_PER_FILE;
        try {
            commit(update.appendFile(write(first, 0))::commit, first, 0, onCommit);
            firstIds.add(first);
        } catch (IOException | RuntimeException e) {
            failures.add(e);
        }
    }

    private void throughASink(DataFile rows, DeleteFile keys) {
        Table sink = Uninterruptibles.takeUninterruptibly(idleSinks);
        try {
            sink.newRowDelta().addRows(rows).addDeletes(keys).commit();
        } finally {
            idleSinks.add(sink);
        }
    }

    private void commit(Runnable update, long first, int revision, LongConsumer onCommit) {
        long start = System.nanoTime();
        update.run();
        onCommit.accept(NANOSECONDS.toMillis(System.nanoTime() - start));
        for (long id = first; id < first + ROWS_PER_FILE; id++) {
            model.put(id, revision);
        }
    }

    /** How many appends have been acknowledged. */
    int acknowledged() {
        return firstIds.size();
    }

    /** Live rows of a partition among so many appends: one of the newest, one of the last thousand, and two of any age. */
    List<Long> draw(int partition, int appends, Random random) {
        return Stream.of(0, random.nextInt(1000), random.nextInt(appends), random.nextInt(appends))
                .flatMap(age -> IntStream.iterate(appends - 1 - age, i -> i >= 0, i -> i - 1)
                        .mapToObj(i -> firstIds.get(i) + random.nextInt(ROWS_PER_FILE))
                        .filter(id -> partitionOf(id) == partition && model.containsKey(id))
                        .findFirst()
                        .stream())
                .distinct()
                .toList();
    }

    /** As an engine prints {@code id, revision}. */
    List<String> rows() {
        List<String> rows = new ArrayList<>();
        model.forEach((id, revision) -> rows.add(id + "|" + revision));
        return rows;
    }

    /** Waits for the appends that are under way. */
    @Override
    public void close() {
        clock.close();
        appenders.close();
    }

    private static int partitionOf(long id) {
        return (int) (id / ROWS_PER_FILE % PARTITIONS);
    }

    private static Record partitionKey(long id) {
        return GenericRecord.create(SPEC.partitionType()).copy("part", partitionOf(id));
    }

    private DeleteFile writeKeys(long first) throws IOException {
        Record partition = partitionKey(first);
        var writer = writers.newEqualityDeleteWriter(names.newOutputFile(SPEC, partition), SPEC, partition);
        try (writer) {
            for (long id = first; id < first + ROWS_PER_FILE; id++) {
                writer.write(GenericRecord.create(KEY).copy("id", id, "part", partitionOf(id)));
            }
        }
        return writer.toDeleteFile();
    }

    private DataFile write(long first, int revision) throws IOException {
        Record partition = partitionKey(first);
        var writer = writers.newDataWriter(names.newOutputFile(SPEC, partition), SPEC, partition);
        try (writer) {
            for (long id = first; id < first + ROWS_PER_FILE; id++) {
                Record row = GenericRecord.create(SCHEMA).copy("id", id, "part", partitionOf(id), "revision", revision);
                row.setField("customer", new Random(id * 0x9E3779B97F4A7C15L).nextInt(1000));
                writer.write(row);
            }
        }
        return writer.toDataFile();
    }
}
