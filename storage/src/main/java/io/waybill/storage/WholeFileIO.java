package io.waybill.storage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A FileIO for metadata, which is mostly small and wanted whole: opening a stream is one read, with more only for a large
 * file, and closing one is one atomic, durable write. Only a file that is certainly absent gives {@link NotFoundException}; when storage fails, the
 * exception is {@link UncheckedIOException}.
 */
public abstract class WholeFileIO implements DelegateFileIO {
    private static final long serialVersionUID = 1;
    protected static final int MAX_FILE_BYTES = 256 << 20;
    /** What is read before the caller has asked for anything, and so before it could make room. */
    private static final int FIRST_PART_BYTES = 256 << 10;

    private static final int PART_BYTES = 2 << 20;
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int DELETES_AT_ONCE = 32;

    private final LongAdder bytesWritten = new LongAdder();
    private Map<String, String> properties = Map.of();
    private transient volatile @Nullable Consumer<Verb> watcher;

    public enum Verb {
        GET,
        HEAD,
        PUT,
        DELETE
    }

    /** Some of a file's bytes, and the length of all of it. */
    public record Part(byte[] bytes, long fileLength) {}

    /** Reads up to a number of bytes from an offset. Null if there is no such file. */
    protected abstract @Nullable Part read(String location, long from, int length) throws IOException;

    /** Empty if there is no such file. */
    protected abstract OptionalLong sizeOf(String location) throws IOException;

    protected abstract void write(String location, List<byte[]> blocks) throws IOException;

    /** Succeeds if there is no such file. */
    protected abstract void delete(String location) throws IOException;

    private static void checkSize(String location, long bytes) {
        if (bytes > MAX_FILE_BYTES) {
            throw new IllegalArgumentException(
                    "%s is over the limit of %d MiB".formatted(location, MAX_FILE_BYTES >> 20));
        }
    }

    /** Of all the files that it has stored. */
    public long bytesWritten() {
        return bytesWritten.sum();
    }

    /** How long the request that has waited longest for storage to take it has waited by now. Cheap, and zero when calm. */
    public Duration backlog() {
        return Duration.ZERO;
    }

    /** Tells of each request for a single file, on the thread that makes it. */
    public void watchRequests(Consumer<Verb> watcher) {
        this.watcher = watcher;
    }

    protected void countWritten(long bytes) {
        bytesWritten.add(bytes);
    }

    protected void count(Verb verb) {
        Consumer<Verb> current = watcher;
        if (current != null) {
            current.accept(verb);
        }
    }

    @Override
    public void initialize(Map<String, String> properties) {
        this.properties = Map.copyOf(properties);
    }

    @Override
    public Map<String, String> properties() {
        return properties;
    }

    @Override
    public InputFile newInputFile(String location) {
        return new Input(location, OptionalLong.empty());
    }

    @Override
    public InputFile newInputFile(String location, long length) {
        return new Input(location, length > 0 ? OptionalLong.of(length) : OptionalLong.empty());
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new Output(location);
    }

    @Override
    public void deleteFile(String location) {
        try {
            count(Verb.DELETE);
            delete(location);
        } catch (IOException e) {
            throw failure("delete", location, e);
        }
    }

    @Override
    public void deleteFiles(Iterable<String> locations) {
        BulkDeletion outcome = new BulkDeletion();
        deleteEach(locations, outcome);
        outcome.requireDone();
    }

