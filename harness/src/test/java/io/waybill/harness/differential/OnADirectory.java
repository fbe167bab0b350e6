package io.waybill.harness.differential;

import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
        // The rules for deletes need the newest cluster format, with which events begin too.
        await().atMost(Duration.ofSeconds(50))
                .ignoreExceptions()
                .until(() -> cluster.admin().get("/v1/events").has("cursor"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }
}
