package io.waybill.upkeep;

import static java.util.Objects.requireNonNull;

import io.waybill.client.compaction.ReadAhead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DeleteFileSet;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Copies the live rows of a group of one snapshot's files into one file, in the table's present schema and format. The rows
 * keep their partition spec, since a sink's equality deletes reach no other. The file is read back before it is uploaded.
 * Many threads may call it at once.
 */
final class Rewriter {
    /** Makes a reader return a file's own columns of row lineage. No row inherits these. */
    private static final Map<Integer, Long> NO_INHERITANCE = Map.of(
            MetadataColumns.ROW_ID.fieldId(),
            Long.MIN_VALUE,
            MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId(),
            Long.MIN_VALUE);

    private static final long BYTES_PER_KEY = 160;
    private static final String TOO_LARGE =
            ", for which upkeep has no room. Give it a larger heap or fewer threads, or run the Spark job";

    private final Table table;
    private final Schema schema;
    private final @Nullable NameMapping mapping;
    private final OutputFileFactory names;
    private final long memory;

    /** @param memory the bytes that a group may take for the keys of its equality deletes, and again for a row group */
    Rewriter(Table table, Snapshot snapshot, long memory) {
        if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
            throw new LeftAlone("The table is encrypted");
        }
        this.table = table;
        // Rows have no ids until the first commit after an upgrade to format 3.
        this.schema =
                snapshot.firstRowId() == null ? table.schema() : MetadataColumns.schemaWithRowLineage(table.schema());
        String mapped = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        this.mapping = mapped == null ? null : NameMappingParser.fromJson(mapped);
        this.names = OutputFileFactory.builderFor(table, 0, 0).build();
        this.memory = memory;
    }

    /** Nothing can be written in a spec whose column has been dropped. */
    static boolean canWrite(Table table, PartitionSpec spec) {
        return spec.fields().stream().allMatch(field -> table.schema().findField(field.sourceId()) != null);
    }

    /** @param onFile is run after each file of the group */
    Rewritten rewrite(List<FileScanTask> group, Runnable onFile) throws IOException {
        DeleteFileSet byEquality = DeleteFileSet.create();
        group.forEach(
                task -> task.deletes().stream().filter(Deletes::isByEquality).forEach(byEquality::add));
        requireRoom(group, byEquality);
        Function<ContentFile<?>, InputFile> files = fetchInOrder(byEquality, group);
        Schema read = withKeyColumns(byEquality);
        Deletes deletes = new Deletes(files::apply);
        for (DeleteFile file : byEquality) {
            deletes.addKeys(file, read);
        }

        DataFile first = group.getFirst().file();
        PartitionSpec spec = requireNonNull(table.specs().get(first.specId()));
        var destination = spec.isUnpartitioned() ? names.newOutputFile() : names.newOutputFile(spec, first.partition());
        try (Spool spool = new Spool(destination.encryptingOutputFile())) {
            DataWriter<Record> writer = new GenericFileWriterFactory.Builder(table)
                    .dataSchema(schema)
                    .build()
                    .newDataWriter(EncryptedFiles.plainAsEncryptedOutput(spool), spec, first.partition());
            Copy copy = new Copy(writer, deletes, read);
            List<Rewritten.Input> inputs = new ArrayList<>();
            try (writer) {
                for (FileScanTask task : group) {
                    inputs.add(copy.add(task, files.apply(task.file())));
                    onFile.run();
                }
            }
            if (copy.written.rows() == 0) {
                return new Rewritten(inputs, null);
            }
            DataFile output = writer.toDataFile();
            if (!digest(open(output.format(), spool, schema, NO_INHERITANCE)).matches(copy.written)) {
                throw new LeftAlone("Rows such as those of %s would read otherwise from a new %s file"
                        .formatted(first.location(), output.format()));
            }
            spool.upload();
            return new Rewritten(inputs, output);
        }
    }

    private void requireRoom(List<FileScanTask> group, DeleteFileSet byEquality) {
        long keys = byEquality.stream().mapToLong(DeleteFile::recordCount).sum();
        if (keys > memory / BYTES_PER_KEY) {
            throw new LeftAlone("A partition has %,d equality deletes%s".formatted(keys, TOO_LARGE));
        }
        for (FileScanTask task : group) {
            if (largestRowGroup(task.file()) > memory) {
                throw new LeftAlone(
                        task.file().location(),
                        "may have a row group of %,d bytes%s".formatted(largestRowGroup(task.file()), TOO_LARGE));
            }
        }
    }

    /** Avro's blocks are small, and no manifest lists them. */
    private static long largestRowGroup(DataFile file) {
        long largest = 0;
        long start = 0;
        for (long next : Objects.requireNonNullElse(file.splitOffsets(), List.<Long>of())) {
            largest = Math.max(largest, next - start);
            start = next;
        }
        return file.format() == FileFormat.AVRO ? 0 : Math.max(largest, file.fileSizeInBytes() - start);
    }

    /** The rows on their way into one file. */
    private final class Copy {
        final Digest written = new Digest(schema.asStruct(), this::note);

        private final DataWriter<Record> writer;
        private final Deletes deletes;
        private final Schema read;
        private boolean mayHaveLostBytes;

        Copy(DataWriter<Record> writer, Deletes deletes, Schema read) {
            this.writer = writer;
            this.deletes = deletes;
            this.read = read;
        }

        Rewritten.Input add(FileScanTask task, InputFile file) throws IOException {
            var input = new Rewritten.Input(
                    task, written.rows(), deletes.positionsIn(task, task.deletes()), new Roaring64NavigableMap());
            Predicate<Record> isDeletedByKey = deletes.byKeyIn(task, read);
            long position = 0;
            mayHaveLostBytes = false;
            try (CloseableIterable<Record> rows =
                    open(task.file().format(), file, read, PartitionUtil.constantsMap(task, Rewriter::generic))) {
                for (Record row : rows) {
                    if (input.byPosition().contains(position) || isDeletedByKey.test(row)) {
                        input.dropped().addLong(position);
                    } else {
                        written.add(row);
                        writer.write(row);
                    }
                    position++;
                }
            }
            if (position != task.file().recordCount()) {
                throw new LeftAlone(
                        file.location(),
                        "has %d rows, though its manifest says %d"
                                .formatted(position, task.file().recordCount()));
            }
            if (mayHaveLostBytes && !Texts.areWellFormed(task.file().format(), file, schema, mapping)) {
                throw new LeftAlone(file.location(), "may have a string that is not UTF-8, which a copy would change");
            }
            return input;
        }

        /** Iceberg's readers put this character in place of bytes that are not UTF-8. */
        private void note(Object text) {
            mayHaveLostBytes |= ((String) text).indexOf('\uFFFD') >= 0;
        }
    }

    private Function<ContentFile<?>, InputFile> fetchInOrder(DeleteFileSet byEquality, List<FileScanTask> group) {
        List<ContentFile<?>> inOrder = new ArrayList<>(byEquality);
        for (FileScanTask task : group) {
            task.deletes().stream().filter(it -> !Deletes.isByEquality(it)).forEach(inOrder::add);
            inOrder.add(task.file());
        }
        FileIO storage = new ReadAhead(table.io());
        Map<String, InputFile> files = new HashMap<>();
        for (ContentFile<?> file : inOrder) {
            files.computeIfAbsent(file.location(), path -> storage.newInputFile(path, file.fileSizeInBytes()));
        }
        return file -> requireNonNull(files.get(file.location()));
    }

    /** A dropped column still decides which rows an equality delete reaches. It comes last, where the writer ignores it. */
    private Schema withKeyColumns(DeleteFileSet byEquality) {
        var columns = new ArrayList<>(schema.columns());
        byEquality.stream()
                .flatMap(file -> file.equalityFieldIds().stream())
                .distinct()
                .filter(id -> schema.findField(id) == null)
                .forEach(id -> columns.add(table.schemas().values().stream()
                        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
                        .map(former -> former.asStruct().field(id))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .map(former -> Types.NestedField.from(former)
                                .withName("_dropped_" + id)
                                .asOptional()
                                .build())
                        .orElseThrow(() -> new LeftAlone("An equality delete needs the dropped field " + id))));
        return new Schema(columns);
    }

    private CloseableIterable<Record> open(
            FileFormat format, InputFile file, Schema columns, Map<Integer, ?> constants) {
        ReadBuilder<Record, Object> reader = FormatModelRegistry.readBuilder(format, Record.class, file);
        return (mapping == null ? reader : reader.withNameMapping(mapping))
                .project(columns)
                .idToConstant(constants)
                .build();
    }

    private Digest digest(CloseableIterable<Record> rows) throws IOException {
        Digest digest = new Digest(schema.asStruct(), _ -> {});
        try (rows) {
            rows.forEach(digest::add);
        }
        return digest;
    }

    /** A partition's value, as a reader would return it. */
    private static @Nullable Object generic(Type type, @Nullable Object value) {
        return value instanceof CharSequence text ? text.toString() : GenericDataUtil.internalToGeneric(type, value);
    }
}
