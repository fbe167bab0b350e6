package io.waybill.blob;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.vertx.core.MultiMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Takes an upload's bytes out of the {@code aws-chunked} framing, and checks them against the client's checksums. */
final class Payload {
    private static final Map<String, Function<List<ByteBuffer>, byte[]>> CHECKSUMS = Map.of(
            "x-amz-checksum-crc32", pieces -> crc32(new CRC32(), pieces),
            "x-amz-checksum-crc32c", pieces -> crc32(new CRC32C(), pieces),
            "x-amz-checksum-crc64nvme", Payload::crc64,
            "x-amz-checksum-sha1", pieces -> digest("SHA-1", pieces),
            "x-amz-checksum-sha256", pieces -> digest("SHA-256", pieces),
            "content-md5", pieces -> digest("MD5", pieces));
    private static final long CRC64_NVME_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
    private static final long[] CRC64_TABLE =
            LongStream.range(0, 256).map(Payload::crc64OfByte).toArray();

    private Payload() {}

    static List<ByteBuffer> of(S3Request request) {
        MultiMap headers = request.headers();
        ByteBuffer body = ByteBuffer.wrap(request.body());
        String decodedLength = headers.get("x-amz-decoded-content-length");
        List<ByteBuffer> pieces = decodedLength == null ? List.of(body) : unchunk(body, headers);
        if (decodedLength != null
                && pieces.stream().mapToLong(ByteBuffer::remaining).sum() != Long.parseLong(decodedLength)) {
            throw incomplete();
        }
        CHECKSUMS.forEach((header, checksum) -> {
            String expected = headers.get(header);
            if (expected != null && !expected.equals(Base64.getEncoder().encodeToString(checksum.apply(pieces)))) {
                throw new S3Error(400, "BadDigest", "The body does not match " + header);
            }
        });
        return pieces;
    }

    /** Returns the chunks, and adds the trailers that follow them to the headers. */
    private static List<ByteBuffer> unchunk(ByteBuffer body, MultiMap headers) {
        List<ByteBuffer> chunks = new ArrayList<>();
        while (true) {
            int size = Integer.parseInt(line(body).split(";", 2)[0], 16);
            if (size == 0) {
                break;
            }
            if (size < 0 || size > body.remaining()) {
                throw incomplete();
            }
            chunks.add(body.slice(body.position(), size));
            line(body.position(body.position() + size));
        }
        while (body.hasRemaining()) {
            String[] trailer = line(body).split(":", 2);
            if (trailer.length == 2) {
                headers.set(trailer[0], trailer[1].strip());
            }
        }
        return chunks;
    }

    private static String line(ByteBuffer body) {
        int start = body.position();
        while (body.hasRemaining()) {
            if (body.get() == '\n') {
                byte[] line = new byte[body.position() - start];
                body.get(start, line);
                return new String(line, US_ASCII).strip();
            }
        }
        throw incomplete();
    }

    private static S3Error incomplete() {
        return new S3Error(400, "IncompleteBody", "The chunks do not add up to x-amz-decoded-content-length");
    }

    private static byte[] crc32(Checksum crc, List<ByteBuffer> pieces) {
        pieces.forEach(piece -> crc.update(piece.duplicate()));
        return Ints.toByteArray((int) crc.getValue());
    }

    private static byte[] digest(String algorithm, List<ByteBuffer> pieces) {
        try {
            MessageDigest digest = MessageDigest.getInstance(algorithm);
            pieces.forEach(piece -> digest.update(piece.duplicate()));
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] crc64(List<ByteBuffer> pieces) {
        long crc = -1;
        for (ByteBuffer piece : pieces) {
            for (int i = piece.position(); i < piece.limit(); i++) {
                crc = CRC64_TABLE[(int) (crc ^ piece.get(i)) & 0xff] ^ (crc >>> 8);
            }
        }
        return Longs.toByteArray(~crc);
    }

    private static long crc64OfByte(long value) {
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            value = (value >>> 1) ^ (-(value & 1) & CRC64_NVME_POLYNOMIAL);
        }
        return value;
    }
}
