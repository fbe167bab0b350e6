package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.waybill.tables.Refusal;
import io.waybill.tables.memory.Reservation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.avro.io.BinaryDecoder;
import org.apache.iceberg.FileContent;
import org.jspecify.annotations.Nullable;

/** As much of a manifest's entry as a commit's checks need, with what is written down kept apart from what is inherited. */
public final class FileEntry {
    static final int EXISTING = 0;
    static final int ADDED = 1;
    static final int DELETED = 2;

    /** With the sets that it is put in, and the note that a commit writes of it. */
    private static final int HEAP_BYTES = 500;

    private int status;
    private long snapshotId;
    private @Nullable Long dataSequenceNumber;
    private @Nullable Long fileSequenceNumber;
    private String path = "";
    private long contentOffset;
    private boolean isVector;
    private @Nullable String referencedFile;
    private boolean hasRowId;
    private long firstRowId = -1;
    private long recordCount;
    private long sizeInBytes;
    private long contentSizeInBytes;
    private int content;
    private boolean holdsRows;
    private int sortOrderId;
    private int partitionHash;
    private boolean inListedRanges = true;
    private boolean hasFixedValue;
    private boolean ambiguous;
    private boolean encrypted;
    private final Manifest manifest;
    private final boolean fixedHasLength;

    private FileEntry(Manifest manifest, boolean fixedHasLength) {
        this.fixedHasLength = fixedHasLength;
        this.snapshotId = manifest.snapshotId();
        this.manifest = manifest;
    }

    /** Iceberg's Java library writes a length before a partition value of type fixed, where Avro and other writers have none. */
    public static List<FileEntry> readAll(Manifest manifest, AvroFile file) {
        List<FileEntry> javas;
        try {
            javas = readAll(manifest, file, true);
        } catch (Refusal _) {
            return readAll(manifest, file, false);
        }
        boolean hasFixedValue = false;
        for (FileEntry entry : javas) {
            hasFixedValue |= entry.hasFixedValue;
        }
        if (!hasFixedValue) {
            return javas;
        }
        List<FileEntry> plain = Refusal.orNone(() -> readAll(manifest, file, false));
        return plain.isEmpty() ? javas : choose(manifest, file, javas, plain);
    }

    /** What a function makes of each entry, unless that is null. The entries are not kept, so any number fit in memory. */
    static <T> List<T> select(Manifest manifest, AvroFile file, Function<FileEntry, @Nullable T> selector) {
        Function<Boolean, List<T>> selection = fixedHasLength -> {
            List<T> selected = new ArrayList<>();
            file.forEach((record, in) -> read(manifest, fixedHasLength, record, in), 0, entry -> {
                T value = selector.apply(entry);
                if (value != null) {
                    selected.add(value);
                }
            });
            return selected;
        };
        try {
            return selection.apply(true);
        } catch (Refusal _) {
            return selection.apply(false);
        }
    }

    /** Shows a visitor the entries that {@link #select} would, in fixed memory. A first pass finds how they are read. */
    public static void forEach(Manifest manifest, AvroFile file, Consumer<FileEntry> visitor) {
        try {
            file.forEach((record, in) -> read(manifest, true, record, in), 0, _ -> {});
        } catch (Refusal _) {
            file.forEach((record, in) -> read(manifest, false, record, in), 0, visitor);
            return;
        }
        file.forEach((record, in) -> read(manifest, true, record, in), 0, visitor);
    }

    /**
     * A value that starts with its own length's byte reads both ways, since a neighbour takes up the difference. The list's
     * row counts, which the writer had in memory, usually tell which is meant.
     */
    private static List<FileEntry> choose(
            Manifest manifest, AvroFile file, List<FileEntry> javas, List<FileEntry> plain) {
        if (!Lists.transform(javas, it -> List.of(it.path, it.status))
                .equals(Lists.transform(plain, it -> List.of(it.path, it.status)))) {
            throw Refusal.badRequest("Readers would find different files in " + manifest.path());
        }
        if (manifest.countsRowsOf(javas) != manifest.countsRowsOf(plain)) {
            return manifest.countsRowsOf(javas) ? javas : plain;
        }
        List<FileEntry> likelier = file.isWrittenInJava() ? javas : plain;
        likelier.forEach(entry -> entry.ambiguous = true);
        return likelier;
    }

    private static List<FileEntry> readAll(Manifest manifest, AvroFile file, boolean fixedHasLength) {
        List<FileEntry> entries = file.skim((record, in) -> {
            FileEntry entry = read(manifest, fixedHasLength, record, in);
            Reservation.take(HEAP_BYTES + 2L * entry.path.length());
            return entry;
        });
        Long first = manifest.firstRowId();
        if (first != null) {
            long next = first;
            for (FileEntry entry : entries) {
                if (entry.isLive() && !entry.hasRowId) {
                    entry.firstRowId = next;
                    next += entry.recordCount;
                }
            }
        }
        return entries;
    }

