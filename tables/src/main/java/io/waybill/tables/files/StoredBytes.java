package io.waybill.tables.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.concurrent.Callable;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** A file being read, whose every failure is a {@link StorageException}. */
final class StoredBytes extends InputStream {
    private final String location;
    private final InputStream in;

    private StoredBytes(String location, InputStream in) {
        this.location = location;
        this.in = in;
    }

    /** Null if there is no such file, which some FileIOs find out only at the first byte. */
    static @Nullable InputStream open(FileIO io, String location) {
        try {
            return new StoredBytes(location, begin(io.newInputFile(location).newStream()));
        } catch (NotFoundException _) {
            return null;
        } catch (IOException | RuntimeException e) {
            throw new StorageException(location, e);
        }
    }

    /** Reads a byte ahead, and closes the stream if that fails. */
    private static InputStream begin(InputStream stream) throws IOException {
        PushbackInputStream in = new PushbackInputStream(stream);
        try {
            int first = in.read();
            if (first >= 0) {
                in.unread(first);
            }
            return in;
        } catch (IOException | RuntimeException e) {
            try (in) {
                throw e;
            }
        }
    }

    @Override
    public int read() {
        return ask(in::read);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
        return ask(() -> in.read(buffer, offset, length));
    }

    @Override
    public int available() {
        return ask(in::available);
    }

    @Override
    public void close() {
        ask(() -> {
            in.close();
            return 0;
        });
    }

    private int ask(Callable<Integer> storage) {
        try {
            return storage.call();
        } catch (Exception e) {
            throw new StorageException(location, e);
        }
    }
}
