package io.waybill.tables.footer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.waybill.tables.files.Warehouse;
import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.compress.compressors.deflate.DeflateCompressorInputStream;
import org.apache.commons.compress.compressors.deflate.DeflateParameters;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.CompressionKind;
import org.apache.orc.protobuf.CodedInputStream;
import org.apache.orc.protobuf.WireFormat;
import org.jspecify.annotations.Nullable;

/** ORC's types as Iceberg's, by the table spec's appendix. ORC's own reader needs Hadoop. */
final class OrcFooter {
    private static final String MAGIC = "ORC";

    /** The postscript, and the file's last byte, which gives its length. */
    private static final int MAX_TRAILER_BYTES = 256;

    private static final int CHUNK_HEADER_BYTES = 3;
    private static final int SNAPPY_WINDOW_BYTES = 64 << 10;

    /** A message takes two bytes at least in a footer, and about a hundred once it is parsed. */
    private static final int HEAP_BYTES_PER_BYTE = 50;

    private OrcFooter() {}

    static boolean ends(byte[] last) {
        return new String(last, ISO_8859_1).startsWith(MAGIC, last.length - 1 - MAGIC.length());
    }

    static Map<Integer, Type> types(Footers.End end) throws IOException {
        byte[] last = end.read(MAX_TRAILER_BYTES);
        int trailer = 1 + Byte.toUnsignedInt(last[last.length - 1]);
        var script = OrcProto.PostScript.parseFrom(Arrays.copyOfRange(last, last.length - trailer, last.length - 1));
        int length = Math.toIntExact(script.getFooterLength() + trailer);
        byte[] bytes = end.read(length);
        byte[] footer = inflate(
                Arrays.copyOfRange(bytes, bytes.length - length, bytes.length - trailer), script.getCompression());
        return types(CodedInputStream.newInstance(footer));
    }

    /** A column at a time, without the stripes and statistics around them. */
    private static Map<Integer, Type> types(CodedInputStream footer) throws IOException {
        Map<Integer, Type> types = new HashMap<>();
        for (int tag = footer.readTag(); tag != 0; tag = footer.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) != OrcProto.Footer.TYPES_FIELD_NUMBER) {
                footer.skipField(tag);
                continue;
            }
            byte[] message = footer.readByteArray();
            long parsed = (long) HEAP_BYTES_PER_BYTE * message.length;
            Reservation.take(Footers.HEAP_BYTES_PER_COLUMN + parsed);
            OrcProto.Type column = OrcProto.Type.parseFrom(message);
            Map<String, String> attributes = new HashMap<>();
            column.getAttributesList().forEach(pair -> attributes.put(pair.getKey(), pair.getValue()));
            String id = attributes.get("iceberg.id");
            Type type = id == null ? null : typeOf(column, attributes);
            if (type != null) {
                types.put(Integer.valueOf(id), type);
            }
            Reservation.giveBack(parsed);
        }
        return types;
    }

    /** Each chunk starts with its length, doubled, and one more if it is not compressed. */
    private static byte[] inflate(byte[] chunks, CompressionKind codec) throws IOException {
        if (codec == CompressionKind.NONE) {
            return chunks;
        }
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        ByteArrayInputStream in = new ByteArrayInputStream(chunks);
        while (in.available() >= CHUNK_HEADER_BYTES) {
            int header = in.read() | (in.read() << 8) | (in.read() << 16);
            InputStream stored = new ByteArrayInputStream(in.readNBytes(header / 2));
            try (InputStream chunk = header % 2 == 1 ? stored : decompress(stored, codec)) {
                whole.writeBytes(Warehouse.readBounded(chunk, "An ORC footer"));
            }
        }
        return whole.toByteArray();
    }

    private static InputStream decompress(InputStream stored, CompressionKind codec) throws IOException {
        return switch (codec) {
            case ZLIB -> {
                DeflateParameters raw = new DeflateParameters();
                raw.setWithZlibHeader(false);
                yield new DeflateCompressorInputStream(stored, raw);
            }
            case SNAPPY -> new SnappyCompressorInputStream(stored, SNAPPY_WINDOW_BYTES);
            case ZSTD -> new ZstdCompressorInputStream(stored);
            case LZ4 -> new BlockLZ4CompressorInputStream(stored);
            default -> throw new IOException("The codec is " + codec);
        };
    }

    private static @Nullable Type typeOf(OrcProto.Type column, Map<String, String> attributes) {
        boolean inNanos = "NANOS".equals(attributes.get("iceberg.timestamp-unit"));
        return switch (column.getKind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case BYTE, SHORT, INT -> Types.IntegerType.get();
            case LONG ->
                "TIME".equals(attributes.get("iceberg.long-type")) ? Types.TimeType.get() : Types.LongType.get();
            case FLOAT -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case STRING, VARCHAR, CHAR -> Types.StringType.get();
            case DECIMAL -> Types.DecimalType.of(column.getPrecision(), column.getScale());
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Footers.timestamp(inNanos, false);
            case TIMESTAMP_INSTANT -> Footers.timestamp(inNanos, true);
            case BINARY ->
                switch (attributes.getOrDefault("iceberg.binary-type", "BINARY")) {
                    case "BINARY" -> Types.BinaryType.get();
                    case "UUID" -> Types.UUIDType.get();
                    case "FIXED" -> Types.FixedType.ofLength(Integer.parseInt(attributes.get("iceberg.length")));
                    default -> null;
                };
            case LIST -> Footers.LIST;
            case MAP -> Footers.MAP;
            case STRUCT -> attributes.containsKey("iceberg.struct-type") ? Types.VariantType.get() : Footers.STRUCT;
            case UNION -> null;
        };
    }
}
