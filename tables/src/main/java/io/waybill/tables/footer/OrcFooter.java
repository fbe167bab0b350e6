package io.waybill.tables.footer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.airlift.compress.lzo.LzoDecompressor;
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

    private static final int HEAP_BYTES_PER_MEMBER = 100;
    private static final int CHUNK_HEADER_BYTES = 3;
    private static final int MAX_CHUNK_BYTES = 8 << 20;
    private static final int SNAPPY_WINDOW_BYTES = 64 << 10;

    /** A message takes two bytes at least in a footer, and about a hundred once it is parsed. */
    static final int HEAP_BYTES_PER_BYTE = 50;

    private final Footer.Builder columns = new Footer.Builder();

    /** By ORC's number for a column, which counts the root too: what its parent says of it. */
    private final Map<Integer, Member> members = new HashMap<>();

    private record Member(int parent, String name) {}

    record Tail(OrcProto.PostScript script, byte[] footer) {}

    private OrcFooter() {}

    static boolean ends(byte[] last) {
        return new String(last, ISO_8859_1).startsWith(MAGIC, last.length - 1 - MAGIC.length());
    }

    static Footer read(Footers.End end) throws IOException {
        return new OrcFooter().parse(CodedInputStream.newInstance(tail(end).footer));
    }

    static Tail tail(Footers.End end) throws IOException {
        byte[] last = end.read(MAX_TRAILER_BYTES);
        int trailer = 1 + Byte.toUnsignedInt(last[last.length - 1]);
        var script = OrcProto.PostScript.parseFrom(Arrays.copyOfRange(last, last.length - trailer, last.length - 1));
        int length = Math.toIntExact(script.getFooterLength() + trailer);
        byte[] bytes = end.read(length);
        byte[] footer = inflate(Arrays.copyOfRange(bytes, bytes.length - length, bytes.length - trailer), script);
        return new Tail(script, footer);
    }

    /** A column at a time, without the stripes around them. */
    private Footer parse(CodedInputStream footer) throws IOException {
        int types = 0;
        int statistics = 0;
        for (int tag = footer.readTag(); tag != 0; tag = footer.readTag()) {
            int field = WireFormat.getTagFieldNumber(tag);
            if (field == OrcProto.Footer.METADATA_FIELD_NUMBER) {
                columns.noteKey(OrcProto.UserMetadataItem.parseFrom(footer.readByteArray())
                        .getName());
                continue;
            }
            if (field != OrcProto.Footer.TYPES_FIELD_NUMBER && field != OrcProto.Footer.STATISTICS_FIELD_NUMBER) {
                footer.skipField(tag);
                continue;
            }
            byte[] message = footer.readByteArray();
            long parsed = (long) HEAP_BYTES_PER_BYTE * message.length;
            Reservation.take(parsed);
            if (field == OrcProto.Footer.TYPES_FIELD_NUMBER) {
                addType(types++, OrcProto.Type.parseFrom(message));
            } else {
                addStatistics(statistics++, OrcProto.ColumnStatistics.parseFrom(message));
            }
            Reservation.giveBack(parsed);
        }
        return columns.build();
    }

    private void addType(int number, OrcProto.Type column) {
        int index = Footer.ROOT;
        if (number > 0) {
            Map<String, String> attributes = new HashMap<>();
            column.getAttributesList().forEach(pair -> attributes.put(pair.getKey(), pair.getValue()));
            Member member = requireNonNull(members.remove(number));
            String id = attributes.get("iceberg.id");
            index = columns.add(
                    member.parent, member.name, id == null ? null : Integer.valueOf(id), typeOf(column, attributes));
            columns.setNullable(index, !Boolean.parseBoolean(attributes.get("iceberg.required")));
        }
        Reservation.take((long) HEAP_BYTES_PER_MEMBER * column.getSubtypesCount());
        for (int i = 0; i < column.getSubtypesCount(); i++) {
            members.put(
                    column.getSubtypes(i),
                    new Member(index, i < column.getFieldNamesCount() ? column.getFieldNames(i) : ""));
        }
    }

    /** ORC stores nothing for the members of a null, so a column's nulls are its own. */
    private void addStatistics(int number, OrcProto.ColumnStatistics statistics) {
        if (number > 0 && statistics.hasHasNull()) {
            columns.setNullable(number - 1, statistics.getHasNull());
        }
    }

    /** Each chunk starts with its length, doubled, and one more if it is not compressed. */
    static byte[] inflate(byte[] chunks, OrcProto.PostScript script) throws IOException {
        CompressionKind codec = script.getCompression();
        if (codec == CompressionKind.NONE) {
            return chunks;
        }

        // LZO has no stream, so its chunks share one buffer.
        int room = codec == CompressionKind.LZO ? Math.clamp(script.getCompressionBlockSize(), 0, MAX_CHUNK_BYTES) : 0;
        Reservation.take(room);
        byte[] buffer = new byte[room];

        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        ByteArrayInputStream in = new ByteArrayInputStream(chunks);
        while (in.available() >= CHUNK_HEADER_BYTES) {
            int header = in.read() | (in.read() << 8) | (in.read() << 16);
            InputStream stored = new ByteArrayInputStream(in.readNBytes(header / 2));
            try (InputStream chunk = header % 2 == 1 ? stored : decompress(stored, codec, buffer)) {
                whole.writeBytes(Warehouse.readBounded(chunk, "An ORC footer"));
            }
        }
        return whole.toByteArray();
    }

    private static InputStream decompress(InputStream stored, CompressionKind codec, byte[] buffer) throws IOException {
        return switch (codec) {
            case ZLIB -> {
                DeflateParameters raw = new DeflateParameters();
                raw.setWithZlibHeader(false);
                yield new DeflateCompressorInputStream(stored, raw);
            }
            case SNAPPY -> new SnappyCompressorInputStream(stored, SNAPPY_WINDOW_BYTES);
            case ZSTD -> new ZstdCompressorInputStream(stored);
            case LZ4 -> new BlockLZ4CompressorInputStream(stored);
            case LZO -> {
                byte[] chunk = stored.readAllBytes();
                int length = new LzoDecompressor().decompress(chunk, 0, chunk.length, buffer, 0, buffer.length);
                yield new ByteArrayInputStream(buffer, 0, length);
            }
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
