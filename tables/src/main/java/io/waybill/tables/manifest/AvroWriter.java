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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.util.JsonUtil;

/** Writes Avro's container format in memory. It compresses records as they come, so that they need not be kept. */
final class AvroWriter<T> {
    /** Below this the header outweighs the records, and each reader would set up an inflater for little. */
    private static final int MIN_DEFLATED_BYTES = 1024;

    private static final byte[] SYNC = "waybill-avro-v01".getBytes(UTF_8);

    private final AvroFile.RecordWriter<T> writer;
    private final ByteArrayOutputStream block = new ByteArrayOutputStream(2048);
    private final Encoder records = EncoderFactory.get().binaryEncoder(block, null);
    private final List<byte[]> sealed = new ArrayList<>();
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
            sealed.addAll(0, List.of(header(fields), SYNC));
            return Content.of(sealed).bytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A file's start, up to its first sync marker. */
    static byte[] header(Map<String, byte[]> fields) throws IOException {
        // A manifest's header holds the table's whole schema.
        int headerBytes =
                fields.values().stream().mapToInt(value -> value.length).sum() + 256;
        Reservation.take(2L * headerBytes);
        ByteArrayOutputStream header = new ByteArrayOutputStream(headerBytes);
        Encoder out = EncoderFactory.get().directBinaryEncoder(header, null);
        out.writeFixed(DataFileConstants.MAGIC);
        out.writeLong(fields.size());
        for (Map.Entry<String, byte[]> field : fields.entrySet()) {
            out.writeString(field.getKey());
            out.writeBytes(field.getValue());
        }
        out.writeLong(0);
        return header.toByteArray();
    }

    private void seal() throws IOException {
        records.flush();
        deflated |= block.size() >= MIN_DEFLATED_BYTES;
        byte[] stored = deflated ? deflate() : block.toByteArray();
        ByteArrayOutputStream framed = new ByteArrayOutputStream(stored.length + 32);
        Encoder out = EncoderFactory.get().directBinaryEncoder(framed, null);
        out.writeLong(count);
        out.writeBytes(stored);
        out.writeFixed(SYNC);
        sealed.add(framed.toByteArray());
        Reservation.take(2L * framed.size());
        block.reset();
        count = 0;
    }

    private byte[] deflate() throws IOException {
        if (block.size() <= QuickDeflater.MAX_BYTES) {
            return QuickDeflater.deflateWhole(block.toByteArray());
        }
        ByteArrayOutputStream stored = new ByteArrayOutputStream(block.size() / 2);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
                OutputStream out = new DeflaterOutputStream(stored, deflater, 8192)) {
            block.writeTo(out);
        }
        return stored.toByteArray();
    }
}
