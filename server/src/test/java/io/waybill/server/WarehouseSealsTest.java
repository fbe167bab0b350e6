package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.storage.LocalFileIO;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseSealsTest {
    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);

    @TempDir
    Path directory;

    @Test
    void anEmptyMountPointIsAnOutageForANewNodeToo() throws IOException {
        Path lake = directory.resolve("lake");
        start("n1", "file://" + lake + "/");
        String file = Files.createFile(lake.resolve("file")).toString();
        Files.move(lake, directory.resolve("volume"));
        Files.createDirectory(lake);

        LocalFileIO joined = start("n2", lake.toString());

        assertThatThrownBy(() -> joined.newInputFile(file).exists()).hasMessageContaining("Mount");
        Files.move(lake, directory.resolve("mount-point"));
        Files.move(directory.resolve("volume"), lake);
        assertThat(joined.newInputFile(file).exists()).isTrue();
    }

    @Test
    void aWarehouseThatIsAddedLaterGetsItsOwnSeal() {
        start("n1", directory + "/lake");

        LocalFileIO restarted = start("n1", directory + "/lake", directory + "/second");

        assertThat(restarted.newInputFile(directory + "/second/file").exists()).isFalse();
    }

    @Test
    void aDirectoryThatTakesNoSealDoesNotKeepTheOthersFromTheirs() throws IOException {
        Path blocked = Files.createFile(directory.resolve("blocked"));

        start("n1", blocked.toString(), directory + "/lake");

        assertThat(directory.resolve("lake/_waybill")).isDirectoryContaining("glob:**/volume-*");
    }

    private LocalFileIO start(String node, String... warehouses) {
        LocalFileIO io = new LocalFileIO();
        io.requireMounted(List.of(warehouses), directory.resolve(node));
        new WarehouseSeals(ledger, io, List.of(warehouses)).agreeWithCluster().join();
        return io;
    }
}
