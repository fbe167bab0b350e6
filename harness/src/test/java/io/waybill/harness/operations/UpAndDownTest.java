package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.waybill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.JavaProcess;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Main;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpAndDownTest {
    private final Ports ports = Ports.claimFree();

    @TempDir
    Path dir;

    @AfterEach
    void killLeftovers() {
        LocalCluster.in(dir).build().close();
    }

    @Test
    void upStartsOnlyWhatIsNotRunningAndDownKeepsTheData() throws IOException {
        waybill("up", "--dir", dir, "--port", ports.first(), "--detach").output();
        JsonNode before = clusterJson().path("nodes");
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(Namespace.of("kept"));
        }
        ProcessHandle n2 = ProcessHandle.of(before.at("/1/pid").asLong()).orElseThrow();
        n2.destroyForcibly();
        n2.onExit().join();

        waybill("up", "--dir", dir, "--nodes", 4, "--detach").output();
        JsonNode after = clusterJson().path("nodes");
        assertThat(after.findValuesAsText("id")).containsExactly("n1", "n2", "n3", "n4");
        assertThat(after.get(0)).isEqualTo(before.get(0));
        assertThat(after.at("/1/pid")).isNotEqualTo(before.at("/1/pid"));
        assertThat(Path.of(after.at("/3/data").asText())).isNotEmptyDirectory();
        assertThat(waybill("up", "--dir", dir, "--port", ports.first() + 1).error())
                .contains("was made with --port");

        assertThat(clusterJson().findValues("pid")).hasSize(5).allMatch(this::runsInCluster);
        waybill("down", "--dir", dir).output();
        assertThat(clusterJson().findValues("pid")).noneMatch(this::runsInCluster);
        waybill("up", "--dir", dir, "--detach").output();
        try (RESTCatalog catalog = connect()) {
            assertThat(catalog.listNamespaces()).containsExactly(Namespace.of("kept"));
        }
    }

    @Test
    void upRestoresAClusterWhoseDirectoriesAreGoneAndTakesOver() throws IOException {
        waybill("up", "--dir", dir, "--port", ports.first(), "--nodes", 4, "--detach")
                .output();
        TableIdentifier kept = TableIdentifier.of("depot", "kept");
        TableIdentifier dropped = TableIdentifier.of("depot", "dropped");
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(kept.namespace());
            catalog.createTable(kept, new Schema());
            catalog.createTable(dropped, new Schema());
            assertThat(waybill("up", "--dir", dir, "--restore", "--detach").error())
                    .contains("n1 runs or has data");
            catalog.dropTable(dropped, false);
            LocalCluster.in(dir).build().nodes().forEach(LocalService::wipe);
        }
        Path config = dir.resolve("n1.properties");
        assertThat(waybill("backup", "restore", "--config", config).error()).contains("DIRECTORY or --archive");
        assertThat(waybill("backup", "restore", "--config", config, "--archive", "--to", "2020-01-01T00:00:00Z")
                        .error())
                .contains("goes back only to", "--cluster");
        Path drill = Files.writeString(
                dir.resolve("drill.properties"), Files.readString(config) + "\ndata.dir=" + dir.resolve("drill"));
        assertThat(waybill("backup", "restore", "--config", drill, "--archive", "--drill")
                        .output())
                .contains("is a drill");

        assertThat(waybill("up", "--dir", dir, "--restore", "--detach").output())
                .contains("Restored every commit up to", "depot.kept", "n4 ");
        try (RESTCatalog catalog = connect()) {
            assertThat(catalog.listTables(kept.namespace())).containsExactly(kept);
            catalog.loadTable(kept)
                    .updateProperties()
                    .set("after", "the restore")
                    .commit();
        }
    }

    @Test
    void upRestoresANodeThatHasAlreadyWaitedWithAnEmptyDisk() throws IOException {
        waybill("up", "--dir", dir, "--port", ports.first(), "--nodes", 1, "--detach")
                .output();
        TableIdentifier dropped = TableIdentifier.of("depot", "dropped");
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(dropped.namespace());
            catalog.createTable(dropped, new Schema());
            catalog.dropTable(dropped, false); // which waits for the archive
        }
        LocalService node = LocalCluster.in(dir).build().node("n1");
        node.wipe();
        node.start();
        await().atMost(Duration.ofMinutes(2))
                .until(() -> Files.exists(node.data().resolve("raft")));
        node.kill();

        waybill("up", "--dir", dir, "--restore", "--detach").output();

        try (RESTCatalog catalog = connect()) {
            assertThat(catalog.listNamespaces()).containsExactly(dropped.namespace());
        }
    }

    @Test
    void upLeavesOutTheNodesThatWereRemoved() throws IOException {
        waybill("up", "--dir", dir, "--port", ports.first(), "--nodes", 5, "--detach")
                .output();
        Operator operator = new Operator(LocalCluster.in(dir).build().node("n1").uri());
        operator.run("member", "remove", "n3").output();
        operator.run("member", "remove", "n5").output();
        waybill("down", "--dir", dir).output();

        assertThat(waybill("up", "--dir", dir, "--detach").output())
                .contains("n4 ")
                .doesNotContain("n3 ", "n5 ");
        try (RESTCatalog catalog = connect()) {
            catalog.createNamespace(Namespace.of("serving"));
        }
        assertThat(operator.run("cluster", "status").output()).doesNotContain("n3", "n5");
    }

    @Test
    void aNodeWhoseHttpPortIsBusyExitsSoThatItIsStartedAgain() throws IOException {
        Path config = Files.writeString(dir.resolve("node.properties"), """
                node.id=n1
                members=n1=%s:%d:%d
                data.dir=%s
                warehouse=%s
                """.formatted(
                        Ports.HOST, ports.http(1), ports.raft(1), dir.resolve("data"), dir.resolve("lake")));
        try (var _ = new ServerSocket(ports.http(1), 1, InetAddress.ofLiteral(Ports.HOST))) {
            Operator.Result result = waybill("serve", "--config", config);
            assertThat(result.error()).contains("Cannot listen");
            assertThat(result.status()).isEqualTo(1);
        }
    }

    @Test
    void thePropertyForTheFormatVersionUpgradesTheTable() throws IOException {
        waybill("up", "--dir", dir, "--port", ports.first(), "--nodes", 1, "--detach")
                .output();
        try (RESTCatalog catalog = connect()) {
            TableIdentifier name = TableIdentifier.of("db", "t");
            catalog.createNamespace(name.namespace());
            catalog.createTable(name, Lake.SCHEMA);
            new Operator(LocalCluster.in(dir).build().node("n1").uri())
                    .run("properties", "--table", "db.t", "format-version=3", "owner=sales")
                    .output();
            Table table = catalog.loadTable(name);
            assertThat(TableUtil.formatVersion(table)).isEqualTo(3);
            assertThat(table.properties()).containsKey("owner").doesNotContainKey("format-version");

            Operator operator =
                    new Operator(LocalCluster.in(dir).build().node("n1").uri());
            assertThat(operator.run("properties", "--namespace", "db", "waybill.profile=streaming")
                            .output())
                    .containsPattern("waybill.managed +true +profile");
            assertThat(operator.run("properties", "--table", "db.t").output())
                    .containsPattern("owner +sales +table")
                    .containsPattern("waybill.profile +streaming +namespace db");
        }
    }

    @Test
    void aPortInUseIsNamedAndNothingStarts() throws IOException {
        try (var taken = new ServerSocket(ports.raft(3), 1, InetAddress.ofLiteral(Ports.HOST))) {
            assertThat(waybill("up", "--dir", dir, "--port", ports.first(), "--detach")
                            .error())
                    .contains("Port " + taken.getLocalPort(), "n3", "--port");
        }
        assertThat(LocalCluster.in(dir).build().blob().isRunning()).isFalse();
    }

    @Test
    void downLeavesAloneAProcessThatNowHasANodesPid() throws IOException {
        Process stranger = new ProcessBuilder("sleep", "60").start();
        try {
            String entry =
                    "{\"id\": \"n1\", \"uri\": \"http://x\", \"pid\": %d, \"data\": \"\"}".formatted(stranger.pid());
            Files.writeString(
                    dir.resolve("cluster.json"),
                    "{\"nodes\": [%s], \"port\": %d, \"voters\": 1}".formatted(entry, ports.first()));
            waybill("down", "--dir", dir).output();
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    @Test
    void aClusterInTheForegroundDiesWithItsParent() {
        String[] up = {"up", "--nodes", "1", "--dir", dir.toString(), "--port", "" + ports.first()};
        JavaProcess parent = JavaProcess.tethered(dir.resolve("parent"), List.of(), Main.class, up);
        parent.start();
        await().atMost(Duration.ofMinutes(2)).until(() -> parent.logTail().contains("Ready"));
        LocalCluster cluster = LocalCluster.in(dir).build();
        List<LocalService> children = List.of(cluster.blob(), cluster.node("n1"));
        assertThat(children).allMatch(LocalService::isRunning);

        parent.kill();

        await().atMost(Duration.ofMinutes(1)).until(() -> children.stream().noneMatch(LocalService::isRunning));
    }

    /** A process that has ended keeps its id until it is reaped, and another may then get it. */
    private boolean runsInCluster(JsonNode pid) {
        return ProcessHandle.of(pid.asLong())
                .flatMap(process -> process.info().commandLine())
                .filter(line -> line.contains(dir.toString()))
                .isPresent();
    }

    private JsonNode clusterJson() throws IOException {
        return JsonUtil.mapper().readTree(dir.resolve("cluster.json").toFile());
    }

    private RESTCatalog connect() throws IOException {
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("local", JsonUtil.getStringMap("client", clusterJson()));
        return catalog;
    }
}
