package io.waybill.tables.footer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.orc.OrcProto;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer chooses a data file's bytes, so none may fail or hang a node. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedFootersTest {
    private static final String PATH = "s3://footers/table/data/file";

    private final InMemoryFileIO io = new InMemoryFileIO();
    private final Warehouse warehouse =
            new Warehouse(io, List.of("s3://footers"), true, new Parallel(Runnable::run), () -> false);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedFooterShowsNoMoreColumnsThanItHad(boolean isOrc) throws IOException {
        byte[] sound = isOrc ? orc() : parquet();
        assertThat(typesIn(sound)).isEqualTo(Map.of(7, Types.LongType.get()));

        Random random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            byte[] damaged = sound.clone();
            byte[] noise = new byte[1 + random.nextInt(6)];
            random.nextBytes(noise);
            System.arraycopy(noise, 0, damaged, random.nextInt(sound.length - noise.length + 1), noise.length);

            assertThat(typesIn(damaged)).hasSizeLessThan(2);
        }
    }

    private Map<Integer, Type> typesIn(byte[] file) {
        io.addFile(PATH, file);
        return Iterables.getOnlyElement(
                        new Footers(warehouse).of(Stream.of(PATH)).keySet())
                .types(NameMapping::empty);
    }

    private static byte[] parquet() throws IOException {
        List<SchemaElement> schema = List.of(
                new SchemaElement("table").setNum_children(1),
                new SchemaElement("v")
                        .setType(org.apache.parquet.format.Type.INT64)
                        .setField_id(7));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), footer);
        byte[] length = Ints.toByteArray(Integer.reverseBytes(footer.size()));
        return Bytes.concat(footer.toByteArray(), length, "PAR1".getBytes(US_ASCII));
    }

    private static byte[] orc() {
        byte[] footer = OrcProto.Footer.newBuilder()
                .addTypes(OrcProto.Type.newBuilder()
                        .setKind(OrcProto.Type.Kind.STRUCT)
                        .addSubtypes(1)
                        .addFieldNames("v"))
                .addTypes(OrcProto.Type.newBuilder()
                        .setKind(OrcProto.Type.Kind.LONG)
                        .addAttributes(OrcProto.StringPair.newBuilder()
                                .setKey("iceberg.id")
                                .setValue("7")))
                .build()
                .toByteArray();
        byte[] script = OrcProto.PostScript.newBuilder()
                .setFooterLength(footer.length)
                .setMagic("ORC")
                .build()
                .toByteArray();
        return Bytes.concat(footer, script, new byte[] {(byte) script.length});
    }
}
