package io.waybill.tables.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.waybill.tables.Refusal;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @ValueSource(strings = {"data/a/below", "loop/a"})
    void anUncheckedNameMayLeadNowhere(String name) throws IOException {
        Files.createSymbolicLink(directory.resolve("lake/loop"), Path.of("loop"));

        assertThatCode(() -> check(name, false)).doesNotThrowAnyException();
    }

    @Test
    void aNameInAClosedDirectoryIsResolvedUpToThat() throws IOException {
        Path closed = failing(directory.resolve("lake/latest/a"), new AccessDeniedException("a"));

        assertThat(Links.realPathOf(closed)).isEqualTo(directory.toRealPath().resolve("disk/data/a"));
    }

    @Test
    void aFailingDiskHidesNoLink() {
        Path link = failing(directory.resolve("lake/data/b"), new FileSystemException("b", null, "Input/output error"));

        assertThatThrownBy(() -> Links.realPathOf(link)).isInstanceOf(StorageException.class);
    }

    /** No mode closes a directory to root, as whom tests may run. */
    private static Path failing(Path path, IOException failure) {
        return Reflection.newProxy(Path.class, (_, method, arguments) -> {
            if (method.getName().equals("toRealPath")) {
                throw failure;
            }
            return method.invoke(path, arguments);
        });
    }

    private void check(String name, boolean checksDataFiles) {
        String root = "file://" + directory.resolve("lake");
        InMemoryFileIO io = new InMemoryFileIO();
        io.addFile(root + "/" + name, new byte[1]);
        new Warehouse(io, List.of(root), checksDataFiles, new Parallel(Runnable::run), () -> true)
                .dataFiles()
                .check(List.of(root + "/" + name), Map.of())
                .forecast();
    }
}
