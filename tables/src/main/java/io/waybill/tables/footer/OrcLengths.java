package io.waybill.tables.footer;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import org.apache.commons.compress.utils.BitInputStream;
import org.apache.orc.OrcProto;
import org.apache.orc.protobuf.CodedInputStream;

/**
 * Tells whether all values of an ORC file's binary column have one length. Trino writes a fixed column as binary, so
 * only that tells its files from those of a job that still has the type binary. ORC keeps lengths apart from values.
 */
record OrcLengths(Warehouse warehouse, String path) {
    private static final int SHORT_REPEAT = 0;
    private static final int DIRECT = 1;
    private static final int DELTA = 3;

    /** Up to here, a run's header gives the bits of a value less one. */
    private static final int MAX_PLAIN_WIDTH = 24;

    /** @param column its index in the {@link Footer} */
    boolean areAll(int column, int length) throws IOException {
        OrcFooter.Tail tail = OrcFooter.tail(count -> warehouse.readEnd(path, count));
        return OrcProto.Footer.parseFrom(reserveToParse(tail.footer())).getStripesList().stream()
                // ORC counts the root too.
                .allMatch(stripe -> Reservation.apart(() -> areAllIn(stripe, tail.script(), column + 1, length)));
    }

    private boolean areAllIn(OrcProto.StripeInformation stripe, OrcProto.PostScript script, int column, int length) {
        try {
            long at = stripe.getOffset();
            var footer = OrcProto.StripeFooter.parseFrom(reserveToParse(
                    read(at + stripe.getIndexLength() + stripe.getDataLength(), stripe.getFooterLength(), script)));
            if (footer.getColumns(column).getKind() != OrcProto.ColumnEncoding.Kind.DIRECT_V2) {
                return false;
            }
            for (OrcProto.Stream stream : footer.getStreamsList()) {
                if (stream.getColumn() == column
                        && stream.getKind() == OrcProto.Stream.Kind.LENGTH
                        && !holdOnly(read(at, stream.getLength(), script), length)) {
                    return false;
                }
                at += stream.getLength();
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] read(long offset, long length, OrcProto.PostScript script) throws IOException {
        // Or storage would be blamed for a damaged file.
        checkArgument(length <= warehouse.sizeOf(path).orElseThrow() - offset, "a stream ends after the file");
        return OrcFooter.inflate(warehouse.readRange(path, offset, Math.toIntExact(length)), script);
    }

    private static byte[] reserveToParse(byte[] message) {
        Reservation.take((long) OrcFooter.HEAP_BYTES_PER_BYTE * message.length);
        return message;
    }

    /** @param runs unsigned numbers in version 2 of ORC's run length encoding */
    private static boolean holdOnly(byte[] runs, int number) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(runs);
        while (!in.isAtEnd()) {
            if (!nextHoldsOnly(in, number)) {
                return false;
            }
        }
        return true;
    }

    private static boolean nextHoldsOnly(CodedInputStream in, int number) throws IOException {
        int header = Byte.toUnsignedInt(in.readRawByte());
        int kind = header >> 6;
        if (kind == SHORT_REPEAT) {
            return arePacked(in, 1, Byte.SIZE * (1 + (header >> 3)), number);
        }
        int width = 1 + ((header >> 1) & 0x1F);
        int count = 1 + ((header & 1) << 8) + Byte.toUnsignedInt(in.readRawByte());
        return switch (kind) {
            case DIRECT -> width <= MAX_PLAIN_WIDTH && arePacked(in, count, width, number);
            // A first number and a step. The least width means that all steps are the same.
            case DELTA -> width == 1 && in.readUInt64() == number && in.readSInt64() == 0;
            // A patched run has outliers.
            default -> false;
        };
    }

    private static boolean arePacked(CodedInputStream in, int count, int width, int number) throws IOException {
        byte[] packed = in.readRawBytes(Math.ceilDiv(count * width, Byte.SIZE));
        try (var bits = new BitInputStream(new ByteArrayInputStream(packed), ByteOrder.BIG_ENDIAN)) {
            for (int i = 0; i < count; i++) {
                if (bits.readBits(width) != number) {
                    return false;
                }
            }
            return true;
        }
    }
}
