package io.waybill.client.compaction;

import io.waybill.client.compaction.Footer.Statistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.iceberg.util.Tasks;
import org.apache.iceberg.util.ThreadPools;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link Guard} and the {@link Audit} for one round of the Spark job. The driver reads footers, and the few columns for
 * which they cannot vouch.
 */
final class SparkGuard {
    private static final ExecutorService READERS = ThreadPools.newExitingWorkerPool("waybill-guard", 32);

    /** Of the files whose values the driver reads. A reader holds a row group of its columns. */
    private static final int BYTES_READ_AT_ONCE = 128 << 20;

    private final Semaphore reading = new Semaphore(BYTES_READ_AT_ONCE);
    private final Table table;
    private final @Nullable NameMapping mapping;
    private final boolean writesOrc;
    private final Audit audit;

    SparkGuard(Table table) {
        this.audit = new Audit(table.schema());
        this.table = table;
        this.mapping = Guard.mappingOf(table);
        this.writesOrc = Guard.writesOrc(table);
    }

    /** Why some of the files may not be rewritten, by their locations. */
    Map<String, String> faultsOf(List<FileScanTask> tasks) {
        Map<String, String> ofKeys = new ConcurrentHashMap<>();
        Map<String, DeleteFile> keys = new ConcurrentHashMap<>();
        tasks.stream()
                .flatMap(task -> task.deletes().stream())
                .filter(file -> file.content() == FileContent.EQUALITY_DELETES)
                .forEach(file -> keys.putIfAbsent(file.location(), file));
        forEach(keys.values(), file -> {
            try {
                checkKeys(file);
            } catch (LeftAlone e) {
                ofKeys.put(file.location(), Guard.blame(file, e));
            }
        });
        Map<String, String> faults = new ConcurrentHashMap<>();
        forEach(tasks, task -> {
            try {
                check(task, ofKeys);
            } catch (LeftAlone e) {
                faults.put(task.file().location(), String.valueOf(e.getMessage()));
            }
        });
        return faults;
    }

    /** @throws Audit.Failure unless these copies of files that have passed may be committed */
    void checkCopies(List<DataFile> replaced, List<DataFile> copies) {
        Map<DataFile, Footer> footers = new ConcurrentHashMap<>();
        try {
            forEach(
                    copies,
                    file -> footers.put(
                            file, Footer.of(file.format(), table.io().newInputFile(file))));
        } catch (RuntimeException e) {
            throw new Audit.Failure("The footer of a new file cannot be read: " + e);
        }
        audit.check(replaced, footers);
    }

    private static <T> void forEach(Iterable<T> files, Tasks.Task<T, IOException> check) {
        try {
            Tasks.foreach(files).executeWith(READERS).stopOnFailure().run(check, IOException.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void check(FileScanTask task, Map<String, String> faultsOfKeys) throws IOException {
        for (DeleteFile deletes : task.deletes()) {
            String fault = faultsOfKeys.get(deletes.location());
            if (fault != null) {
                throw new LeftAlone(fault);
            }
        }
        if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
            throw new LeftAlone("The table is encrypted");
        }
        requirePlain(task.file());
        task.deletes().forEach(SparkGuard::requirePlain);
        Set<Integer> constants = PartitionUtil.constantsMap(task).keySet();
        Map<Integer, Statistics> stated = new HashMap<>(
                check(task.file(), table.io().newInputFile(task.file()), table.schema(), constants, mapping));
        stated.keySet().removeAll(constants);
        audit.expect(task, stated);
    }

    private Map<Integer, Statistics> check(
            ContentFile<?> entry, InputFile file, Schema columns, Set<Integer> constants, @Nullable NameMapping names)
            throws IOException {
        Guard.Passed passed = Guard.check(entry, file, columns, constants, names, writesOrc);
        Times times = passed.times();
        int bytes = times.isEmpty() ? 0 : (int) Math.min(entry.fileSizeInBytes(), BYTES_READ_AT_ONCE);
        reading.acquireUninterruptibly(bytes);
        try {
            times.check(some -> open(entry.format(), file, some, names));
        } finally {
            reading.release(bytes);
        }
        return passed.statistics();
    }

    private static CloseableIterable<Record> open(
            FileFormat format, InputFile file, Schema columns, @Nullable NameMapping names) {
        ReadBuilder<Record, Object> reader = FormatModelRegistry.readBuilder(format, Record.class, file);
        return (names == null ? reader : reader.withNameMapping(names))
                .project(columns)
                .build();
    }

    /** Spark misses keys that are nested or fixed, and takes all bytes that are not UTF-8 for the same. */
    private void checkKeys(DeleteFile deletes) throws IOException {
        Schema key = new Schema(
                deletes.equalityFieldIds().stream().map(this::keyColumn).toList());
        if (!Guard.hasPlainKey(deletes, key)) {
            throw new LeftAlone(Guard.ODD_KEY);
        }
        requirePlain(deletes);
        InputFile file = table.io().newInputFile(deletes);
        var unused = check(deletes, file, key, Set.of(), null);
        if (key.columns().stream().noneMatch(column -> column.type().typeId() == Type.TypeID.STRING)) {
            return;
        }
        try (CloseableIterable<Record> rows = open(deletes.format(), file, key, null)) {
            for (Record row : rows) {
                for (int i = 0; i < row.size(); i++) {
                    if (row.get(i) instanceof String text && text.indexOf('\uFFFD') >= 0) {
                        throw new LeftAlone("It may have a key that is not UTF-8");
                    }
                }
            }
        }
    }

    /** The job's catalog has no keys, so it could neither read such a file's footer nor encrypt its copy. */
    private static void requirePlain(ContentFile<?> file) {
        if (file.keyMetadata() != null) {
            throw new LeftAlone(file.location() + " is encrypted");
        }
    }

    private NestedField keyColumn(int id) {
        return table.schemas().values().stream()
                .filter(schema -> schema.asStruct().field(id) != null)
                .max(Comparator.comparingInt(Schema::schemaId))
                .map(schema -> schema.findField(id))
                .filter(column -> column.type().typeId() != Type.TypeID.FIXED)
                .map(column -> NestedField.optional(id, "key_" + id, column.type()))
                .orElseThrow(() ->
                        new LeftAlone("Its key has a nested or fixed column, which only upkeep compares rightly"));
    }
}
