package io.waybill.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.tables.gzip.QuickDeflater;
import io.waybill.tables.memory.Content;
import io.waybill.tables.memory.Reservation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Writes Avro's container format in memory. It compresses records as they come, so that they need not be kept. */
final class AvroWriter<T> {
    /** Below this the header outweighs the records, and each reader would set up an inflater for little. */
    private static final int MIN_DEFLATED_BYTES = 1024;

    private static final byte[] SYNC = "waybill-avro-v01".getBytes(UTF_8);

    /** Most files have one record, or a few short ones. */
    private static final int BUFFER_BYTES = 512;

    private static final EncoderFactory ENCODERS = new EncoderFactory().configureBufferSize(BUFFER_BYTES);

    private final AvroFile.RecordWriter<T> writer;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream(BUFFER_BYTES);
    private final Encoder records = ENCODERS.binaryEncoder(block, null);
    private final List<byte[]> sealed = new ArrayList<>();
    private AvroFile.@Nullable Block onlyBlock;
    private int count;
    private boolean deflated;

    AvroWriter(AvroFile.RecordWriter<T> writer) {
        this.writer = writer;
    }

    /** A schema's text for a header. Iceberg's descriptions of the fields are much of a small file, and nothing reads them. */
    static byte[] withoutDescriptions(String schema) {
        JsonNode json = JsonUtil.parse(schema, node -> node);
        removeDescriptions(json);
        return json.toString().getBytes(UTF_8);
    }

    private static void removeDescriptions(JsonNode json) {
        if (json instanceof ObjectNode object) {
            object.remove("doc");
        }
        json.forEach(AvroWriter::removeDescriptions);
    }

    void append(T record) {
        try {
            writer.write(record, records);
            count++;
            if (block.size() >= Content.PIECE_BYTES) {
                seal();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] finish(byte[] schema, Map<String, String> metadata) {
        try {
            if (count > 0) {
                seal();
            }
            String codec = deflated ? DataFileConstants.DEFLATE_CODEC : DataFileConstants.NULL_CODEC;
            Map<String, byte[]> fields = new LinkedHashMap<>();
            fields.put(DataFileConstants.SCHEMA, schema);
            fields.put(DataFileConstants.CODEC, codec.getBytes(UTF_8));
            metadata.forEach((name, value) -> fields.put(name, value.getBytes(UTF_8)));
            List<byte[]> pieces = header(fields);
            pieces.add(SYNC);
            pieces.addAll(sealed);
            return Content.of(pieces).bytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The records of a finished file, if they are one small block. */
    AvroFile.@Nullable Block onlyBlock() {
        return onlyBlock;
    }

    /** A file's start, up to its first sync marker. It is in pieces, since a manifest's holds the table's whole schema. */
    static List<byte[]> header(Map<String, byte[]> fields) {
        List<byte[]> pieces = new ArrayList<>(4 * fields.size() + 8);
        pieces.add(DataFileConstants.MAGIC);
        pieces.add(number(fields.size()));
        fields.forEach((name, value) -> {
            Reservation.take(2L * value.length);
            addSized(pieces, name.getBytes(UTF_8));
            addSized(pieces, value);
        });
        pieces.add(number(0));
        return pieces;
    }

    private static void addSized(List<byte[]> pieces, byte[] bytes) {
        pieces.add(number(bytes.length));
        pieces.add(bytes);
    }

    private static byte[] number(int value) {
        byte[] encoded = new byte[5];
        return Arrays.copyOf(encoded, BinaryData.encodeInt(value, encoded, 0));
    }

    private void seal() throws IOException {
        records.flush();
        byte[] plain = block.toByteArray();
        deflated |= plain.length >= MIN_DEFLATED_BYTES;
        byte[] stored = deflated ? deflate(plain) : plain;
        onlyBlock = sealed.isEmpty() && plain.length <= AvroFile.MAX_UNPACKED_BYTES
                ? new AvroFile.Block(count, plain)
                : null;
        sealed.add(number(count));
        addSized(sealed, stored);
        sealed.add(SYNC);
        Reservation.take(2L * stored.length);
        block.reset();
        count = 0;
    }

    private static byte[] deflate(byte[] plain) throws IOException {
        if (plain.length <= QuickDeflater.MAX_BYTES) {
            return QuickDeflater.deflateWhole(plain);
        }
        ByteArrayOutputStream stored = new ByteArrayOutputStream(plain.length / 2);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
                OutputStream out = new DeflaterOutputStream(stored, deflater, 8192)) {
            out.write(plain);
        }
        return stored.toByteArray();
    }
}
