package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.waybill.cli.JavaProcess;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Main;
import io.waybill.cli.NodeClient;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbooks in docs/operating/ for a drill, damage, a full disk and the loss of two disks. */
class RecoveryRunbookTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private LocalCluster cluster;
    private Operator operator;
    private LocalService n3;

    @BeforeEach
    void start() {
        cluster = LocalCluster.in(dir).brief().start();
        operator = new Operator(cluster.uris().getFirst());
        n3 = cluster.node("n3");
        createNamespace("before");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aDrillServesTheBackupBesideTheClusterAndMayChangeNothing() throws IOException {
        Path backup = save(operator, "nightly");
        Properties settings = new Properties();
        try (var reader = Files.newBufferedReader(dir.resolve("n1.properties"))) {
            settings.load(reader);
        }
        int port = cluster.ports().spare(0);
        settings.putAll(Map.of(
                "node.id", "drill",
                "members",
                        "drill=127.0.0.1:%d:%d".formatted(port, cluster.ports().spare(1)),
                "data.dir", dir.resolve("drill").toString()));
        settings.remove("node.address");
        Path config = dir.resolve("drill.properties");
        try (var writer = Files.newBufferedWriter(config)) {
            settings.store(writer, null);
        }
        assertThat(waybill("backup", "restore", backup, "--config", config).error())
                .contains("Another cluster runs", "--drill");
        waybill("backup", "restore", backup, "--config", config, "--drill").output();

        JavaProcess node = JavaProcess.tethered(
                dir.resolve("drill"), List.of(), Main.class, "serve", "--config", config.toString());
        node.start();
        try {
            Operator drill = new Operator(URI.create("http://127.0.0.1:" + port));
            await().until(() -> drill.run("cluster", "status").status() == 0);
            assertThat(drill.run("cluster", "status").err()).contains("is a drill");
            assertThat(namespaces(drill)).containsExactly("before");
            NodeClient writer = new NodeClient(List.of(drill.node()), PATIENCE);
            assertThatThrownBy(() -> writer.post("/v1/namespaces", Map.of("namespace", List.of("drilled"))))
                    .hasMessageContaining("is a drill");
            assertThat(metrics(drill)).contains("waybill_deletes_files 0");
            assertThat(metrics(operator)).contains("waybill_deletes_files 1");
        } finally {
            node.kill();
        }
    }

    @Test
    void aDamagedNodeHaltsAndIsWholeAfterARestart() throws Exception {
        save(new Operator(n3.uri()), "flushes");
        for (Path file : MoreFiles.listFiles(n3.data().resolve("store/current"))) {
            if (file.toString().endsWith(".sst")) {
                Files.write(file, new byte[8], StandardOpenOption.WRITE);
            }
        }
        assertThat(new Operator(n3.uri()).run("backup", "save", "damaged").status())
                .isNotZero();
        assertThat(n3.process().awaitStatus(PATIENCE)).isOne();
        assertThat(n3.process().logTail()).contains("is damaged");
        createNamespace("meanwhile");

        n3.start().awaitReady();
        operator.run("cluster", "hash").output();
        assertThat(n3.data()).isDirectoryContaining("glob:**/damaged-*");
    }

    @Test
    void aNodeWithAFullDiskSaysSoAndNeedsOnlyRoom() throws Exception {
        n3.wipe();
        String disk = Files.createDirectories(n3.data()).toString();
        assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk), "Only root can mount a disk");
        try {
            n3.start().awaitReady();
            Path filler = n3.data().resolve("filler");
            fill(filler);
            n3.kill();
            fill(filler);
            n3.start();
            assertThat(n3.process().awaitStatus(PATIENCE)).isNotZero();
            assertThat(Files.readAllLines(n3.process().log()).getLast())
                    .contains("disk is full")
                    .doesNotContain("damaged");

            Files.delete(filler);
            n3.start().awaitReady();
            operator.run("cluster", "hash").output();
            assertThat(n3.data()).isDirectoryNotContaining("glob:**/damaged-*");
        } finally {
            n3.kill();
            assertThat(succeeds("umount", disk)).isTrue();
        }
    }

    @Test
    void theSurvivorOfTwoLostDisksBeginsANewClusterAndKeepsItsAuditLog() throws IOException {
        await().until(() -> namespaces(new Operator(n3.uri())).contains("before"));
        n3.kill();
        createNamespace("lost");
        List.of("n1", "n2").forEach(id -> cluster.node(id).wipe());
        Path audit = Files.createDirectories(n3.data().resolve("audit")).resolve("earlier");
        Files.writeString(audit, "a line");

        n3.start();
        Operator alone = new Operator(n3.uri());
        await().ignoreExceptions().until(() -> metrics(alone).contains("waybill_ready 0"));
        assertThat(alone.run("backup", "save", "running").error()).contains("backup salvage", "auth.off=true");
        n3.kill();
        Path config = Files.writeString(dir.resolve("n3.properties"), "\nauth.off=true\n", StandardOpenOption.APPEND);
        n3.start();
        await().ignoreExceptions().until(() -> metrics(alone).contains("waybill_ready 0"));
        Operator.Result saved = alone.run("backup", "save", "running");
        assertThat(saved.status()).isEqualTo(1);
        assertThat(saved.out()).contains("caveat", "may be missing");
        n3.kill();

        Path backup = dir.resolve("survivor");
        assertThat(waybill("backup", "salvage", backup, "--config", config).output())
                .contains("may be missing");
        Path aside = Files.createDirectory(n3.data().resolve("before-restore"));
        for (String part : List.of("identity", "raft", "store")) {
            Files.move(n3.data().resolve(part), aside.resolve(part));
        }
        waybill("backup", "restore", backup, "--config", config).output();
        cluster.start();

        operator.run("cluster", "hash").output();
        assertThat(namespaces(operator)).containsExactly("before");
        assertThat(metrics(operator)).contains("waybill_deletes_files 0");
        operator.run("cluster", "take-over").output();
        assertThat(metrics(operator)).contains("waybill_deletes_files 1");
        createNamespace("afterwards");
        assertThat(audit).hasContent("a line");
    }

    private void createNamespace(String name) {
        new NodeClient(List.of(operator.node()), PATIENCE).post("/v1/namespaces", Map.of("namespace", List.of(name)));
    }

    private static List<String> namespaces(Operator at) {
        return new NodeClient(List.of(at.node()), PATIENCE)
                .get("/v1/namespaces")
                .path("namespaces")
                .valueStream()
                .map(levels -> levels.get(0).asText())
                .toList();
    }

    private static String metrics(Operator at) throws IOException {
        return Resources.toString(at.node().resolve("/metrics").toURL(), StandardCharsets.UTF_8);
    }

    private static Path save(Operator at, String name) {
        return Path.of(at.json("backup", "save", name).path("directory").asText());
    }

    private static void fill(Path file) {
        try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                out.write(new byte[1 << 20]);
            }
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("No space left");
        }
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException _) {
            return false;
        }
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(PATIENCE);
    }
}
