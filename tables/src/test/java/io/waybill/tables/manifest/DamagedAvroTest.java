package io.waybill.tables.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.waybill.tables.Refusal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the catalog's reader accepts, Avro's own reads too, and finds the same records in it. */
class DamagedAvroTest {
    private static final byte[] MARKER = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};

    /** As in a manifest, the catalog wants the path and skips most other fields. */
    private static final Schema SCHEMA = new Schema.Parser().parse("""
            {"type":"record","name":"r","fields":[{"name":"path","type":"string"},{"name":"n","type":"int"},
             {"name":"s","type":"string"},{"name":"b","type":["null","bytes"]},
             {"name":"a","type":{"type":"array","items":"long"}},{"name":"m","type":{"type":"map","values":"bytes"}}]}""");

    /** The long paths take a file past the size at which it is held unpacked. */
    @ParameterizedTest
    @CsvSource({
        "null, 1, 20000",
        "deflate, 1, 3000",
        "snappy, 1, 5000",
        "zstandard, 1, 1000",
        "bzip2, 1, 300",
        "deflate, 9000, 1000",
        "snappy, 9000, 1000",
        "zstandard, 9000, 500"
    })
    void aFileThatAvroRejectsIsRefused(String codec, int pathLength, int trials) throws IOException {
        byte[] sound = write(codec, pathLength);
        assertThat(ours(sound)).hasSize(6).isEqualTo(avros(sound));
        Random random = new Random(73);
        for (int trial = 0; trial < trials; trial++) {
            byte[] file = damage(random.nextBoolean() ? sound : damage(sound, random), random);
            List<String> accepted = ours(file);
            if (!accepted.isEmpty()) {
                assertThat(avros(file)).as("trial %d", trial).isEqualTo(accepted);
            }
        }
    }

    @Test
    void recordsBehindAnEmptyBlockAreRefused() throws IOException {
        byte[] sound = write("null", 1);
        byte[] empty = Bytes.concat(new byte[2], MARKER);

        assertThat(ours(splice(sound, Bytes.indexOf(sound, MARKER) + MARKER.length, 0, empty)))
                .isEmpty();
        assertThat(ours(Bytes.concat(sound, empty))).hasSize(6);
    }

    private static byte[] damage(byte[] file, Random random) {
        int at = random.nextInt(file.length);
        byte value = (byte) (random.nextBoolean() ? random.nextInt(8) : file[at] ^ (1 << random.nextInt(8)));
        return switch (random.nextInt(8)) {
            case 0 -> splice(file, at, 0, value);
            case 1 -> splice(file, at, 1);
            default -> splice(file, at, 1, value);
        };
    }

    private static byte[] splice(byte[] file, int at, int removed, byte... inserted) {
        return Bytes.concat(Arrays.copyOf(file, at), inserted, Arrays.copyOfRange(file, at + removed, file.length));
    }

    private static List<String> ours(byte[] file) {
        return Refusal.orNone(() -> AvroFile.open("file", file).read((record, in) -> {
            String path = "";
            for (int i = 0; i < record.fields(); i++) {
                Layout type = record.field(i).resolve(in);
                if (i == 0 && !type.isNull()) {
                    path = in.readString();
                } else {
                    type.skip(in);
                }
            }
            return path;
        }));
    }

    private static List<String> avros(byte[] file) {
        List<String> paths = new ArrayList<>();
        try (var records =
                new DataFileStream<GenericRecord>(new ByteArrayInputStream(file), new GenericDatumReader<>())) {
            records.forEach(record -> paths.add(record.get(0).toString()));
        } catch (IOException | RuntimeException e) {
            paths.add(e.toString());
        }
        return paths;
    }

    private static byte[] write(String codec, int pathLength) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(SCHEMA))) {
            writer.setCodec(CodecFactory.fromString(codec))
                    .setMeta("skipped", "")
                    .create(SCHEMA, file, MARKER);
            for (int i = 0; i < 6; i++) {
                writer.append(new GenericRecordBuilder(SCHEMA)
                        .set("path", "p".repeat(pathLength) + i)
                        .set("n", Integer.MAX_VALUE >> (5 * i))
                        .set("s", "s".repeat(i % 3))
                        .set("b", i == 0 ? null : ByteBuffer.allocate(i % 2))
                        .set("a", List.of(1L, 2L, Long.MIN_VALUE).subList(0, i % 4))
                        .set("m", i % 2 == 0 ? Map.of() : Map.of("k", ByteBuffer.allocate(1)))
                        .build());
                if (i == 2) {
                    writer.sync();
                }
            }
        }
        return file.toByteArray();
    }
}
