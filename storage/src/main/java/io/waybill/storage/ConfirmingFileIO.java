package io.waybill.storage;

import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * Wraps a node's FileIO if Waybill cannot see its replies, since such a FileIO may take a gateway's error page for a
 * successful upload. A stream's {@code close} returns only once storage has shown the file with the length that was written.
 */
class ConfirmingFileIO implements FileIO {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial")
    private final FileIO io;

    private ConfirmingFileIO(FileIO io) {
        this.io = io;
    }

    /** The result can list files if the given FileIO can. */
    static FileIO around(FileIO io) {
        return io instanceof SupportsPrefixOperations listable ? new Listable(listable) : new ConfirmingFileIO(io);
    }

    @Override
    public InputFile newInputFile(String location) {
        return io.newInputFile(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new Output(io, io.newOutputFile(location));
    }

    @Override
    public void deleteFile(String location) {
        io.deleteFile(location);
    }

    @Override
    public Map<String, String> properties() {
        return io.properties();
    }

    @Override
    public void close() {
        io.close();
    }

    private static final class Listable extends ConfirmingFileIO implements SupportsPrefixOperations {
        private static final long serialVersionUID = 1;

        @SuppressWarnings("serial")
        private final SupportsPrefixOperations prefixes;

        Listable(SupportsPrefixOperations io) {
            super(io);
            this.prefixes = io;
        }

        @Override
        public Iterable<FileInfo> listPrefix(String prefix) {
            return prefixes.listPrefix(prefix);
        }

        @Override
        public void deletePrefix(String prefix) {
            prefixes.deletePrefix(prefix);
        }
    }

    private record Output(FileIO io, OutputFile file) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            return new Upload(io, location(), file.create());
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return new Upload(io, location(), file.createOrOverwrite());
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public InputFile toInputFile() {
            return file.toInputFile();
        }
    }

    private static final class Upload extends PositionOutputStream {
        private final FileIO io;
        private final String location;
        private final PositionOutputStream out;
        private long written;

        Upload(FileIO io, String location, PositionOutputStream out) {
            this.io = io;
            this.location = location;
            this.out = out;
        }

        @Override
        public void write(int oneByte) throws IOException {
            out.write(oneByte);
            written++;
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            out.write(source, offset, length);
            written += length;
        }

        @Override
        public long getPos() {
            return written;
        }

        @Override
        public void close() throws IOException {
            out.close();
            if (lengthInStorage() != written) {
                throw new IOException(
                        "Storage accepted %d bytes for %s, but does not show them".formatted(written, location));
            }
        }

        private long lengthInStorage() {
            try {
                return io.newInputFile(location).getLength();
            } catch (NotFoundException _) {
                return -1;
            }
        }
    }
}