    /** Visits the paths of a manifest of any size in fixed memory, once it is known that they can be read in one way only. */
    public static void forEachPath(Manifest manifest, AvroFile file, Consumer<String> visitor) {
        forEachWithClearPath(manifest, file, entry -> visitor.accept(entry.path));
    }

    /** The same for its live files. It then refuses a manifest that is cut short. */
    public static void forEachLivePath(Manifest manifest, AvroFile file, Consumer<String> visitor) {
        forEachWithClearPath(manifest, file, entry -> {
            if (entry.isLive()) {
                visitor.accept(entry.path);
            }
        });
        Manifests.requireWhole(manifest, file);
    }

    /** The same with each entry, of which only the path and the status are sure. */
    public static void forEachWithClearPath(Manifest manifest, AvroFile file, Consumer<FileEntry> visitor) {
        Map<HashCode, Boolean> readings = new HashMap<>();
        AtomicBoolean hasFixedValue = new AtomicBoolean();
        for (boolean fixedHasLength : List.of(true, false)) {
            Hasher paths = Hashing.murmur3_128().newHasher();
            try {
                file.forEach((record, in) -> read(manifest, fixedHasLength, record, in), 0, entry -> {
                    paths.putInt(entry.status).putUnencodedChars(entry.path).putChar('\n');
                    hasFixedValue.compareAndSet(false, entry.hasFixedValue);
                });
                readings.put(paths.hash(), fixedHasLength);
            } catch (Refusal _) {
                continue;
            }
            if (!hasFixedValue.get()) {
                break;
            }
        }
        if (readings.size() != 1) {
            throw Refusal.badRequest("Cannot tell which files " + manifest.path() + " names");
        }
        boolean fixedHasLength = readings.containsValue(true);
        file.forEach((record, in) -> read(manifest, fixedHasLength, record, in), 0, visitor);
    }

    private static FileEntry read(Manifest manifest, boolean fixedHasLength, Layout record, BinaryDecoder in)
            throws IOException {
        FileEntry entry = new FileEntry(manifest, fixedHasLength);
        for (int i = 0; i < record.fields(); i++) {
            Layout type = record.field(i).resolve(in);
            if (!type.isNull()) {
                entry.readField(record.id(i), type, in);
            }
        }
        checkArgument(!entry.path.isEmpty(), "an entry has no file_path");
        // Readers ignore an offset on anything but a Puffin file.
        entry.isVector &= !entry.holdsRows;
        return entry;
    }

    public String path() {
        return path;
    }

    /** Tells files apart. Deletion vectors can share a path. */
    public String identity() {
        return isVector && contentOffset != 0 ? path + "#" + contentOffset : path;
    }

    /** The list's entry for the manifest that it was read from. */
    public Manifest manifest() {
        return manifest;
    }

    public boolean isData() {
        return manifest.isData();
    }

    public static boolean areData(List<FileEntry> files) {
        for (FileEntry file : files) {
            if (!file.isData()) {
                return false;
            }
        }
        return true;
    }

    /** The data file whose rows it deletes, if it is a deletion vector. */
    public @Nullable String vectorTarget() {
        return isVector ? referencedFile : null;
    }

    /** The only data file whose rows it deletes, if it says so. */
    public @Nullable String referencedFile() {
        return referencedFile;
    }

    public boolean isVector() {
        return isVector;
    }

    public boolean deletesByEquality() {
        return content == FileContent.EQUALITY_DELETES.id();
    }

    /** Equal for files of one spec and partition, and seldom otherwise. */
    public int partitionHash() {
        return partitionHash;
    }

    public long recordCount() {
        return recordCount;
    }

    /** Null if it need not be the size in storage, as under encryption, or cannot be corrected. */
    public @Nullable Long statedSize() {
        return encrypted || ambiguous ? null : sizeInBytes;
    }

    /** As a summary counts it. */
    public long contentSizeInBytes() {
        return isVector ? contentSizeInBytes : sizeInBytes;
    }

    int status() {
        return status;
    }

    boolean isInListedRanges() {
        return inListedRanges;
    }

    /** Whether its manifest reads in two ways, with other partitions and row counts, and nothing shows which is meant. */
    public boolean isAmbiguous() {
        return ambiguous;
    }

    public long snapshotId() {
        return snapshotId;
    }

    public boolean isLive() {
        return status != DELETED;
    }

