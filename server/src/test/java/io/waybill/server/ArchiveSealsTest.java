package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster requires the volume on which it has archived, and no other. */
class ArchiveSealsTest {
    private static final long FIRST = 1;
    private static final long RESTORED = 2;

    private final Ledger rows = new MemoryLedger(System::currentTimeMillis);
    private boolean hasArchived;

    @TempDir
    Path directory;

    @Test
    void aNewNodeWithoutTheVolumeArchivesNothing() throws IOException {
        run("n1", FIRST, true);
        unmount();

        assertThatThrownBy(() -> run("n2", FIRST, true)).hasMessageContaining("Mount");
    }

    @Test
    void aRestoredClusterArchivesOnANewVolumeThatTheOperatorHasMarked() throws IOException {
        run("n1", FIRST, true);
        unmount();
        assertThatThrownBy(() -> run("n2", RESTORED, true)).hasMessageContaining("_waybill/mounted");

        Files.createFile(
                Files.createDirectory(directory.resolve("archive/_waybill")).resolve("mounted"));

        assertThatCode(() -> run("n2", RESTORED, true)).doesNotThrowAnyException();
    }

    @Test
    void aFollowerThatIsUpgradedFirstAndLacksTheVolumeDoesNotSealItsOwnDisk() throws IOException {
        try (ArchiveLocation lastRelease = open("n1")) {
            ship(lastRelease, FIRST);
        }
        unmount();
        run("n1", FIRST, false);
        mount();

        assertThatCode(() -> run("n2", FIRST, true)).doesNotThrowAnyException();
    }

    @Test
    void anUpgradedArchiverThatLacksTheVolumeDoesNotSealItsOwnDisk() throws IOException {
        try (ArchiveLocation lastRelease = open("n1")) {
            ship(lastRelease, FIRST);
        }
        unmount();
        assertThatThrownBy(() -> run("n1", FIRST, true)).hasMessageContaining("Mount");
        assertThat(directory.resolve("archive")).isEmptyDirectory();
        mount();

        assertThatCode(() -> run("n2", FIRST, true)).doesNotThrowAnyException();
    }

    private void mount() throws IOException {
        Files.move(directory.resolve("archive"), directory.resolve("mount-point"));
        Files.move(directory.resolve("volume"), directory.resolve("archive"));
    }

    private void unmount() throws IOException {
        Files.move(directory.resolve("archive"), directory.resolve("volume"));
        Files.createDirectory(directory.resolve("archive"));
    }

    private void run(String node, long cluster, boolean ships) {
        Ledger ledger = Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) -> method.getName().equals("cluster")
                        ? Long.toHexString(cluster)
                        : method.invoke(rows, arguments));
        try (ArchiveLocation archive = open(node)) {
            WarehouseSeals seals = archive.seals(ledger);
            seals.agreeWithCluster().join();
            if (ships) {
                archive.config().site().enter(() -> hasArchived);
                ship(archive, cluster);
            }
            seals.agreeWithCluster().join();
        }
    }

    private void ship(ArchiveLocation archive, long cluster) {
        hasArchived = true;
        archive.config().storage().write("clusters/" + DataDirectory.name(cluster), new byte[0]);
    }

    private ArchiveLocation open(String node) {
        return new ArchiveLocation(new NodeConfig(Map.of(
                "node.id",
                "n1",
                "data.dir",
                directory.resolve(node).toString(),
                "members",
                "n1=127.0.0.1:8181:8182",
                "warehouse",
                directory + "/lake",
                "archive.location",
                directory + "/archive")));
    }
}
