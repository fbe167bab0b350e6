package io.waybill.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileIOTest extends FileIOContract {
    @TempDir
    Path directory;

    @Override
    String warehouse() {
        return "file://" + directory;
    }

    @Override
    FileIO open() {
        return Storage.open(warehouse(), Map.of());
    }

    @Test
    void aNodeRefusesSettingsThatWouldFailOrBeIgnoredLater() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Storage.open(List.of(warehouse(), "s3://other"), Map.of()))
                .withMessageContaining("mix S3 and directories");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Storage.open(List.of(warehouse()), Map.of("endpoint", "http://127.0.0.1:9000")))
                .withMessageContaining("'endpoint'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "file:", "file://"})
    void everySpellingIsTheSameFile(String scheme) {
        write(io, scheme + directory + "/file", new byte[] {7});
        assertThat(directory.resolve("file")).hasBinaryContent(new byte[] {7});
    }

    @ParameterizedTest
    @ValueSource(strings = {"warehouse", "gs://bucket/w", "file://host/w", ""})
    void refusesAWarehouseThatItCannotServe(String warehouse) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Storage.open(warehouse, Map.of()))
                .withMessageContaining("io-impl");
    }

    @Test
    void aDraftThatAKillLeftBehindIsNotListed() throws IOException {
        String file = write(io, directory + "/keys/n1", new byte[1]);
        Files.createFile(directory.resolve("keys/." + UUID.randomUUID() + ".tmp"));
        assertThat(io.listPrefix(directory + "/keys/"))
                .extracting(FileInfo::location)
                .containsExactly(file);
    }

    @Test
    void anEmptyMountPointIsAnOutageEvenAfterARestart() throws IOException {
        Path lake = directory.resolve("lake");
        LocalFileIO node = new LocalFileIO();
        node.requireMounted(List.of("file://" + lake), directory.resolve("data"));
        String file = write(node, lake + "/file", new byte[1]);
        Files.move(lake, directory.resolve("volume"));
        Files.createDirectory(lake);

        LocalFileIO restarted = new LocalFileIO();
        restarted.requireMounted(List.of(lake + "/"), directory.resolve("data"));
        for (LocalFileIO each : List.of(node, restarted)) {
            assertThat(List.<ThrowingCallable>of(
                            () -> each.newInputFile(file).exists(),
                            () -> read(each, file),
                            () -> write(each, file, new byte[2]),
                            () -> each.deleteFile(file),
                            () -> each.listPrefix(lake + "/")))
                    .allSatisfy(call -> assertThatThrownBy(call).hasMessageContaining("Mount its volume"));
        }
        Files.delete(lake);
        Files.move(directory.resolve("volume"), lake);
        assertThat(read(restarted, file)).hasSize(1);
    }

    @Test
    void aPurgeDoesNotFollowLinks() throws IOException {
        write(io, directory + "/outside/kept", new byte[1]);
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("table")).resolve("link"), directory.resolve("outside"));
        io.deletePrefix(directory + "/table/");
        assertThat(directory.resolve("outside/kept")).exists();
    }

    @Test
    void aFileOverTheLimitIsRefusedAndNotLeftHalfWritten() throws IOException {
        try (OutputStream out = io.newOutputFile(root + "huge").create()) {
            out.write(1);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> out.write(new byte[WholeFileIO.MAX_FILE_BYTES]))
                    .withMessageContaining("256 MiB");
        }
        assertThat(io.newInputFile(root + "huge").exists()).isFalse();
    }
}
