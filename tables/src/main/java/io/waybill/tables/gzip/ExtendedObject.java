package io.waybill.tables.gzip;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import io.waybill.tables.memory.Content;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A JSON object with more fields at its end. Only its last bytes are rewritten, as they are read, so the object is never
 * inflated, and chunks that it shares with other replies never hold the fields.
 *
 * @param object has a field already; if gzipped, it was joined by {@link Segment#gzip} and ends in a plain segment
 * @param rest the further fields and the closing brace
 */
public record ExtendedObject(Content object, boolean gzipped, Segment rest) implements Content {
    @Override
    public long length() {
        return object.length() + (gzipped ? rest.size() : rest.length());
    }

    @Override
    public List<byte[]> chunks() {
        return object.chunks();
    }

    @Override
    public void discard() {
        object.discard();
    }

    @Override
    public byte[] bytes() {
        byte[] all = new byte[Math.toIntExact(length())];
        try (InputStream in = open()) {
            ByteStreams.readFully(in, all);
            return all;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public InputStream open() {
        InputStream source = object.open();
        int endBytes = 1 + (gzipped ? Segment.TRAILER_BYTES : 0);
        return new FilterInputStream(ByteStreams.limit(source, object.length() - endBytes)) {
            private boolean atEnd;

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
            }

            @Override
            public int read(byte[] buffer, int offset, int count) throws IOException {
                int read = in.read(buffer, offset, count);
                if (read >= 0 || atEnd) {
                    return read;
                }
                atEnd = true;
                // Asking for one byte more reaches the end, without the large buffer that reading all would allocate.
                in = new ByteArrayInputStream(rewrite(source.readNBytes(endBytes + 1)));
                return in.read(buffer, offset, count);
            }

            @Override
            public void close() throws IOException {
                source.close();
            }
        };
    }

    private byte[] rewrite(byte[] end) {
        checkState(end[0] == '}', "The object does not end in a plain brace");
        return gzipped ? rest.appendTo(end, (byte) ',') : Bytes.concat(new byte[] {','}, rest.text());
    }
}