    protected void deleteEach(Iterable<String> locations, BulkDeletion outcome) {
        Streams.stream(locations)
                .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::tryDelete))
                .flatMap(Optional::stream)
                .forEach(failure -> outcome.fail(1, failure));
    }

    @Override
    public void deletePrefix(String prefix) {
        deleteFiles(Iterables.transform(listPrefix(prefix), FileInfo::location));
    }

    protected static UncheckedIOException failure(String verb, String location, IOException cause) {
        return new UncheckedIOException("Cannot %s %s: %s".formatted(verb, location, cause.getMessage()), cause);
    }

    private Optional<UncheckedIOException> tryDelete(String location) {
        try {
            deleteFile(location);
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(e);
        }
    }

    private final class Input implements InputFile {
        private final String location;
        private OptionalLong length;

        Input(String location, OptionalLong length) {
            this.location = location;
            this.length = length;
        }

        @Override
        public SeekableInputStream newStream() {
            try {
                count(Verb.GET);
                Part first = read(location, 0, FIRST_PART_BYTES);
                if (first == null) {
                    throw missing();
                }
                length = OptionalLong.of(first.fileLength);
                return new Download(location, first);
            } catch (IOException e) {
                throw failure("read", location, e);
            }
        }

        @Override
        public long getLength() {
            return (length.isPresent() ? length : lookUp()).orElseThrow(this::missing);
        }

        @Override
        public boolean exists() {
            return lookUp().isPresent();
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public String toString() {
            return location;
        }

        private OptionalLong lookUp() {
            try {
                count(Verb.HEAD);
                length = sizeOf(location);
                return length;
            } catch (IOException e) {
                throw failure("find", location, e);
            }
        }

        private NotFoundException missing() {
            return new NotFoundException("No file is at %s", location);
        }
    }

    /** Holds one part of a file at a time. */
    private final class Download extends SeekableInputStream {
        private final String location;
        private Part part;
        private long partStart;
        private long position;

        Download(String location, Part first) {
            this.location = location;
            this.part = first;
        }

        @Override
        public int read() throws IOException {
            return hasByte() ? Byte.toUnsignedInt(part.bytes[(int) (position++ - partStart)]) : -1;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            if (length == 0 || !hasByte()) {
                return length == 0 ? 0 : -1;
            }
            int from = (int) (position - partStart);
            int count = Math.min(length, part.bytes.length - from);
            System.arraycopy(part.bytes, from, buffer, offset, count);
            position += count;
            return count;
        }

        @Override
        public int available() {
            return position < partStart ? 0 : (int) Math.max(0, partStart + part.bytes.length - position);
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void seek(long to) throws IOException {
            if (to < 0 || to > part.fileLength) {
                throw new EOFException("%s has no byte %d".formatted(location, to));
            }
            position = to;
        }

        /** Fetches the part that the position is in, unless that is the file's end. */
        private boolean hasByte() throws IOException {
            if (position < part.fileLength && (position < partStart || position >= partStart + part.bytes.length)) {
                count(Verb.GET);
                Part next = WholeFileIO.this.read(location, position, PART_BYTES);
                if (next == null || next.fileLength != part.fileLength || next.bytes.length == 0) {
                    throw new IOException(location + " changed while it was read");
                }
                part = next;
                partStart = position;
            }
            return position < part.fileLength;
        }
    }

    private final class Output implements OutputFile {
        private final String location;

        Output(String location) {
            this.location = location;
        }

        @Override
        public PositionOutputStream create() {
            if (toInputFile().exists()) {
                throw new AlreadyExistsException("A file is already at %s", location);
            }
            return createOrOverwrite();
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return new Upload(location);
        }

        @Override
        public InputFile toInputFile() {
            return newInputFile(location);
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public String toString() {
            return location;
        }
    }

    /** A file that is written in one piece fills the buffer exactly, and needs no second copy. */
    private static final class Packed extends ByteArrayOutputStream {
        byte[] content() {
            return count == buf.length ? buf : toByteArray();
        }
    }

    private final class Upload extends PositionOutputStream {
        private final String location;
        private final List<byte[]> blocks = new ArrayList<>();
        private Packed bytes = new Packed();
        private long position;
        private boolean stored;

        Upload(String location) {
            this.location = location;
        }

        @Override
        public void write(int oneByte) throws IOException {
            advance(1);
            bytes.write(oneByte);
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            advance(length);
            bytes.write(source, offset, length);
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void close() throws IOException {
            // Wrappers close more than once, and also after a refused write, which must not leave half a file.
            if (!stored && position <= MAX_FILE_BYTES) {
                seal();
                count(Verb.PUT);
                WholeFileIO.this.write(location, blocks);
                stored = true;
                countWritten(position);
            }
        }

        private void advance(int length) throws IOException {
            if (stored) {
                throw new IOException(location + " is closed");
            }
            position += length;
            checkSize(location, position);
            if (bytes.size() >= BLOCK_BYTES) {
                seal();
            }
        }

        /** One growing array would take up to three times the file's size. */
        private void seal() {
            blocks.add(bytes.content());
            bytes = new Packed();
        }
    }
}
