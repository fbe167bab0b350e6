package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.events.Events;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.WarehouseId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events, the authors in a table's history, and loads of several tables, on a ledger in memory. */
class EventsTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of());
    private Events events = new Events(catalog.ledger, Platform.system());
    private Predicate<Event.Name> readable = _ -> true;
    private final String start = page(Map.of()).get("cursor").asText();

    @Test
    void aCommitHasOneEventAndItsReplayOrARefusalNone() {
        Caller ann = new Caller("ann", "job", catalog.newKey(), new UUID(0, 0), null);
        String body = TestCatalog.appendOf(catalog.newFile(0)).toString();
        Request append = catalog.request(Operation.APPEND, "t", body, ann);
        long snapshot = json(catalog.owner.handle(append)).get("snapshot-id").asLong();

        assertThat(catalog.other.handle(append).status()).isEqualTo(200);
        assertThat(catalog.send(Operation.APPEND, "t", body).status()).isEqualTo(422);
        assertThat(catalog.send(Operation.DROP_NAMESPACE, "", "").status()).isEqualTo(409);
        catalog.load("t");

        assertThat(after(start)).singleElement().satisfies(event -> {
            assertThat(line(event)).isEqualTo("append db.t");
            assertThat(event.get("snapshot-id").asLong()).isEqualTo(snapshot);
            assertThat(event.get("table-uuid").asText()).isEqualTo(table.uuid().toString());
            assertThat(event.get("principal").asText()).isEqualTo("ann");
            assertThat(event.get("branch").asText()).isEqualTo("main");
            assertThat(event.get("cursor"))
                    .isEqualTo(page(Map.of("wait-ms", "30000")).get("cursor"));
        });
        assertThat(newest(5).get("principals")).isEqualTo(json("{\"" + snapshot + "\": \"ann\"}"));
    }

    @Test
    void eventsSayWhatBecameOfColumnsPropertiesAndRefs() {
        table.updateSchema().addColumn("price", Types.IntegerType.get()).commit();
        table.updateSchema()
                .renameColumn("price", "cost")
                .updateColumn("price", Types.LongType.get())
                .commit();
        table.updateSchema().deleteColumn("cost").commit();
        table.updateProperties().set("password", "hunter2").commit();
        long first = catalog.append("t");
        table.refresh();
        Transaction overwrite = table.newTransaction();
        overwrite.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
        overwrite.newAppend().appendFile(catalog.newFile(0)).commit();
        overwrite.commitTransaction();
        table.manageSnapshots().rollbackTo(first).commit();
        table.newAppend().appendFile(catalog.newFile(0)).toBranch("audit").commit();
        table.newAppend().appendFile(catalog.newFile(0)).stageOnly().commit();
        table.manageSnapshots().removeBranch("audit").commit();

        assertThat(after(start))
                .map(event -> line(event)
                        + (event.has("branch") ? " to " + event.get("branch").asText() : ""))
                .containsExactly(
                        "update-table db.t; add-column price optional int",
                        "update-table db.t; rename-column price cost; alter-column cost optional long",
                        "update-table db.t; drop-column cost",
                        "update-table db.t; set-property password",
                        "append db.t to main",
                        "overwrite db.t to main",
                        "update-table db.t; set-ref main " + first,
                        "append db.t to audit",
                        "append db.t",
                        "update-table db.t; remove-ref audit");
    }

    @Test
    void aCommitThatDiscardsRowsBeforeItAppendsDoesNotPassForAPlainAppend() {
        long first = catalog.append("t");
        catalog.append("t");
        table.refresh();
        Transaction rollback = table.newTransaction();
        rollback.manageSnapshots().rollbackTo(first).commit();
        long afterRollback = commitWithTwoAppends(rollback);
        long plain = commitWithTwoAppends(table.newTransaction());
        TableOperations ops = ((HasTableOperations) table).operations();
        long replacement = commitWithTwoAppends(Transactions.replaceTableTransaction(
                "t",
                ops,
                ops.current()
                        .buildReplacement(
                                table.schema(), table.spec(), table.sortOrder(), table.location(), Map.of())));

        assertThat(after(start).stream().skip(2))
                .map(event -> event.get("snapshot-id") + " " + line(event))
                .containsExactly(
                        afterRollback + " append db.t; set-ref main " + afterRollback,
                        plain + " append db.t",
                        replacement + " append db.t; set-ref main " + replacement);
    }

    @Test
    void aSnapshotsSummaryCannotForgeAnotherKindOfEvent() {
        for (String operation : List.of("drop_table", "nonsense")) {
            ObjectNode request = Prepared.of(
                            table,
                            it -> it.newAppend()
                                    .appendFile(catalog.newFile(0))
                                    .stageOnly()
                                    .commit())
                    .request();
            ObjectNode snapshot = OnOneTable.snapshotIn(request);
            snapshot.withObjectProperty("summary").put("operation", operation);
            request.withArray("updates")
                    .addObject()
                    .put("action", "remove-snapshots")
                    .putArray("snapshot-ids")
                    .add(snapshot.get("snapshot-id"));

            assertThat(catalog.send(Operation.COMMIT_TABLE, "t", request.toString())
                            .status())
                    .isEqualTo(400);
        }
        assertThat(after(start)).isEmpty();
    }

    @Test
    void everyChangeOfANameHasAnEvent() {
        String register = "{\"name\": \"t\", \"overwrite\": true, \"metadata-location\": \"%s\"}"
                .formatted(catalog.load("t").metadataFileLocation());
        rename("t", "t");
        rename("t", "u");
        catalog.send(Operation.DROP_TABLE, "u", "");
        catalog.send(Operation.UNDROP_TABLE, "u", "");
        catalog.send(Operation.UNREGISTER_TABLE, "u", "");
        catalog.create("t", Map.of());
        catalog.send(Operation.REGISTER_TABLE, "", register);
        assertThat(after(start)).allMatch(event -> event.hasNonNull("table-uuid"));
        catalog.send(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"a\", \"b\"]}");
        catalog.send(Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"team\": \"x\"}}");

        assertThat(after(start))
                .map(EventsTest::line)
                .containsExactly(
                        "rename-table db.u from db.t",
                        "drop-table db.u",
                        "undrop-table db.u",
                        "unregister-table db.u",
                        "create-table db.t",
                        "drop-table db.t",
                        "register-table db.t",
                        "create-namespace a",
                        "create-namespace a.b",
                        "update-namespace db; set-property team");
    }

    @Test
    void theCatalogsOwnExpiryHasAnEvent() {
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1000")
                .commit();
        IntStream.range(0, 3).forEach(_ -> catalog.append("t"));
        catalog.advance(Duration.ofHours(3));

        catalog.owner.sweep(_ -> true);

        assertThat(line(after(start).getLast())).isEqualTo("update-table db.t; expire-snapshots 2");
    }

    @Test
    void pagesAreBoundedAndKeepATransactionsEventsTogetherWhileEachEventsCursorResumesJustAfterIt() {
        List<String> names = IntStream.range(0, 70).mapToObj(i -> "t" + i).toList();
        names.forEach(name -> catalog.create(name, Map.of()));
        String created = page(Map.of()).get("cursor").asText();
        IntStream.range(0, 20).forEach(round -> setInAll(names, round));

        JsonNode first = page(Map.of("after", created));
        JsonNode second = page(Map.of("after", first.get("cursor").asText()));

        assertThat(List.of(first, second))
                .map(it -> it.get("events").size() + " " + it.get("more"))
                .containsExactly("1050 true", "350 false");
        List<JsonNode> last = second.get("events").valueStream().toList();
        for (int i = 0; i < last.size(); i += 23) {
            assertThat(last.get(i).get("transaction"))
                    .isEqualTo(last.get(i / 70 * 70 + 69).get("cursor"));
            assertThat(after(last.get(i).get("cursor").asText())).isEqualTo(last.subList(i + 1, last.size()));
        }
    }

    @Test
    void aFilterThatMatchesNothingStillAdvancesTheCursorFromFarBehind() {
        IntStream.range(0, 1100).forEach(_ -> catalog.send(Operation.UPDATE_NAMESPACE, "", "{}"));
        JsonNode present = page(Map.of());

        assertThat(page(Map.of("after", start, "namespace", "d"))).isEqualTo(present);
        assertThat(page(Map.of("after", start, "namespace", "db", "name", "u"))).isEqualTo(present);
        assertThat(page(Map.of("after", start, "namespace", "db")).get("events"))
                .hasSize(1000);
    }

    @Test
    void aFollowerThatIsBehindIsNotHeldBackByAnOverload() {
        IntStream.range(0, 1100).forEach(_ -> catalog.send(Operation.UPDATE_NAMESPACE, "", "{}"));
        AtomicBoolean gaveWay = new AtomicBoolean();
        events = new Events(
                catalog.ledger,
                Platform.system(
                        () -> {
                            gaveWay.set(true);
                            return Duration.ofMinutes(1);
                        },
                        () -> Runnable::run));

        assertThat(after(start)).hasSize(1000);
        assertThat(gaveWay).isFalse();
    }

    @Test
    void aFollowerLearnsNoNameThatItMayNotRead() {
        rename("t", "secret");
        catalog.append("secret");
        rename("secret", "u");
        catalog.create("secret", Map.of());
        readable = name -> !name.name().equals("secret");

        assertThat(after(start)).map(EventsTest::line).containsExactly("rename-table db.t", "rename-table db.u");
        assertThat(page(Map.of("after", start, "namespace", "db", "name", "secret")))
                .isEqualTo(page(Map.of()));
    }

    @Test
    void aCursorIsRefusedExactlyWhenAnEventAfterItHasLapsed() {
        catalog.append("t");
        catalog.advance(Duration.ofHours(23));
        String caughtUp = after(start).getFirst().get("cursor").asText();

        catalog.advance(Duration.ofDays(9));
        catalog.append("t");

        assertThat(error(Map.of("after", start))).isEqualTo("410 CursorExpiredException");
        assertThat(after(caughtUp)).hasSize(1);
        assertThat(page(Map.of("since-ms", "0")).get("events")).containsExactlyElementsOf(after(caughtUp));
    }

    @Test
    void aCursorFromAnotherHistoryIsRefusedBeforeAndAfterThisOneHasGotAsFar() {
        catalog.append("t");
        Map<String, String> foreign =
                Map.of("after", page(Map.of()).get("cursor").asText());
        events = new Events(new TestCatalog().ledger, Platform.system());
        assertThat(error(foreign)).isEqualTo("410 CursorExpiredException");

        TestCatalog longer = new TestCatalog(Duration.ofMinutes(1));
        IntStream.range(0, 5).forEach(i -> longer.create("t" + i, Map.of()));
        events = new Events(longer.ledger, Platform.system());
        assertThat(error(foreign)).isEqualTo("410 CursorExpiredException");
    }

    @Test
    void followersBeyondTheLimitAreRefusedAndOneCommitWakesAllTheOthers() {
        Semaphore arrived = new Semaphore(0);
        Set<Thread> seen = ConcurrentHashMap.newKeySet();
        events = new Events(
                before("sync", catalog.ledger, () -> arrived.release(seen.add(Thread.currentThread()) ? 1 : 0)),
                Platform.system());
        List<CompletableFuture<JsonNode>> waiting = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> page(Map.of("after", start, "wait-ms", "999999999")), Platform.system()))
                .limit(1024)
                .toList();
        arrived.acquireUninterruptibly(waiting.size());

        assertThat(error(Map.of())).isEqualTo("429 TooManyRequestsException");
        catalog.append("t");

        assertThat(waiting).allMatch(answer -> answer.join().get("events").size() == 1);
        assertThat(page(Map.of("after", page(Map.of()).get("cursor").asText(), "wait-ms", "30"))
                        .get("events"))
                .isEmpty();
    }

    @Test
    void aNodeThatLagsCatchesUpBeforeItJudgesACursor() {
        catalog.append("t");
        String ahead = page(Map.of()).get("cursor").asText();
        long snapshot = catalog.append("t");
        Ledger behind = new TestCatalog().ledger;
        AtomicBoolean synced = new AtomicBoolean();
        Ledger lagging = Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) -> method.invoke(synced.get() ? catalog.ledger : behind, arguments));
        events = new Events(before("sync", lagging, () -> synced.set(true)), Platform.system());

        assertThat(after(ahead)).map(event -> event.get("snapshot-id").asLong()).containsExactly(snapshot);
    }

    @Test
    void aStoppingNodeSendsItsFollowersAway() {
        events.stop();

        assertThatThrownBy(() -> page(Map.of("after", start, "wait-ms", "30000")))
                .isInstanceOf(UnavailableException.class);
    }

    @ParameterizedTest
    @CsvSource({"after,''", "after,x", "after,0-1-2-99999999999", "wait-ms,-1", "wait-ms,soon", "since-ms,1e3", "name,t"
    })
    void aMalformedParameterIsRefused(String name, String value) {
        assertThat(error(Map.of(name, value))).isEqualTo("400 BadRequestException");
    }

    @Test
    void historyKeepsADroppedColumnPastEventsAndManyOtherChanges() {
        table.updateSchema().deleteColumn("id").commit();
        IntStream.range(0, 150).forEach(round -> setInAll(List.of("t"), round));
        catalog.advance(Duration.ofDays(30));

        assertThat(newest(1).get("alterations"))
                .map(EventsTest::changes)
                .containsExactly("; drop-column id", "; set-property round");
        assertThat(newest(1000).get("alterations")).hasSize(101);
    }

    @Test
    void aChangeOfManyColumnsIsDescribedInPartWithItsDropsFirst() {
        UpdateSchema wide = table.updateSchema();
        IntStream.range(0, 300).forEach(i -> wide.addColumn("c" + i, Types.LongType.get()));
        wide.deleteColumn("id").commit();

        assertThat(changes(after(start).getFirst()))
                .startsWith("; drop-column id; add-column c0")
                .endsWith("; more 201");
    }

    @Test
    void tablesLoadedTogetherShowOneMomentAndItsCursorThoughATransactionLandsBeforeEveryRead() {
        catalog.create("u", Map.of());
        List<String> cursors = new ArrayList<>();
        AtomicBoolean frozen = new AtomicBoolean();
        Ledger busy = Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            // A ledger in memory freezes its view by a lock, which this thread would pass.
            if (frozen.getAndSet(true)) {
                return method.invoke(catalog.ledger, arguments);
            }
            setInAll(List.of("t", "u"), cursors.size());
            cursors.add(page(Map.of()).get("cursor").asText());
            Object result = method.invoke(catalog.ledger, arguments);
            frozen.set(false);
            return result;
        });

        JsonNode loaded = json(catalog.newNode(busy).handle(loadOf(List.of("u", "t"))));

        int round = cursors.indexOf(loaded.get("cursor").asText());
        assertThat(loaded.get("tables"))
                .map(it -> it.at("/metadata/properties/round").asInt())
                .containsExactly(round, round);
        assertThat(loaded.at("/tables/1/metadata/table-uuid").asText())
                .isEqualTo(table.uuid().toString());
    }

    @Test
    void aLoadOfSeveralTablesIsRefusedWholeIfOneIsMissingOrTheyAreTooMany() {
        assertThat(List.of(List.of("t", "absent"), List.<String>of(), Collections.nCopies(101, "t")))
                .map(names -> catalog.owner.handle(loadOf(names)).status())
                .containsExactly(404, 400, 400);
    }

    private static Ledger before(String call, Ledger ledger, Runnable step) {
        return Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals(call)) {
                step.run();
            }
            return method.invoke(ledger, arguments);
        });
    }

    private Request loadOf(List<String> names) {
        return catalog.request(
                Operation.LOAD_TABLES,
                "",
                "{\"identifiers\": %s}"
                        .formatted(names.stream().map(EventsTest::identifier).toList()));
    }

    private void setInAll(List<String> names, int round) {

        List<String> changes = names.stream()
                .map(name -> """
                {"identifier": %s, "requirements": [], "updates": [{"action": "set-properties", "updates": {"round": "%d"}}]}""".formatted(identifier(name), round))
                .toList();
        assertThat(catalog.send(Operation.COMMIT_TRANSACTION, "", "{\"table-changes\": " + changes + "}")
                        .status())
                .isEqualTo(204);
    }

    private long commitWithTwoAppends(Transaction transaction) {
        transaction.newAppend().appendFile(catalog.newFile(0)).commit();
        transaction.newAppend().appendFile(catalog.newFile(0)).commit();
        transaction.commitTransaction();
        table.refresh();
        return table.currentSnapshot().snapshotId();
    }

    private void rename(String from, String to) {
        catalog.send(
                Operation.RENAME_TABLE,
                "",
                "{\"source\": %s, \"destination\": %s}".formatted(identifier(from), identifier(to)));
    }

    private static String identifier(String name) {
        return "{\"namespace\": [\"db\"], \"name\": \"" + name + "\"}";
    }

    private JsonNode newest(int count) {
        return json(catalog.get(catalog.other, Operation.LOAD_CHANGES, "t", Map.of("newest", "" + count)));
    }

    private Reply read(Map<String, String> parameters) {
        return events.read(WarehouseId.FIRST, parameters, () -> readable, new CompletableFuture<>());
    }

    private String error(Map<String, String> parameters) {
        Reply reply = read(parameters);
        return reply.status() + " " + json(reply).at("/error/type").asText();
    }

    private JsonNode page(Map<String, String> parameters) {
        Reply reply = read(parameters);
        assertThat(reply.status()).as(() -> text(reply)).isEqualTo(200);
        return json(reply);
    }

    private List<JsonNode> after(String cursor) {
        return page(Map.of("after", cursor)).get("events").valueStream().toList();
    }

    private static String line(JsonNode event) {
        String former = event.has("renamed-from") ? " from " + name(event.get("renamed-from")) : "";
        return event.get("operation").asText() + " " + name(event) + former + changes(event);
    }

    private static String name(JsonNode json) {
        String namespace =
                json.get("namespace").valueStream().map(JsonNode::asText).collect(joining("."));
        return json.get("name").isNull()
                ? namespace
                : namespace + "." + json.get("name").asText();
    }

    private static String changes(JsonNode holder) {
        return holder.path("changes")
                .valueStream()
                .map(change -> change.valueStream().map(JsonNode::asText).collect(joining(" ", "; ", "")))
                .collect(joining());
    }
}
