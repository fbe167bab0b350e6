package io.waybill.tables.files;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.tables.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinksTest {
    @TempDir
    Path directory;

    @BeforeEach
    void link() throws IOException {
        Path data = Files.createDirectories(directory.resolve("disk/data"));
        Path lake = Files.createSymbolicLink(directory.resolve("lake"), directory.resolve("disk"));
        Files.createSymbolicLink(lake.resolve("latest"), data);
        Files.createSymbolicLink(data.resolve("b"), Files.createFile(data.resolve("a")));
        Path otherDisk = Files.createDirectories(directory.resolve("other-disk"));
        Files.createFile(
                Files.createSymbolicLink(lake.resolve("cold"), otherDisk).resolve("c"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"latest/a", "data/b"})
    void aLinkToAFileOfTheWarehouseIsRefused(String name) {
        assertThatThrownBy(() -> check(name, true)).isInstanceOf(Refusal.class).hasMessageContaining("symbolic link");
        assertThatThrownBy(() -> check(name, false)).isInstanceOf(Refusal.class).hasMessageContaining("symbolic link");
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/a", "cold/c"})
    void aFilesOnlyNameInTheWarehouseMayHaveLinks(String name) {
        assertThatCode(() -> check(name, true)).doesNotThrowAnyException();
    }

    private void check(String name, boolean checksDataFiles) {
        String root = "file://" + directory.resolve("lake");
        InMemoryFileIO io = new InMemoryFileIO();
        io.addFile(root + "/" + name, new byte[1]);
        new Warehouse(io, List.of(root), checksDataFiles, new Parallel(Runnable::run), () -> true)
                .checkDataFiles(List.of(root + "/" + name), Map.of())
                .forecast();
    }
}
