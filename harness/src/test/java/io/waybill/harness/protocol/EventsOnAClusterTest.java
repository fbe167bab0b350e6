package io.waybill.harness.protocol;

import static io.waybill.harness.operations.Operator.waybill;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Lake;
import io.waybill.cli.JavaProcess;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.cli.Main;
import io.waybill.client.Commit;
import io.waybill.client.CursorExpiredException;
import io.waybill.client.Event;
import io.waybill.client.Events;
import io.waybill.client.LoadedTables;
import io.waybill.client.WaybillCatalog;
import io.waybill.harness.operations.Operator;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Followers and loads of several tables, on three processes with authentication. */
@Timeout(600)
class EventsOnAClusterTest {
    private static final String SECRET = UUID.randomUUID().toString();
    private static final String ADMIN = "admin:" + SECRET;
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static LocalCluster cluster;

    private final CloseableGroup opened = new CloseableGroup();
    private final AtomicBoolean working = new AtomicBoolean(true);
    private final AtomicInteger commits = new AtomicInteger();
    private final String team = "team" + UUID.randomUUID().toString().substring(0, 8);
    private final TableIdentifier orders = TableIdentifier.of(team, "orders");
    private final TableIdentifier lines = TableIdentifier.of(team, "lines & 100%+é");
    private WaybillCatalog admin;

    @BeforeAll
    static void startCluster(@TempDir Path dir) {
        cluster =
                LocalCluster.in(dir).brief().config("auth.admin-secret", SECRET).start();
    }

    @BeforeEach
    void createTables() {
        cluster.start();
        admin = client(ADMIN);
        var _ = admin.events().presentCursor();
        admin.createNamespace(orders.namespace());
        admin.createTable(orders, Lake.SCHEMA);
        admin.createTable(lines, Lake.SCHEMA);
    }

