package io.waybill.harness.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.OutputFile;

/** The rows of one Parquet file. They follow from its id, so a writer's record need not hold them. */
record Batch(String table, String id, int size) {
    private static final List<String> DEPOTS = List.of("Antwerp", "Felixstowe", "Gdańsk", "Malmö", "Valencia");

    List<Record> rows() {
        Random random = new Random(id.hashCode());
        return IntStream.range(0, size).mapToObj(line -> row(line, random)).toList();
    }

    DataFile writeTo(Table target) {
        OutputFile file = target.io().newOutputFile(target.locationProvider().newDataLocation(id + ".parquet"));
        DataWriter<Record> writer = new GenericFileWriterFactory.Builder(target)
                .dataFileFormat(FileFormat.PARQUET)
                .build()
                .newDataWriter(EncryptedFiles.plainAsEncryptedOutput(file), target.spec(), null);
        try (writer) {
            writer.write(rows());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.toDataFile();
    }

    private Record row(int line, Random random) {
        Record row = GenericRecord.create(Freight.SCHEMA);
        row.setField("batch", id);
        row.setField("line", line);
        row.setField("depot", DEPOTS.get(random.nextInt(DEPOTS.size())));
        row.setField("grams", random.nextLong(100, 30_000));
        return row;
    }
}
