package io.waybill.tables.gzip;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.waybill.tables.memory.Content;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** A piece of text as byte-aligned deflate blocks, which can be joined to others without compressing again. */
public final class Segment {
    private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xFF};
    private static final short LAST_BLOCK = 3;
    static final int TRAILER_BYTES = Short.BYTES + 2 * Integer.BYTES;
    private static final int MAX_STORED_BLOCK = 0xFFFF;
    private static final int STORED_HEADER = 5;

    private static final byte[] NOTHING = {};
    private static final AtomicLong MADE = new AtomicLong();

    /** Shorter text that stands alone hardly shrinks. */
    private static final int LEAST_COMPRESSED_BYTES = 256;

    public static final Segment COMMA = plain(",");
    public static final Segment END_LIST = plain("]");

    private final long id = MADE.incrementAndGet();
    private final byte[] blocks;
    private final byte[] before;
    private final int length;
    private final int crc;
    private final int crcShift;

    private Segment(byte[] blocks, byte[] before, int length, int crc) {
        this.blocks = blocks;
        this.before = before;
        this.length = length;
        this.crc = crc;
        this.crcShift = Crc.shiftFor(length);
    }

    private static Segment of(byte[] blocks, byte[] before, List<byte[]> text) {
        CRC32 checksum = new CRC32();
        int length = 0;
        for (byte[] piece : text) {
            checksum.update(piece);
            length += piece.length;
        }
        return new Segment(blocks, before, length, (int) checksum.getValue());
    }

    /** The text of a file that {@link #gzip} made, without inflating it. Null for any other file. */
    public static @Nullable Segment ofGzip(byte[] file) {
        int end = file.length - TRAILER_BYTES;
        if (end <= HEADER.length || !Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            return null;
        }
        ByteBuffer trailer = ByteBuffer.wrap(file, end, TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        if (trailer.getShort() != LAST_BLOCK) {
            return null;
        }
        int crc = trailer.getInt();
        return new Segment(Arrays.copyOfRange(file, HEADER.length, end), NOTHING, trailer.getInt(), crc);
    }

    public static Segment plain(String text) {
        return plain(text.getBytes(UTF_8));
    }

    /** For text that will be sent too few times to repay compression. */
    public static Segment plain(byte[] text) {
        if (text.length > MAX_STORED_BLOCK) {
            return compressed(text);
        }
        ByteBuffer block = ByteBuffer.allocate(STORED_HEADER + text.length).order(ByteOrder.LITTLE_ENDIAN);
        block.put((byte) 0)
                .putShort((short) text.length)
                .putShort((short) ~text.length)
                .put(text);
        return of(block.array(), NOTHING, List.of(text));
    }

    public static Segment compressed(byte[] text) {
        return text.length < LEAST_COMPRESSED_BYTES ? plain(text) : after(NOTHING, text);
    }

    /** The same for text that is sent once. */
    public static Segment quickly(byte[] text) {
        return text.length < LEAST_COMPRESSED_BYTES ? plain(text) : quicklyAfter(NOTHING, List.of(text));
    }

    /** Compressed against other text, which must come just before it wherever it is {@linkplain #gzip joined}. */
    public static Segment after(byte[] before, byte[] text) {
        return of(Deflaters.deflate(before, text), before, List.of(text));
    }

    /** The same for text that is soon replaced, where time counts for more than size. */
    public static Segment quicklyAfter(byte[] before, List<byte[]> text) {
        Content whole = Content.of(text);
        return before.length + whole.length() > QuickDeflater.MAX_BYTES
                ? after(before, whole.bytes())
                : of(QuickDeflater.deflate(before, text), before, text);
    }

    /** One segment with both texts. The other must have been compressed against the end of this one, or alone. */
    public Segment followedBy(Segment next) {
        return new Segment(
                Bytes.concat(blocks, next.blocks),
                before,
                length + next.length,
                Crc.multiply(crc, next.crcShift) ^ next.crc);
    }

    public byte[] before() {
        return before;
    }

    public boolean standsAlone() {
        return before.length == 0;
    }

    public byte[] text() {
        if (blocks[0] == 0 && blocks.length == STORED_HEADER + length) {
            return Arrays.copyOfRange(blocks, STORED_HEADER, blocks.length);
        }
        Inflater inflater = Inflaters.take();
        try {
            if (!standsAlone()) {
                inflater.setDictionary(before);
            }
            inflater.setInput(blocks);
            byte[] text = new byte[length];
            checkState(inflater.inflate(text) == length);
            return text;
        } catch (DataFormatException e) {
            throw new IllegalStateException(e);
        } finally {
            Inflaters.giveBack(inflater);
        }
    }

    /** Of its text. */
    public int length() {
        return length;
    }

    /** The bytes that it takes, in memory and on the wire. */
    public int size() {
        return blocks.length;
    }

    /** One gzip member, which every reader accepts, holding the segments' text in order. It shares their bytes. */
    public static Content gzip(List<Segment> segments) {
        List<byte[]> chunks = new ArrayList<>(segments.size() + 2);
        long[] ids = new long[segments.size() + 2];
        chunks.add(HEADER);
        int crc = 0;
        int length = 0;
        for (Segment segment : segments) {
            ids[chunks.size()] = segment.id;
            chunks.add(segment.blocks);
            crc = Crc.multiply(crc, segment.crcShift) ^ segment.crc;
            length += segment.length;
        }
        chunks.add(trailer(crc, length));
        return Content.of(chunks, ids);
    }

    /**
     * The new end of a {@link #gzip} member whose last byte of text is replaced, and followed by this segment.
     *
     * @param end that byte, which must be stored plain, and the trailer
     */
    byte[] appendTo(byte[] end, byte replacement) {
        ByteBuffer old = ByteBuffer.wrap(end).order(ByteOrder.LITTLE_ENDIAN);
        byte[] last = {replacement};
        // A CRC is linear, so a change of the last byte alters it in the same way whatever came before.
        int change = plain(new byte[] {old.get()}).crc ^ plain(last).crc;
        checkState(old.getShort() == LAST_BLOCK && standsAlone());
        return Bytes.concat(
                last, blocks, trailer(Crc.multiply(old.getInt() ^ change, crcShift) ^ crc, old.getInt() + length));
    }

    private static byte[] trailer(int crc, int length) {
        return ByteBuffer.allocate(TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort(LAST_BLOCK)
                .putInt(crc)
                .putInt(length)
                .array();
    }

    /** The segments' text in order, inflated as it is read. */
    public static Content join(List<Segment> segments) {
        return new Content() {
            @Override
            public long length() {
                return segments.stream().mapToLong(segment -> segment.length).sum();
            }

            @Override
            public List<byte[]> chunks() {
                return Lists.transform(segments, segment -> segment.blocks);
            }

            @Override
            public InputStream open() {
                return Content.concatenate(segments, Segment::text);
            }

            @Override
            public byte[] bytes() {
                return Bytes.concat(Lists.transform(segments, Segment::text).toArray(byte[][]::new));
            }
        };
    }
}
