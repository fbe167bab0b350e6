package io.waybill.tables.manifest;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import com.google.common.io.Closeables;
import com.google.common.io.CountingInputStream;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.SameBytes;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.Content;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.memory.Spares;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * A manifest or a manifest list. A small one is held unpacked, and a large one is inflated as it is read. Avro's own
 * reader and writer parse or print the schema for each file, which costs several times more than a few records do.
 */
public final class AvroFile {
    /** A file of up to this length is held, since hashing it would cost more than its memory. */
    private static final int HELD_BYTES = 16 << 10;

    /** A field that only Iceberg's Java library puts in a header. */
    private static final String WRITTEN_IN_JAVA = "iceberg.schema";

    /** How much of a file is read before its size is known. */
    public static final int FETCHED_BYTES = 256 << 10;

    static final int MAX_UNPACKED_BYTES = 32 << 10;
    /** A column's statistic takes four bytes in a file, and about seventy in a map. */
    static final int HEAP_BYTES_PER_BYTE = 16;

    static final int HEAP_BYTES_PER_RECORD = 100;

    /** Avro does not say how long a block is once it is unpacked. The last byte shows that a file is too long. */
    private static final Spares<byte[]> UNPACKING = new Spares<>(() -> new byte[MAX_UNPACKED_BYTES + 1]);

    interface RecordReader<T> {
        T read(Layout record, BinaryDecoder in) throws IOException;
    }

    public interface RecordVisitor {
        /** Reads or skips one whole record. */
        void visit(Layout record, BinaryDecoder in) throws IOException;
    }

    private interface BlockDecoder {
        /** @param afterRecord says that what has been read so far is dropped */
        void decode(Layout record, long count, BinaryDecoder in, Runnable afterRecord) throws IOException;
    }

    private final String location;
    private final Supplier<InputStream> source;
    private final @Nullable Unpacked unpacked;
    /** Known at the latest when it has been read once. */
    private volatile long storedBytes;

    private volatile @Nullable WrittenSchema schema;

    /** The records of a small file, without the header, which is most of it. */
    private record Unpacked(WrittenSchema schema, boolean isJavas, List<Block> blocks, long bytes) {}

    private static final class ConsumerFailed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final RuntimeException failure;

