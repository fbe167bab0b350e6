package io.waybill.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.DelegateFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SeekableInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the catalog relies on from any FileIO, over any storage. */
abstract class FileIOContract {
    DelegateFileIO io;
    String root;

    abstract String warehouse();

    abstract FileIO open();

    @BeforeEach
    void openInAFreshFolder() {
        io = (DelegateFileIO) open();
        root = warehouse() + "/" + UUID.randomUUID() + "/";
    }

    @AfterEach
    void close() {
        io.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 300_000, 3_000_000, 40_000_000})
    void readsWhatWasWritten(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        write(io, root + "file", bytes);
        assertThat(io.newInputFile(root + "file").getLength()).isEqualTo(size);
        if (size > 0) {
            assertThat(Arrays.mismatch(read(io, root + "file"), bytes)).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b", "a+b", "a%20b", "100%", "day=2027-01-05/x", "<&>\"'", "~*!$(),;:@[]", "größe-表-😀"})
    void namesAreData(String name) {
        write(io, root + name, name.getBytes(UTF_8));
        assertThat(read(io, root + name)).asString(UTF_8).isEqualTo(name);
        assertThat(io.listPrefix(root)).extracting(FileInfo::location).containsExactly(root + name);
        io.deleteFiles(List.of(root + name));
        assertThat(io.newInputFile(root + name).exists()).isFalse();
    }

    @Test
    void aMissingFileIsNotFoundAndCanBeDeleted() {
        assertThat(io.newInputFile(root + "absent").exists()).isFalse();
        assertThatThrownBy(() -> read(io, root + "absent")).isInstanceOf(NotFoundException.class);
        assertThat(io.listPrefix(root)).isEmpty();
        io.deleteFile(root + "absent");
    }

    @Test
    void onlyOverwritesWhenAsked() {
        write(io, root + "file", new byte[] {1, 2});
        assertThatThrownBy(() -> io.newOutputFile(root + "file").create()).isInstanceOf(AlreadyExistsException.class);
        write(io, root + "file", new byte[] {3});
        assertThat(read(io, root + "file")).containsExactly(3);
    }

    @Test
    void seeks() throws IOException {
        write(io, root + "file", new byte[] {0, 1, 2, 3, -1});
        try (SeekableInputStream in = io.newInputFile(root + "file").newStream()) {
            in.seek(3);
            assertThat(List.of(in.read(), in.read(), in.read())).containsExactly(3, 255, -1);
            in.seek(1);
            assertThat(in.readNBytes(2)).containsExactly(1, 2);
            assertThat(in.getPos()).isEqualTo(3);
        }
    }

    @Test
    void purgesMoreThanOnePageAndSparesTheNeighbour() {
        List<String> files = IntStream.range(0, 1100)
                .mapToObj(i -> root + "table/" + i % 7 + "/" + i)
                .gather(Gatherers.mapConcurrent(16, location -> write(io, location, new byte[3])))
                .toList();
        write(io, root + "table2/kept", new byte[1]);
        assertThat(io.listPrefix(root + "table/"))
                .allMatch(file -> file.size() == 3)
                .extracting(FileInfo::location)
                .containsExactlyInAnyOrderElementsOf(files);

        io.deletePrefix(root + "table/");

        assertThat(io.listPrefix(root)).extracting(FileInfo::location).containsExactly(root + "table2/kept");
    }

    static String write(FileIO io, String location, byte[] bytes) {
        try (OutputStream out = io.newOutputFile(location).createOrOverwrite()) {
            out.write(bytes);
            return location;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] read(FileIO io, String location) {
        try (InputStream in = io.newInputFile(location).newStream()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