    public boolean wasAddedBy(long snapshot) {
        return status == ADDED && snapshotId == snapshot;
    }

    public boolean wasDeletedBy(long snapshot) {
        return status == DELETED && snapshotId == snapshot;
    }

    /** Null if the file takes its snapshot's. */
    public @Nullable Long dataSequenceNumber() {
        return dataSequenceNumber;
    }

    /** The number that decides which deletes reach the file, be it written down or inherited. */
    public long effectiveSequenceNumber() {
        return dataSequenceNumber != null ? dataSequenceNumber : manifest.sequenceNumber();
    }

    /** Written down or inherited. Null if it is unknown. */
    public @Nullable Long fileSequenceNumber() {
        boolean inherits = status == ADDED || manifest.sequenceNumber() == 0;
        return fileSequenceNumber == null && inherits ? Long.valueOf(manifest.sequenceNumber()) : fileSequenceNumber;
    }

    /** Whether the entry spells out its own snapshot's sequence number, which ties its manifest to one attempt. */
    public boolean isTiedTo(long sequenceNumber) {
        return fileSequenceNumber != null || (dataSequenceNumber != null && dataSequenceNumber >= sequenceNumber);
    }

    public boolean hasRowId() {
        return hasRowId;
    }

    /** The id of its first row, be it written down or inherited. Negative if it has none. */
    public long effectiveFirstRowId() {
        return firstRowId;
    }

    /** Zero if the file is unsorted, or does not say. */
    public int sortOrderId() {
        return sortOrderId;
    }

    /** Whether readers know its status, its format and its sequence number, and find it in the right kind of manifest. */
    public boolean isWellFormed() {
        return status >= EXISTING
                && status <= DELETED
                && (status != EXISTING || dataSequenceNumber != null || manifest.sequenceNumber() == 0)
                && (isData()
                        ? content == FileContent.DATA.id()
                        : content == FileContent.POSITION_DELETES.id() || content == FileContent.EQUALITY_DELETES.id())
                && (holdsRows || (isVector && content == FileContent.POSITION_DELETES.id()));
    }

    public static boolean isRowFormat(String format) {
        return format.equalsIgnoreCase("PARQUET") || format.equalsIgnoreCase("AVRO") || format.equalsIgnoreCase("ORC");
    }

    /** Whether its manifest writes fixed values as Iceberg's Java library does, or has none. */
    public boolean fixedHasLength() {
        return fixedHasLength;
    }

    private void readField(int id, Layout type, BinaryDecoder in) throws IOException {
        switch (id) {
            case FieldIds.STATUS -> status = in.readInt();
            case FieldIds.SNAPSHOT_ID -> snapshotId = in.readLong();
            case FieldIds.DATA_SEQUENCE_NUMBER -> dataSequenceNumber = in.readLong();
            case FieldIds.FILE_SEQUENCE_NUMBER -> fileSequenceNumber = in.readLong();
            case FieldIds.DATA_FILE -> {
                for (int i = 0; i < type.fields(); i++) {
                    Layout inner = type.field(i).resolve(in);
                    if (!inner.isNull()) {
                        readFileField(type.id(i), inner, in);
                    }
                }
            }
            default -> type.skip(in);
        }
    }

    private void readFileField(int id, Layout type, BinaryDecoder in) throws IOException {
        switch (id) {
            case FieldIds.PARTITION -> {
                PartitionRanges ranges = new PartitionRanges(manifest.partitions(), fixedHasLength);
                ranges.read(type, in);
                inListedRanges = ranges.cover();
                partitionHash = 65_599 * manifest.partitionSpecId() + ranges.hash();
                hasFixedValue = ranges.sawFixed();
            }
            case FieldIds.KEY_METADATA -> {
                encrypted = true;
                type.skip(in);
            }
            case FieldIds.FILE_SIZE -> sizeInBytes = in.readLong();
            case FieldIds.CONTENT_SIZE -> contentSizeInBytes = in.readLong();
            case FieldIds.CONTENT -> content = in.readInt();
            case FieldIds.FILE_FORMAT -> holdsRows = isRowFormat(type.readText(in));
            case FieldIds.SORT_ORDER_ID -> sortOrderId = in.readInt();
            case FieldIds.FILE_PATH -> path = in.readString();
            case FieldIds.REFERENCED_FILE -> referencedFile = in.readString();
            case FieldIds.CONTENT_OFFSET -> {
                contentOffset = in.readLong();
                isVector = true;
            }
            case FieldIds.RECORD_COUNT -> recordCount = in.readLong();
            case FieldIds.FIRST_ROW_ID -> {
                firstRowId = in.readLong();
                hasRowId = firstRowId >= 0;
            }
            default -> type.skip(in);
        }
    }
}
