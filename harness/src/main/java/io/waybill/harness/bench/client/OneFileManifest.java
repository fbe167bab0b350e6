package io.waybill.harness.bench.client;

import com.google.common.primitives.Bytes;
import io.waybill.tables.manifest.Manifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Manifests that add one file, made from a sample that Iceberg wrote. Its writer spends most of its time on the header. */
final class OneFileManifest {
    private final byte[] header;
    private final byte[] sync;
    private final GenericRecord sample;
    private final GenericDatumWriter<GenericRecord> writer;

    OneFileManifest(PartitionSpec spec, DataFile anyFile) {
        InMemoryOutputFile file = new InMemoryOutputFile("sample.avro");
        try {
            try (ManifestWriter<DataFile> iceberg = ManifestFiles.write(2, spec, file, 1L)) {
                iceberg.add(anyFile);
            }
            byte[] bytes = file.toByteArray();
            sync = Arrays.copyOfRange(bytes, bytes.length - DataFileConstants.SYNC_SIZE, bytes.length);
            header = Arrays.copyOf(bytes, Bytes.indexOf(bytes, sync) + sync.length);
            try (var records =
                    new DataFileStream<GenericRecord>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
                sample = records.next();
            }
            writer = new GenericDatumWriter<>(sample.getSchema());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The file must differ from the sample only in its path and partition. */
    byte[] bytes(DataFile file, long snapshotId) {
        GenericRecord data = copy(sample.get("data_file"));
        GenericRecord partition = copy(data.get("partition"));
        GenericRecord entry = copy(sample);
        partition.put(0, partitionOf(file));
        data.put("partition", partition);
        data.put("file_path", file.location());
        entry.put("data_file", data);
        entry.put("snapshot_id", snapshotId);
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream(header.length + 256);
            Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
            out.writeFixed(header);
            out.writeLong(1);
            out.writeBytes(deflated(entry));
            out.writeFixed(sync);
            return bytes.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Such a manifest's entry in a list. */
    static Manifest listed(String path, long length, DataFile file, long snapshotId, long sequence) {
        ByteBuffer bound = Conversions.toByteBuffer(Types.IntegerType.get(), partitionOf(file));
        return new Manifest(
                path,
                length,
                file.specId(),
                ManifestContent.DATA,
                sequence,
                sequence,
                snapshotId,
                1,
                0,
                0,
                file.recordCount(),
                0L,
                0L,
                List.of(new GenericPartitionFieldSummary(false, false, bound, bound)),
                null,
                null);
    }

    private byte[] deflated(GenericRecord entry) throws IOException {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
                OutputStream out = new DeflaterOutputStream(block, deflater)) {
            Encoder encoder = EncoderFactory.get().binaryEncoder(out, null);
            writer.write(entry, encoder);
            encoder.flush();
        }
        return block.toByteArray();
    }

    private static GenericRecord copy(Object record) {
        return new GenericData.Record((GenericData.Record) record, false);
    }

    private static int partitionOf(DataFile file) {
        return file.partition().get(0, Integer.class);
    }
}
