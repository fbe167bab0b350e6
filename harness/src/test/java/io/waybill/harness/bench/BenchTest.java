package io.waybill.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.Main;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
    @TempDir
    Path folder;

    @Test
    void runsEveryOperationThroughAFaultOnAClusterOfItsOwn() throws IOException {
        Path workload = Workloads.with(
                folder,
                "/existing_keys",
                "50000",
                "/blob_latency_ms",
                "[1, 3]",
                "/tables/<b>",
                "{\"count\": 1, \"columns\": [1, 1], \"snapshots\": [0, 0]}",
                "/groups/1/tables",
                "[\"few\", \"<b>\"]",
                "/faults",
                "[{\"at_s\": 3, \"for_s\": 1, \"action\": \"kill\", \"target\": \"leader\"}]");
        Path page = folder.resolve("report.html");
        Path scratch = folder.resolve("scratch");

        int status =
                bench(workload, "--rehearse=1", "--processes=1", "--dir", scratch, "--json", json(), "--html", page);

        JsonNode report = report();
        assertThat(status).isZero();
        assertThat(report.get("broken_promises").asLong()).isZero();
        assertThat(report.get("offered_commits_per_s").asDouble()).isBetween(15.0, 30.0);
        assertThat(report.get("longest_gap_ms").asLong()).isPositive();
        assertThat(report.at("/groups/1/client").asText()).isEqualTo("native");
        assertThat(report.at("/groups/1/steady_append_p99_ms").isNumber()).isTrue();
        assertThat(report.at("/operations/old_retry/old_retries/count").asLong())
                .isPositive();
        assertThat(Files.readString(page)).contains("kill leader", "&lt;b&gt;").doesNotContain("<b>");
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void mergesShardsStartedByHandAndNoticesDamageToTheTables() throws IOException {
        Path prepared = folder.resolve("run");
        try (LocalCluster cluster = LocalCluster.in(folder.resolve("cluster"))
                        .brief()
                        .nodes(1)
                        .start();
                RESTCatalog catalog = new RESTCatalog()) {
            Path workload = Workloads.with(folder, "/duration_s", "3");
            assertThat(bench(workload, "--rehearse=0", "--uri", cluster.uris().getFirst(), "--prepare", prepared))
                    .isZero();
            runShards(prepared);
            assertThat(bench("report", prepared)).isZero();

            Run run = new RunFolder(prepared).run();
            catalog.initialize("vandal", cluster.clientProperties());
            Table emptied = catalog.loadTable(Layout.name(run.namespace(), 0));
            emptied.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            Table holed = catalog.loadTable(Layout.name(run.namespace(), 1));
            holed.io().deleteFile(holed.currentSnapshot().manifestListLocation());

            assertThat(bench("report", prepared, "--json", json())).isEqualTo(1);
            assertThat(report().get("breaches").findValuesAsText("kind")).contains("lost", "missing_file");
        }
    }

    private static void runShards(Path prepared) throws IOException {
        RunFolder run = new RunFolder(prepared);
        List<CompletableFuture<Integer>> shards = Stream.of(1, 2)
                .map(shard -> CompletableFuture.supplyAsync(
                        () -> bench("work", prepared, "--shard", shard, "--of", 2), task -> new Thread(task).start()))
                .toList();
        Awaitility.await()
                .forever()
                .until(() -> shards.stream().anyMatch(CompletableFuture::isDone)
                        || (run.progress(1).isPresent() && run.progress(2).isPresent()));
        run.postStart(Instant.now().plusMillis(500));
        assertThat(shards.stream().map(CompletableFuture::join)).containsOnly(0);
    }

    private static int bench(Object... arguments) {
        return Main.commandLine(BenchCommand.class)
                .execute(Stream.concat(Stream.of("bench"), Stream.of(arguments).map(Object::toString))
                        .toArray(String[]::new));
    }

    private Path json() {
        return folder.resolve("report.json");
    }

    private JsonNode report() throws IOException {
        return new ObjectMapper().readTree(json().toFile());
    }
}