    @AfterEach
    void closeClients() throws IOException {
        working.set(false);
        opened.close();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void followersGetEachCommitOnceAndInOrderWhileTheyAndTheLeaderAreKilled() throws IOException {
        String start = admin.events().presentCursor();
        List<Table> tables = List.of(admin.table(orders), admin.table(lines));
        Table third = admin.createTable(TableIdentifier.of(team, "scans"), Lake.SCHEMA);
        appendToAll(tables);
        List<Event> followed = new CopyOnWriteArrayList<>();
        Map<String, List<Long>> loads = new HashMap<>();
        Runnable follow = () -> followed.addAll(admin.events()
                .after(followed.isEmpty() ? start : followed.getLast().cursor(), Duration.ofSeconds(1))
                .events());
        CompletableFuture<?> work = CompletableFuture.allOf(
                repeat(() -> appendToAll(tables)),
                repeat(() -> third.newAppend().commit()),
                repeat(follow),
                repeat(() -> {
                    LoadedTables both = admin.loadTables(List.of(orders, lines));
                    loads.put(
                            both.cursor(),
                            both.tables().stream()
                                    .map(it -> it.currentSnapshot().snapshotId())
                                    .toList());
                }));
        JavaProcess first = commandLineFollower("first", start);
        await().atMost(PATIENCE).until(() -> !cursorsPrintedBy(first).isEmpty());

        LocalService leader = leader();
        leader.kill();
        awaitCommits();
        String afterTheKill = admin.events().presentCursor();
        await().atMost(PATIENCE).until(() -> cursorsPrintedBy(first).contains(afterTheKill));
        first.kill();
        List<String> printed = new ArrayList<>(cursorsPrintedBy(first));
        leader.wipe();
        leader.start().awaitReady();
        JavaProcess second = commandLineFollower("second", printed.getLast());
        awaitCommits();
        working.set(false);
        work.join();

        String end = admin.events().presentCursor();
        while (!followed.getLast().cursor().equals(end)) {
            follow.run();
        }
        await().atMost(PATIENCE).until(() -> cursorsPrintedBy(second).contains(end));
        printed.addAll(cursorsPrintedBy(second));
        assertThat(followed).map(Event::cursor).isEqualTo(printed);
        cluster.nodes().forEach(node -> assertThat(cursorsAt(node, start)).isEqualTo(printed));
        Stream.concat(tables.stream(), Stream.of(third)).forEach(table -> assertHasHistory(table, followed));
        assertThat(loads)
                .isNotEmpty()
                .allSatisfy((cursor, heads) -> assertThat(heads)
                        .isEqualTo(lastTransactionIn(followed.subList(0, printed.indexOf(cursor) + 1))));
        run(ADMIN, "cluster", "hash").output();
    }

    @Test
    void aPrincipalSeesOnlyWhatItMayReadAndNothingFromAfterARevocation() {
        WaybillCatalog reader = client(principalWith("read", "--table", orders.toString()));
        run(ADMIN, "grant", "set", team, "read", "--table", team + ".last").output();
        String start = reader.events().presentCursor();
        appendToAll(List.of(admin.table(orders), admin.table(lines)));
        admin.createNamespace(Namespace.of(team + "-private"));

        Events.Page page = reader.events().after(start, Duration.ZERO);
        assertThat(page.events()).map(Event::name).containsExactly("orders");
        assertThat(admin.events().of(lines).after(start, Duration.ZERO).events())
                .map(Event::name)
                .containsExactly(lines.name());
        assertThat(reader.loadTables(List.of(orders)).cursor()).isEqualTo(page.cursor());
        assertThatThrownBy(() -> reader.loadTables(List.of(orders, lines))).isInstanceOf(ForbiddenException.class);
        assertThatThrownBy(() -> reader.loadTables(List.of(TableIdentifier.of(team, "last"))))
                .isInstanceOf(NoSuchTableException.class);

        var waiting = CompletableFuture.supplyAsync(
                () -> reader.events().after(page.cursor(), PATIENCE), Thread::startVirtualThread);
        run(ADMIN, "grant", "revoke", team, "--table", orders.toString()).output();
        admin.table(orders).newAppend().commit();
        admin.createTable(TableIdentifier.of(team, "last"), Lake.SCHEMA);
        assertThat(waiting.join().events()).map(Event::name).containsExactly("last");
    }

    @Test
    void oneCommandSaysWhoDroppedAColumn() {
        Table table = client(principalWith("write", "--namespace", team)).table(orders);
        String column = table.schema().columns().getLast().name();
        table.updateSchema().deleteColumn(column).commit();
        table.newAppend().commit();

        assertThat(run(ADMIN, "table", "history", orders).output())
                .containsPattern("append .* " + team + "\n")
                .containsPattern(team + " +drop-column " + column);
        assertThat(run(ADMIN, "events", "--table", orders).output().lines())
                .hasSize(3)
                .anyMatch(line -> line.endsWith(team + "  update-table  " + orders + "  drop-column " + column));
        assertThat(run("admin:wrong", "events", "--follow").status()).isEqualTo(1);
        assertThat(run(ADMIN, "events", "--follow", "--after", "yesterday").status())
                .isEqualTo(2);
        assertThat(run(ADMIN, "events", "--since", "yesterday").status()).isEqualTo(2);
    }

    @Test
    void aViewsChangesHaveEvents() {
        String start = admin.events().presentCursor();
        TableIdentifier view = TableIdentifier.of(team, "view");
        TableIdentifier renamed = TableIdentifier.of(team, "renamed");
        admin.buildView(view)
                .withSchema(Lake.SCHEMA)
                .withDefaultNamespace(view.namespace())
                .withQuery("spark", "select 1")
                .create()
                .updateProperties()
                .set("a", "b")
                .commit();
        admin.renameView(view, renamed);
        admin.dropView(renamed);

        List<Event> events =
                admin.events().in(view.namespace()).after(start, Duration.ZERO).events();

        assertThat(events)
                .map(Event::operation)
                .containsExactly("create-view", "update-view", "rename-view", "drop-view");
        assertThat(events.get(2).renamedFrom()).isEqualTo(view);
    }

    @Test
    void aTableLoadedWithOthersKeepsItsMomentUntilItCommits() {
        Table writer = admin.table(orders);
        writer.newAppend().commit();
        Table loaded = admin.loadTables(List.of(orders, lines)).tables().getFirst();
        writer.newAppend().commit();

        assertThat(loaded.snapshots()).hasSize(1);
        loaded.updateProperties().set("a", "b").commit();
        assertThat(loaded.snapshots()).hasSize(2);
    }

    @Test
    void aRestoreKeepsItsBackupsEventsAndRefusesEveryEarlierCursor(@TempDir Path dir) throws IOException {
        String before = admin.events().presentCursor();
        JsonNode saved = json(run(ADMIN, "backup", "save", team, "--json").output());
        Path backup = Files.move(Path.of(saved.path("directory").asText()), dir.resolve("backup"));
        admin.dropTable(orders);

        cluster.nodes().forEach(LocalService::wipe);
        waybill("backup", "restore", backup, "--config", cluster.dir().resolve("n2.properties"))
                .output();
        cluster.start();
        run(ADMIN, "cluster", "take-over", "--halt-running").output();

        Events restored = client(ADMIN).events().in(orders.namespace());
        assertThatThrownBy(() -> restored.after(before, Duration.ZERO)).isInstanceOf(CursorExpiredException.class);
        List<Event> kept = restored.since(Instant.EPOCH).events();
        assertThat(kept).map(Event::operation).containsExactly("create-namespace", "create-table", "create-table");
        // Two of the nodes were filled by a copy from the third.
        cluster.nodes()
                .forEach(node -> assertThat(cursorsAt(node, kept.get(1).cursor()))
                        .containsExactly(kept.get(2).cursor()));
    }

    private static void assertHasHistory(Table table, List<Event> events) {
        table.refresh();
        assertThat(events)
                .filteredOn(
                        it -> it.snapshotId() != null && table.uuid().toString().equals(it.tableUuid()))
                .map(Event::snapshotId)
                .isEqualTo(
                        table.history().stream().map(HistoryEntry::snapshotId).toList());
    }

    /** The snapshots of the last transaction, whose two events must be neighbours. */
    private static List<Long> lastTransactionIn(List<Event> events) {
        List<Event> pair = events.reversed().stream()
                .dropWhile(it -> it.transaction() == null)
                .limit(2)
                .toList()
                .reversed();
        assertThat(pair).map(Event::transaction).containsOnly(pair.getLast().cursor());
        return pair.stream().map(Event::snapshotId).toList();
    }

    private void appendToAll(List<Table> tables) {
        List<AppendFiles> appends = tables.stream().map(Table::newAppend).toList();
        admin.commitAppends(Commit.create(), appends);
        commits.incrementAndGet();
    }

    private void awaitCommits() {
        int before = commits.get();
        await().atMost(PATIENCE).until(() -> commits.get() > before + 20);
    }

    private CompletableFuture<?> repeat(Runnable step) {
        return CompletableFuture.runAsync(
                () -> {
                    while (working.get()) {
                        step.run();
                    }
                },
                Thread.ofPlatform()::start);
    }

    /** It begins at the leader. */
    private JavaProcess commandLineFollower(String name, String after) {
        JavaProcess follower = JavaProcess.tethered(
                cluster.dir().resolve(team + name),
                List.of("-XX:TieredStopAtLevel=1"),
                Main.class,
                "events",
                "--follow",
                "--json",
                "--after=" + after,
                "--uri=" + leader().uri() + "," + uris(),
                "--credential=" + ADMIN);
        follower.start();
        opened.addCloseable((Closeable) follower::kill);
        return follower;
    }

    private static List<String> cursorsPrintedBy(JavaProcess follower) throws IOException {
        // The last line may be half written.
        return Files.readAllLines(follower.log(), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith("{") && line.endsWith("}"))
                .map(line -> json(line).get("cursor").asText())
                .toList();
    }

    private static List<String> cursorsAt(LocalService node, String after) {
        Rest rest = Rest.at(node.uri())
                .with(
                        "Authorization",
                        "Bearer " + run(ADMIN, "principal", "token").output().strip());
        List<String> cursors = new ArrayList<>();
        JsonNode page;
        do {
            page = UpgradeScenario.succeed(
                    rest.get("/v1/events?after=" + (cursors.isEmpty() ? after : cursors.getLast())));
            cursors.addAll(page.get("events").findValuesAsText("cursor"));
        } while (page.get("more").asBoolean());
        return cursors;
    }

    private String principalWith(String level, String scope, String name) {
        JsonNode added = json(run(ADMIN, "principal", "add", team, "--json").output());
        run(ADMIN, "grant", "set", team, level, scope, name).output();
        return added.get("credential").asText();
    }

    private WaybillCatalog client(String credential) {
        Map<String, String> properties = new HashMap<>(cluster.clientProperties());
        properties.putAll(
                Map.of("uri", uris(), "credential", credential, "waybill.read-deadline-ms", "" + PATIENCE.toMillis()));
        WaybillCatalog catalog = WaybillCatalog.builder().build("ours", properties);
        opened.addCloseable(catalog);
        return catalog;
    }

    private static Operator.Result run(String credential, Object... words) {
        return waybill(Stream.concat(Stream.of(words), Stream.of("--uri=" + uris(), "--credential=" + credential))
                .toArray());
    }

    private static LocalService leader() {
        return await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(
                        () -> cluster.node(
                                json(run(ADMIN, "cluster", "status", "--json").out()).findParents("role").stream()
                                        .filter(node ->
                                                node.get("role").asText().equals("leader"))
                                        .findFirst()
                                        .orElseThrow()
                                        .get("id")
                                        .asText()),
                        _ -> true);
    }

    private static String uris() {
        return cluster.uris().stream().map(URI::toString).collect(joining(","));
    }

    private static JsonNode json(String text) {
        return JsonUtil.parse(text, node -> node);
    }
}