        ConsumerFailed(RuntimeException failure) {
            this.failure = failure;
        }
    }

    record Block(long count, byte[] records) {}

    private AvroFile(String location, Supplier<InputStream> source, long storedBytes, @Nullable Unpacked unpacked) {
        this.location = location;
        this.source = source;
        this.storedBytes = storedBytes;
        this.unpacked = unpacked;
        this.schema = unpacked == null ? null : unpacked.schema;
    }

    public static AvroFile open(String location, byte[] file) {
        return new AvroFile(location, () -> new ByteArrayInputStream(file), file.length, unpackIfSmall(location, file));
    }

    /** A file that has just been written here. Its records need no unpacking if they were few enough to be one block. */
    static AvroFile written(String location, Content file, WrittenSchema schema, @Nullable Block only) {
        if (only == null) {
            return open(location, file.bytes());
        }
        Reservation.take(only.records.length + (long) HEAP_BYTES_PER_RECORD);
        return new AvroFile(
                location, file::open, file.length(), new Unpacked(schema, false, List.of(only), only.records.length));
    }

    /** Reads the start of a file, which is usually all of it. A larger one is read from storage in each pass. */
    public static AvroFile fetch(String location, Warehouse warehouse) {
        return startingWith(warehouse.readStart(location, FETCHED_BYTES), location, warehouse);
    }

    /** The same if its first {@link #FETCHED_BYTES} have been read. */
    public static AvroFile startingWith(byte[] start, String location, Warehouse warehouse) {
        if (start.length <= HELD_BYTES) {
            Reservation.take(start.length);
            return open(location, start);
        }
        boolean whole = start.length < FETCHED_BYTES;
        // A commit may hold thousands of files, so the collector is free to take these bytes back.
        SoftReference<byte[]> fetched = new SoftReference<>(whole ? start : null);
        SameBytes same = new SameBytes(location, whole ? start : null);
        Supplier<InputStream> source = () -> {
            byte[] file = fetched.get();
            return file == null ? same.watch(warehouse.open(location)) : new ByteArrayInputStream(file);
        };
        return new AvroFile(location, source, start.length, whole ? unpackIfSmall(location, start) : null);
    }

    /** The file as it is in storage, for copying. */
    public Content stored() {
        return new Content() {
            @Override
            public long length() {
                return storedBytes;
            }

            @Override
            public List<byte[]> chunks() {
                return List.of();
            }

            @Override
            public InputStream open() {
                return source.get();
            }
        };
    }

    /** The same records under another schema, which must encode them alike. The file must have been read. */
    AvroFile withSchema(String json) {
        byte[] text = json.getBytes(UTF_8);
        WrittenSchema other = WrittenSchema.of(text);
        try (CountingInputStream file = new CountingInputStream(source.get())) {
            Map<String, byte[]> fields = new AvroStream(file, _ -> true).header();
            fields.put(DataFileConstants.SCHEMA, text);
            byte[] header = Content.of(AvroWriter.header(fields)).bytes();
            long replaced = file.getCount() - DataFileConstants.SYNC_SIZE;
            AvroFile changed = new AvroFile(
                    location,
                    () -> new SequenceInputStream(new ByteArrayInputStream(header), openFrom(replaced)),
                    storedBytes - replaced + header.length,
                    unpacked == null ? null : new Unpacked(other, unpacked.isJavas, unpacked.blocks, unpacked.bytes));
            changed.schema = other;
            return changed;
        } catch (IOException | IllegalArgumentException e) {
            throw invalid(location, e);
        }
    }

    private InputStream openFrom(long offset) {
        InputStream file = source.get();
        try {
            ByteStreams.skipFully(file, offset);
            return file;
        } catch (IOException e) {
            Closeables.closeQuietly(file);
            throw invalid(location, e);
        }
    }

    /** A small file without its {@linkplain #stored stored form}, for a cache. */
    AvroFile recordsOnly() {
        return new AvroFile(location, gone(location), storedBytes, requireNonNull(unpacked));
    }

    /** It is static, since a source that held the original would keep its stored form alive. */
    private static Supplier<InputStream> gone(String location) {
        return () -> {
            throw new IllegalStateException("Only the records of " + location + " are kept");
        };
    }

    /** Reads records that are kept in full, and reserves the memory for them. */
    <T> List<T> read(RecordReader<T> reader) {
        return read(reader, HEAP_BYTES_PER_BYTE);
    }

    /** Reads records of which little is kept. The reader reserves for that. */
    <T> List<T> skim(RecordReader<T> reader) {
        return read(reader, 0);
    }

    /** Passes over records of which nothing is kept. */
    public void visit(RecordVisitor visitor) {
        forEach(
                (type, in) -> {
                    visitor.visit(type, in);
                    return type;
                },
                0,
                _ -> {});
    }

    String location() {
        return location;
    }

    /** Of a file that has been read. */
    WrittenSchema schema() {
        return requireNonNull(schema);
    }

    /** The bytes of its records, if it holds them. */
    long size() {
        return unpacked == null ? Integer.MAX_VALUE : unpacked.bytes;
    }

    public boolean isWrittenInJava() {
        return unpacked != null ? unpacked.isJavas : metadata().containsKey(WRITTEN_IN_JAVA);
    }

    /** The header's fields, other than the table's schema. */
    public Map<String, String> metadata() {
        return metadata(location, source.get());
    }

    static Map<String, String> metadata(String location, byte[] file) {
        return metadata(location, new ByteArrayInputStream(file));
    }

    /** The table's schema as a manifest states it, which {@link #metadata()} leaves out for its length. Empty if it has none. */
    public String tableSchema() {
        return header(location, source.get(), _ -> true).getOrDefault("schema", "");
    }

    private static Map<String, String> metadata(String location, InputStream file) {
        return header(location, file, name -> !name.equals("schema"));
    }

    private static Map<String, String> header(String location, InputStream file, Predicate<String> wanted) {
        try (file) {
            AvroStream in = new AvroStream(file, wanted);
            return Maps.transformValues(in.header(), value -> new String(value, UTF_8));
        } catch (StorageException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw invalid(location, e);
        }
    }

    private <T> List<T> read(RecordReader<T> reader, int heapBytesPerByte) {
        List<T> records = new ArrayList<>();
        forEach(reader, heapBytesPerByte, record -> {
            Reservation.take(HEAP_BYTES_PER_RECORD);
            records.add(record);
        });
        return records;
    }

    /** Hands on each record as it is read. What the consumer throws is not taken for a fault of the file. */
    <T> void forEach(RecordReader<T> reader, int heapBytesPerByte, Consumer<T> consumer) {
        pass(heapBytesPerByte, (type, count, in, afterRecord) -> {
            for (long i = 0; i < count; i++) {
                T record = reader.read(type, in);
                try {
                    consumer.accept(record);
                } catch (RuntimeException e) {
                    throw new ConsumerFailed(e);
                }
                afterRecord.run();
            }
            checkArgument(in.isEnd(), "a block holds more records than it claims");
        });
    }

    private void pass(int heapBytesPerByte, BlockDecoder decoder) {
        try {
            if (unpacked != null) {
                Reservation.take(heapBytesPerByte * unpacked.bytes);
                for (Block block : unpacked.blocks) {
                    decoder.decode(
                            unpacked.schema.layout(),
                            block.count,
                            DecoderFactory.get().binaryDecoder(block.records, null),
                            () -> {});
                }
                return;
            }
            try (CountingInputStream file = new CountingInputStream(source.get());
                    InflationMeter meter = new InflationMeter(location, heapBytesPerByte)) {
                AvroStream in = new AvroStream(file, DataFileConstants.SCHEMA::equals);
                WrittenSchema written = schemaOf(in);
                in.forEachBlock((count, records) -> {
                    decoder.decode(
                            written.layout(),
                            count,
                            DecoderFactory.get().binaryDecoder(meter.watch(records), null),
                            meter::nextRecord);
                    meter.nextRecord();
                    return true;
                });
                schema = written;
                storedBytes = file.getCount();
            }
        } catch (ConsumerFailed e) {
            throw e.failure;
        } catch (Refusal | StorageException e) {
            throw e;
        } catch (IOException | RuntimeException | StackOverflowError e) {
            // A schema can be recursive, and so a small file can nest deeper than any stack.
            throw invalid(location, e);
        }
    }

    private static @Nullable Unpacked unpackIfSmall(String location, byte[] file) {
        byte[] room = UNPACKING.take();
        try {
            AvroStream in = new AvroStream(new ByteArrayInputStream(file), DataFileConstants.SCHEMA::equals);
            List<Block> blocks = new ArrayList<>(1);
            WrittenSchema schema = schemaOf(in);
            AtomicInteger bytes = new AtomicInteger();
            boolean small = in.forEachBlock((count, records) -> {
                int length = records.readNBytes(room, 0, room.length - bytes.get());
                blocks.add(new Block(count, Arrays.copyOf(room, length)));
                return bytes.addAndGet(length) <= MAX_UNPACKED_BYTES;
            });
            Reservation.take(small ? bytes.get() + (long) HEAP_BYTES_PER_RECORD * blocks.size() : 0);
            return small ? new Unpacked(schema, in.hasField(WRITTEN_IN_JAVA), blocks, bytes.get()) : null;
        } catch (IOException | RuntimeException e) {
            throw invalid(location, e);
        } finally {
            var _ = UNPACKING.giveBack(room);
        }
    }

    private static WrittenSchema schemaOf(AvroStream in) {
        return WrittenSchema.of(requireNonNull(in.header().get(DataFileConstants.SCHEMA)));
    }

    private static Refusal invalid(String location, Throwable cause) {
        return Refusal.badRequest("File " + location + " is not a valid Iceberg Avro file: " + cause);
    }
}
