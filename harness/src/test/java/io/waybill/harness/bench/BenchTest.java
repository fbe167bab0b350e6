package io.waybill.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.Main;
import io.waybill.client.WaybillCatalog;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.http.Courier;
import io.waybill.harness.http.Relay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.SnapshotUtil;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
    /** A set that no group uses. */
    private static final String IDLE = "{\"count\": 3, \"columns\": [2, 9], \"snapshots\": [1, 3]}";

    @TempDir
    Path folder;

    @Test
    void runsEveryOperationThroughAFaultOnAClusterOfItsOwn() throws IOException {
        var _ = runThroughAFault("/groups/1/tables", "[\"few\", \"<b>\"]");
    }

    @Test
    void runsUnlikeCommitsListingsAndPrincipalsThroughAFault() throws IOException {
        JsonNode report = runThroughAFault(
                "/tables/three",
                "{\"count\": 4, \"columns\": [9, 12], \"snapshots\": [2, 3], \"format\": 3, \"nested\": true, \"namespaces\": 2}",
                "/groups/1/principal",
                "\"etl\"",
                "/groups/1/mix/list",
                "2",
                "/groups/1/mix/create",
                "1",
                "/groups/1/mix/drop",
                "2",
                "/groups/0/tables",
                "[\"few\", \"three\"]",
                "/groups/0/mix/upsert",
                "1",
                "/groups/1/mix/upsert",
                "1",
                "/groups/1/files",
                "3",
                "/groups/1/statistics",
                "true",
                "/groups/1/tables",
                "[\"few\", \"<b>\", \"three\"]");

        assertThat(report.get("errors")).noneMatch(error -> error.toString().matches(".*(40[13]|Forbidden).*"));
        assertThat(report.at("/operations/list/namespace_operations/count").asLong())
                .isPositive();
    }

    /** @param changes of the workload, as pairs of a pointer and its JSON */
    private JsonNode runThroughAFault(String... changes) throws IOException {
        String[] always = {
            "/existing_keys",
            "50000",
            "/blob_latency_ms",
            "[1, 3]",
            "/tables/<b>",
            "{\"count\": 1, \"columns\": [1, 1], \"snapshots\": [0, 0]}",
            "/faults",
            "[{\"at_s\": 3, \"for_s\": 1, \"action\": \"kill\", \"target\": \"leader\"}]"
        };
        Path workload = Workloads.with(folder, ObjectArrays.concat(always, changes, String.class));
        Path page = folder.resolve("report.html");
        Path scratch = folder.resolve("scratch");

        int status =
                bench(workload, "--rehearse=1", "--processes=1", "--dir", scratch, "--json", json(), "--html", page);

        JsonNode report = report();
        assertThat(status).isEqualTo(report.get("retrying_gave_up").asLong() > 0 ? 3 : 0);
        assertThat(report.get("broken_promises").asLong()).isZero();
        assertThat(report.get("offered_commits_per_s").asDouble()).isBetween(15.0, 30.0);
        assertThat(report.get("longest_gap_ms").asLong()).isPositive();
        assertThat(report.at("/groups/1/client").asText()).isEqualTo("native");
        assertThat(report.at("/groups/1/steady_append_p99_ms").isNumber()).isTrue();
        assertThat(report.at("/operations/old_retry/old_retries/count").asLong())
                .isPositive();
        assertThat(report.get("elections").asLong()).isPositive();
        assertThat(report.get("loads_followed").asLong()).isPositive();
        assertThat(report.at("/commits_through_faults/count").asLong()).isPositive();
        assertThat(report.get("unaided_clients").fieldNames())
                .toIterable()
                .isSubsetOf("iceberg_defaults", "iceberg_keyless")
                .isNotEmpty();
        assertThat(Files.readString(page)).contains("kill leader", "&lt;b&gt;").doesNotContain("<b>");
        assertThat(scratch).isEmptyDirectory();
        return report;
    }

    @Test
    void mergesShardsStartedByHandAndNoticesDamageToTheTables() throws IOException {
        Path prepared = folder.resolve("run");
        try (LocalCluster cluster = oneNode();
                RESTCatalog catalog = new RESTCatalog()) {
            Path workload = Workloads.with(folder, "/duration_s", "3", "/tables/idle", IDLE);
            assertThat(bench(workload, "--rehearse=0", "--uri", cluster.uris().getFirst(), "--prepare", prepared))
                    .isZero();
            runShards(prepared);
            assertThat(bench("report", prepared)).isIn(0, 3);

            Run run = new RunFolder(prepared).run();
            catalog.initialize("vandal", cluster.clientProperties());
            Table emptied = catalog.loadTable(Layout.name(run.namespace(), 0));
            emptied.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            Table holed = catalog.loadTable(Layout.name(run.namespace(), 1));
            holed.io().deleteFile(holed.currentSnapshot().manifestListLocation());

            assertThat(bench("report", prepared, "--json", json())).isEqualTo(1);
            assertThat(report().get("breaches").findValuesAsText("kind")).contains("lost", "missing_file");

            catalog.dropTable(Layout.name(run.namespace(), 12), false);
            catalog.loadTable(Layout.name(run.namespace(), 13))
                    .newDelete()
                    .deleteFromRowFilter(Expressions.alwaysTrue())
                    .commit();
            long before = report().get("broken_promises").asLong();
            assertThat(bench("report", prepared, "--json", json())).isEqualTo(1);
            assertThat(report().get("broken_promises").asLong()).isEqualTo(before + 1 + Layout.PARTITIONS);
        }
    }

    @Test
    void noticesASnapshotThatIsLostBehindTheWindowOfAManagedTable() throws IOException {
        Path prepared = folder.resolve("run");
        try (LocalCluster cluster = oneNode();
                WaybillCatalog catalog = new WaybillCatalog()) {
            String appends = "{\"append\": 1}";
            assertThat(bench(
                            Workloads.with(
                                    folder,
                                    "/tables/few/count",
                                    "2",
                                    "/groups/0/mix",
                                    appends,
                                    "/groups/1/mix",
                                    appends),
                            "--table-property=waybill.managed=true",
                            "--table-property=waybill.history.window=2",
                            "--table-property=waybill.history.window-ms=0",
                            "--rehearse=0",
                            "--uri=" + cluster.uris().getFirst(),
                            "--prepare=" + prepared))
                    .isZero();
            runShards(prepared);
            assertThat(bench("report", prepared)).isIn(0, 3);

            catalog.initialize("vandal", cluster.clientProperties());
            Table table =
                    catalog.loadTable(Layout.name(new RunFolder(prepared).run().namespace(), 0));
            long hidden = SnapshotUtil.currentAncestorIds(table).get(5);
            table.expireSnapshots()
                    .expireSnapshotId(hidden)
                    .cleanupLevel(CleanupLevel.NONE)
                    .commit();

            assertThat(bench("report", prepared, "--json", json())).isEqualTo(1);
            assertThat(report().get("breaches").findValuesAsText("kind")).containsExactly("forked_history");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void leadsProcessesThatComeToItAndVoidsARunWhoseFaultNeverCame() throws IOException {
        try (LocalCluster cluster = oneNode()) {
            Path workload = Workloads.with(
                    folder, "/faults", "[{\"at_s\": 1, \"for_s\": 60, \"action\": \"kill\", \"target\": \"leader\"}]");
            String meeting = "http://127.0.0.1:" + cluster.ports().spare(0) + "/secret";
            var leader = inBackground(
                    workload,
                    "--rehearse=0",
                    "--uri",
                    cluster.uris().getFirst(),
                    "--meet",
                    meeting,
                    "--processes=2",
                    "--json",
                    json());

            assertThat(bench("watch", meeting + "s")).as("a wrong password").isEqualTo(1);
            var others = List.of(
                    inBackground("watch", meeting),
                    inBackground("work", meeting, "--shard=1", "--of=2", "--in-flight=500"),
                    inBackground("work", meeting, "--shard=2", "--of=2", "--in-flight=200"));

            assertThat(others.stream().map(CompletableFuture::join)).containsOnly(0);
            assertThat(leader.join()).isIn(0, 3);
            JsonNode report = report();
            assertThat(report.get("void").asBoolean()).isTrue();
            assertThat(report.get("limits").findValuesAsText("what")).contains("operator");
            assertThat(report.at("/generator/in_flight_limit").asInt()).isEqualTo(700);
            assertThat(report.get("machines")).hasSize(3);
            assertThat(Stream.of(
                            "cpu_cores", "to_clients_mb_per_s", "to_storage_mb_per_s", "storage_requests_per_commit"))
                    .allMatch(cost -> report.get("nodes").get(cost).asDouble() > 0);
            assertThat(Stream.of("ledger_reads", "ledger_writes", "allocated_bytes"))
                    .allMatch(count ->
                            report.at("/nodes/counts_per_commit/" + count).asDouble() >= 1);
        }
    }

    @Test
    void aSecondRunTakesTheTablesAsTheFirstLeftThemAndChecksThemInParts() throws IOException {
        try (LocalCluster cluster = oneNode();
                RESTCatalog catalog = new RESTCatalog()) {
            Path workload = Workloads.with(folder, "/duration_s", "3", "/tables/idle", IDLE);
            Path first = folder.resolve("run");
            String uri = "--uri=" + cluster.uris().getFirst();
            assertThat(bench(workload, "--rehearse=0", uri, "--prepare", first)).isZero();
            runShards(first);
            String namespace = new RunFolder(first).run().namespace();
            catalog.initialize("vandal", cluster.clientProperties());
            Table emptied = catalog.loadTable(Layout.name(namespace, 0));
            emptied.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            catalog.dropTable(Layout.name(namespace, 12), false);
            Table holed = catalog.loadTable(Layout.name(namespace, 13));
            holed.io()
                    .deleteFile(holed.currentSnapshot()
                            .allManifests(holed.io())
                            .getFirst()
                            .path());

            assertThat(bench(workload, "--rehearse=0", uri, "--reuse", namespace, "--strict"))
                    .as("other tables")
                    .isEqualTo(1);
            String meeting = "http://127.0.0.1:" + cluster.ports().spare(0) + "/secret";
            var all = List.of(
                    inBackground(
                            workload,
                            "--rehearse=0",
                            uri,
                            "--reuse",
                            namespace,
                            "--meet",
                            meeting,
                            "--processes=2",
                            "--json",
                            json()),
                    inBackground("watch", meeting),
                    inBackground("work", meeting, "--shard=1", "--of=2"),
                    inBackground("work", meeting, "--shard=2", "--of=2"));

            assertThat(all.stream().map(CompletableFuture::join)).containsExactly(1, 0, 0, 0);
            assertThat(report().get("breaches")).singleElement().asString().contains("missing_file", "t13");
            assertThat(report().get("broken_promises").asLong()).isOne();
            assertThat(report().get("errors").toString()).doesNotContain("422");
            assertThat(catalog.tableExists(Layout.name(namespace, 12))).isTrue();
        }
    }

    @Test
    void catchesEachBugThatIsPlantedInFrontOfTheCatalog() throws IOException {
        JsonNode report = runBehind(
                Map.of(
                        "t0",
                        Misconduct.STALLS,
                        "t1",
                        Misconduct.NAMES_A_MISSING_FILE,
                        "t2",
                        Misconduct.IGNORES_THE_BASE,
                        "t3",
                        Misconduct.HIDES_HISTORY),
                1,
                "exponential_jitter");

        assertThat(report.at("/table_waits_ms/t0").asLong()).isGreaterThanOrEqualTo(Misconduct.STALL.toMillis());
        assertThat(report.get("breaches").findValuesAsText("kind"))
                .containsExactlyInAnyOrder("missing_file", "applied_on_another_base", "refused_without_cause");
    }

    @Test
    void aCatalogThatRefusesATablesCommitsFailsTheRun() throws IOException {
        assertThat(runBehind(Map.of("t0", Misconduct.CONFLICTS), 3, "iceberg_default")
                        .get("retrying_gave_up")
                        .asLong())
                .isPositive();
    }

    /** Strict stock writers, on four tables, some of which misbehave while the load runs and not during the check. */
    private JsonNode runBehind(Map<String, Misconduct> byTable, int status, String retry) throws IOException {
        Path prepared = folder.resolve("run");
        Map<String, Misconduct> planted = new ConcurrentHashMap<>();
        try (LocalCluster cluster = oneNode();
                Courier courier = new Courier(Duration.ofMinutes(1));
                Relay relay = new Relay(message -> planted.getOrDefault(
                                message.path().replaceAll(".*/|\\?.*", ""), Misconduct.NONE)
                        .answer(message, sent -> courier.send(cluster.uris().getFirst(), sent)))) {
            Path workload = Workloads.with(
                    folder,
                    "/tables/few/count",
                    "4",
                    "/groups/0/retry",
                    '"' + retry + '"',
                    "/groups/0/zipf",
                    "0",
                    "/groups/0/rate",
                    "[[0, 16]]",
                    "/groups/0/mix",
                    "{\"append\": 2, \"compaction\": 1}",
                    "/groups/0/drop_p",
                    "0",
                    "/groups/0/restart_p",
                    "0",
                    "/groups/1/rate",
                    "[[0, 0]]",
                    "/warmup_s",
                    "0");
            assertThat(bench(workload, "--strict", "--rehearse=0", "--uri", relay.uri(), "--prepare", prepared))
                    .isZero();
            planted.putAll(byTable);
            runShards(prepared);
            planted.clear();
            assertThat(bench("report", prepared, "--json", json())).isEqualTo(status);
            return report();
        }
    }

    private LocalCluster oneNode() {
        return LocalCluster.in(folder.resolve("cluster")).brief().nodes(1).start();
    }

    private static CompletableFuture<Integer> inBackground(Object... arguments) {
        return CompletableFuture.supplyAsync(() -> bench(arguments), task -> new Thread(task).start());
    }

    private static void runShards(Path prepared) throws IOException {
        RunFolder run = new RunFolder(prepared);
        List<CompletableFuture<Integer>> shards = Stream.of(1, 2)
                .map(shard -> inBackground("work", prepared, "--shard", shard, "--of", 2))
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
