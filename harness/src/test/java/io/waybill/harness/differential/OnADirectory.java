package io.waybill.harness.differential;

import io.waybill.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Tests on a cluster whose warehouse is a directory, where looking for every file after every commit costs little. */
abstract class OnADirectory {
    static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dir) throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .config("warehouse", Files.createDirectory(dir.resolve("lake")).toString())
                .brief()
                .start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }
}
