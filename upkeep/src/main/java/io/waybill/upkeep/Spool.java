package io.waybill.upkeep;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A new file that stays on the local disk until it has been checked. The keys for a managed table cannot delete, so a faulty
 * file would stay in storage. The local one has no name, and so goes with the process.
 */
final class Spool implements OutputFile, InputFile, Closeable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final OutputFile destination;
    private final FileChannel disk;
    private long length;

    Spool(OutputFile destination) throws IOException {
        this.destination = destination;
        this.disk = FileChannel.open(Files.createTempFile("waybill-upkeep", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    void upload() throws IOException {
        try (InputStream in = newStream();
                OutputStream out = destination.createOrOverwrite()) {
            in.transferTo(out);
        }
    }

    @Override
    public String location() {
        return destination.location();
    }

    @Override
    public PositionOutputStream create() {
        OutputStream out = new BufferedOutputStream(Channels.newOutputStream(disk), BUFFER_BYTES);
        return new PositionOutputStream() {
            @Override
            public long getPos() {
                return length;
            }

            @Override
            public void write(int value) throws IOException {
                out.write(value);
                length++;
            }

            @Override
            public void write(byte[] bytes, int offset, int count) throws IOException {
                out.write(bytes, offset, count);
                length += count;
            }

            @Override
            public void close() throws IOException {
                out.flush();
            }
        };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public InputFile toInputFile() {
        return this;
    }

    @Override
    public long getLength() {
        return length;
    }

    @Override
    public boolean exists() {
        return true;
    }

    @Override
    public SeekableInputStream newStream() {
        return new SeekableInputStream() {
            private long position;

            @Override
            public long getPos() {
                return position;
            }

            @Override
            public void seek(long to) {
                position = to;
            }

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
            }

            @Override
            public int read(byte[] bytes, int offset, int count) throws IOException {
                // A channel copies through a direct buffer of the read's size, which its thread then keeps.
                int read = disk.read(ByteBuffer.wrap(bytes, offset, Math.min(count, 16 * BUFFER_BYTES)), position);
                position += Math.max(0, read);
                return read;
            }
        };
    }

    @Override
    public void close() throws IOException {
        disk.close();
    }
}
