package io.waybill.catalog;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryFileIO;

/** Makes a faulty writer's manifests and lists out of sound ones. */
final class AvroEdits {
    private AvroEdits() {}

    static List<GenericRecord> read(InMemoryFileIO io, String location) {
        List<GenericRecord> records = new ArrayList<>();
        try (var in = open(io, location)) {
            in.forEach(records::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return records;
    }

    static void edit(InMemoryFileIO io, String location, Consumer<List<GenericRecord>> edit) {
        edit(io, location, schema -> schema, edit);
    }

    /** @param schema edits the schema's JSON, and must leave the fields in their places */
    static void edit(
            InMemoryFileIO io, String location, UnaryOperator<String> schema, Consumer<List<GenericRecord>> edit) {
        List<GenericRecord> records = read(io, location);
        edit.accept(records);
        ByteArrayOutputStream edited = new ByteArrayOutputStream();
        try (var in = open(io, location);
                var out = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>())) {
            in.getMetaKeys().stream()
                    .filter(key -> !key.startsWith("avro."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            out.create(new Schema.Parser().parse(schema.apply(in.getSchema().toString())), edited);
            for (GenericRecord record : records) {
                out.append(record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        io.addFile(location, edited.toByteArray());
    }

    private static DataFileStream<GenericRecord> open(InMemoryFileIO io, String location) throws IOException {
        return new DataFileStream<>(io.newInputFile(location).newStream(), new GenericDatumReader<>());
    }
}
