package io.waybill.catalog;

import static io.waybill.catalog.ForgottenGuardsTest.checkpoint;
import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.protocol.Keys;
import io.waybill.protocol.Problem;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients delete their files at a 400, 403, 404 or 409, so whatever is wrong with a request, live files get a 422. */
class CleanUpStatusTest extends OnOneTable {
    private final DataFile live = file(table);

    enum Fault {
        KEY_MINUTES_AHEAD,
        KEY_WEEKS_AHEAD,
        KEY_OF_VERSION_4,
        MALFORMED_FIELD
    }

    @ParameterizedTest
    @EnumSource
    void aFaultInTheKeyOrTheBody(Fault fault) {
        Prepared rebuilt = Prepared.append(table, live);
        Prepared fresh = Prepared.append(table, file(table));
        land(Prepared.append(table, live));

        assertThat(send(fault, Operation.APPEND, appendOf(live))).isEqualTo(422);
        assertThat(send(fault, Operation.COMMIT_TABLE, rebuilt.request())).isEqualTo(422);
        assertThat(send(fault, Operation.COMMIT_TRANSACTION, rebuilt.asTransaction(NAME)))
                .isEqualTo(422);
        // Nothing is recorded under a key so far ahead, so its request can still land when its time comes.
        int forNewFiles = fault == Fault.KEY_WEEKS_AHEAD ? 422 : 400;
        assertThat(send(fault, Operation.APPEND, appendOf(file(table)))).isEqualTo(forNewFiles);
        assertThat(send(fault, Operation.COMMIT_TRANSACTION, fresh.asTransaction(NAME)))
                .isEqualTo(forNewFiles);
        Lake.assertHolds(table, live);
    }

    @Test
    void aBodyThatIsCutShortMayNameLiveFiles() {
        String body = appendOf(live).toString();

        assertThat(call(Operation.APPEND, body.substring(0, body.length() - 1)).status())
                .isEqualTo(422);
        assertThat(call(Operation.APPEND, "{").status()).isEqualTo(400);
    }

    @Test
    void aStatisticsFileIsLiveToo() {
        long snapshot = land(Prepared.append(table, live)).snapshot().snapshotId();
        String template = """
                {"requirements": [], "updates": [{"action": "set-statistics", "statistics": {"snapshot-id": %d,
                 "statistics-path": "%s", "file-size-in-bytes": 1, "file-footer-size-in-bytes": 1, "blob-metadata": []}}]}""";
        String body = template.formatted(snapshot, Lake.write(table));
        assertThat(call(Operation.COMMIT_TABLE, body).status()).isEqualTo(200);

        assertThat(denied(body)).isEqualTo(422);
        assertThat(denied(template.formatted(snapshot, Lake.write(table)))).isEqualTo(403);
    }

    @Test
    void aFileThatAnotherRequestIsAboutToAdd() {
        land(Prepared.append(table, file(table)));
        List<DataFile> others = Lake.files(table, 9);
        CountDownLatch held = new CountDownLatch(1);
        CountDownLatch go = new CountDownLatch(1);
        catalog.beforeRead = location -> {
            if (location.equals(others.getFirst().location())) {
                held.countDown();
                Uninterruptibles.awaitUninterruptibly(go);
            }
        };
        ObjectNode slow = appendOf(live);
        others.forEach(other -> slow.withArray("data-files").add(appendOf(other).at("/data-files/0")));
        CompletableFuture<Reply> first = CompletableFuture.supplyAsync(
                () -> call(Operation.APPEND, slow), task -> Thread.ofVirtual().start(task));
        try {
            assertThat(Uninterruptibles.awaitUninterruptibly(held, 100, SECONDS))
                    .isTrue();

            assertThat(onTheEmptyTable(live)).isEqualTo(422);
            assertThat(onTheEmptyTable(file(table))).isEqualTo(409);
        } finally {
            go.countDown();
        }
        assertThat(first.join().status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aFileInAManifestOfAnotherRequest(boolean standard, boolean hasBeenRead) {
        land(Prepared.append(table, file(table)));
        List<DataFile> files =
                Stream.concat(Stream.of(live), Lake.files(table, 9).stream()).toList();
        Prepared rival = Prepared.append(table, Map.of(), files);
        String manifest = rival.snapshot().allManifests(catalog.io).getFirst().path();
        ObjectNode append = JsonNodeFactory.instance.objectNode();
        append.putArray("manifests").add(manifest);
        WatchedNode.Gate storage = new WatchedNode.Gate();
        catalog.beforeRead = storage.at((hasBeenRead ? files.getLast().location() : manifest)::equals);
        CompletableFuture<Reply> slow = CompletableFuture.supplyAsync(
                () -> standard ? commit(rival) : call(Operation.APPEND, append),
                task -> Thread.ofVirtual().start(task));
        storage.reached.join();

        int loser = onTheEmptyTable(live);
        storage.open();

        assertThat(List.of(loser, slow.join().status())).isEqualTo(hasBeenRead ? List.of(422, 200) : List.of(409, 422));
    }

    /** A 422 ends its sender's tries, so if both got one, nobody would add the file. */
    @Test
    void ofTwoRequestsThatLoseWithOneFileOneMayTryAgain() throws InterruptedException {
        land(Prepared.append(table, file(table)));
        WatchedNode watched = new WatchedNode(catalog);
        WatchedNode.Gate check = new WatchedNode.Gate();
        WatchedNode.Gate log = new WatchedNode.Gate();
        DataFile[] files = Lake.files(table, 9).toArray(DataFile[]::new);
        catalog.beforeRead = check.at(files[1].location()::equals);
        CompletableFuture<Reply> slow = watched.send(losing(files));
        check.reached.join();
        watched.beforeProposal = () -> log.at(_ -> true).accept("");
        CompletableFuture<Reply> quick = watched.send(losing(files[0]));
        log.reached.join();

        CompletableFuture<Thread> judging = new CompletableFuture<>();
        byte[] hash =
                Hashing.murmur3_128().hashString(files[0].location(), UTF_8).asBytes();
        watched.afterRow = key -> {
            if (Bytes.indexOf(key, Arrays.copyOf(hash, 12)) >= 0) {
                judging.complete(Thread.currentThread());
            }
        };
        check.open();
        while (judging.join().getState() == Thread.State.RUNNABLE) {
            Thread.sleep(1);
        }
        log.open();

        assertThat(List.of(quick.join().status(), slow.join().status())).containsExactly(422, 409);
    }

    private Request losing(DataFile... files) {
        String body = TestCatalog.appendOf(table.spec(), files)
                .putNull("base-snapshot-id")
                .toString();
        return catalog.request(
                Operation.APPEND, NAME.name(), body, catalog.caller(catalog.newKey(), catalog.newKey(), false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatLandedOverADayAgoAfterTheRequestsBase(boolean expired) {
        Prepared rebuilt = Prepared.append(table, live);
        long first = land(Prepared.append(table, live)).snapshot().snapshotId();
        catalog.advance(Duration.ofHours(26));
        call(Operation.APPEND, appendOf(file(table)));
        if (expired) {
            call(Operation.COMMIT_TABLE, """
                    {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": [%d]}]}""".formatted(first));
        }

        assertThat(onTheEmptyTable(live)).isEqualTo(422);
        assertThat(call(Operation.COMMIT_TABLE, rebuilt.request(), catalog.newKey(), false)
                        .status())
                .isEqualTo(422);
        assertThat(onTheEmptyTable(file(table))).isEqualTo(409);
    }

    @Test
    void aMalformedRequestKeepsItsFilesOnceTheTableIsADayOld() {
        land(Prepared.append(table, live));
        catalog.advance(Duration.ofHours(22));
        assertThat(send(Fault.MALFORMED_FIELD, Operation.APPEND, appendOf(file(table))))
                .isEqualTo(400);

        catalog.advance(Duration.ofHours(4));

        assertCannotTell(call(Operation.APPEND, appendOf(live).put("brnach", "x")), "no field brnach");
        assertCannotTell(call(Operation.APPEND, appendOf(file(table)).put("brnach", "x")), "no field brnach");
        assertThat(call(Operation.APPEND, "{\"brnach\": \"x\"}").status())
                .as("a request without files")
                .isEqualTo(400);
    }

    @Test
    void aTableThatHasNeverHadASnapshotHasNoFileAtAnyAge() {
        catalog.advance(Duration.ofHours(26));

        assertThat(send(Fault.MALFORMED_FIELD, Operation.APPEND, appendOf(live)))
                .isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegisterOrAReplacementDoesNotMakeAnOldTableNew(boolean registers) {
        land(Prepared.append(table, live));
        Prepared replacement = replacement(file(table));
        catalog.advance(Duration.ofHours(26));
        if (registers) {
            registerAgain();
        } else {
            TestCatalog.metadata(commit(replacement));
        }

        assertCannotTell(call(Operation.APPEND, appendOf(live).put("brnach", "x")), "may be in the table");
    }

    @Test
    void aDayOldFileIsKeptBesideAMissingFileAndAfterARename() {
        land(Prepared.append(table, live));
        DataFile missing = file(table);
        catalog.io.deleteFile(missing.location());
        catalog.advance(Duration.ofHours(26));

        assertCannotTell(call(Operation.APPEND, TestCatalog.appendOf(table.spec(), live, missing)), "");

        assertThat(call(Operation.RENAME_TABLE, """
                {"source": {"namespace": ["db"], "name": "scans"}, "destination": {"namespace": ["db"], "name": "u"}}""").status()).isEqualTo(204);
        assertCannotTell(call(Operation.APPEND, appendOf(live)), "does not exist");
    }

    @Test
    void aLargeTableTellsItsOldFilesFromOthersInAConflict() {
        List<DataFile> files = Lake.files(table, 100_001);
        land(Prepared.append(table, Map.of(), files));
        catalog.advance(Duration.ofHours(26));

        assertThat(onTheEmptyTable(files.getLast())).isEqualTo(422);
        assertThat(onTheEmptyTable(file(table))).isEqualTo(409);
    }

    /** Waybill's Java client sends this after a conflict, and takes any answer but a 400 for a run that may have landed. */
    @Test
    void aWritersQuestionGetsItsPlainNoOnAnOldTable() {
        land(Prepared.append(table, live));
        catalog.advance(Duration.ofHours(26));
        String question = """
                {"summary": {"waybill.writer": "etl", "waybill.writer-sequence": "1"},
                 "data-files": [{}, {"file-path": "%s"}]}""";

        assertThat(call(Operation.APPEND, question.formatted(Lake.write(table))).status())
                .isEqualTo(400);
        assertCannotTell(call(Operation.APPEND, question.formatted(live.location())), live.location());
    }

    @Test
    void aCommitIsCalledDoneOnlyIfTheBranchHasAllThatItAsksFor() {
        DataFile other = file(table);
        DataFile fresh = file(table);
        land(Prepared.append(table, other));
        Prepared withAProperty = Prepared.append(table, live)
                .then(draft -> draft.updateProperties().set("owner", "etl").commit());
        Prepared withADelete = Prepared.of(
                table,
                draft -> draft.newOverwrite().deleteFile(other).addFile(live).commit());
        Prepared inTwoSteps = Prepared.append(table, live)
                .then(draft -> draft.newAppend().appendFile(fresh).commit());
        land(Prepared.append(table, live));

        assertThat(json(call(Operation.APPEND, appendOf(live)))
                        .at("/error/type")
                        .asText())
                .isEqualTo(Problem.ALREADY_COMMITTED.type());
        assertCannotTell(call(Operation.APPEND, TestCatalog.appendOf(table.spec(), live, fresh)), "1 of these 2");
        assertCannotTell(call(Operation.APPEND, TestCatalog.appendOf(table.spec(), fresh, fresh)), "twice");
        Stream.of(withAProperty, withADelete, inTwoSteps).forEach(it -> assertCannotTell(commit(it), live.location()));
    }

    @Test
    void aTransactionIsNotCalledDoneForOneTablesFiles() {
        land(Prepared.append(table, live));
        Table other = catalog.create("other", Map.of());
        ObjectNode both = Prepared.append(table, live).asTransaction(NAME);
        both.withArray("table-changes")
                .add(Prepared.append(other, file(other))
                        .asTransaction(TableIdentifier.of(TestCatalog.NAMESPACE, "other"))
                        .at("/table-changes/0"));

        assertCannotTell(call(Operation.COMMIT_TRANSACTION, both), live.location());
    }

    @Test
    void anEncryptedBranchMayHaveAnyFile() {
        recreate(3);
        call(Operation.COMMIT_TABLE, """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"encryption.key-id": "m"}},
                 {"action": "add-encryption-key", "encryption-key": {"key-id": "k", "encrypted-key-metadata": "AA=="}}]}""");
        String commit = """
                {"requirements": [], "updates": [
                 {"action": "add-snapshot", "snapshot": {"snapshot-id": %d, "sequence-number": 1, "key-id": "k",
                  "timestamp-ms": %d, "first-row-id": 0, "added-rows": 1, "manifest-list": "%s", "summary": {"operation": "append"}}},
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %1$d}]}""";
        String rebuilt = commit.formatted(2, catalog.ledger.now(), Lake.write(table));
        assertThat(denied(rebuilt)).isEqualTo(403);

        TestCatalog.metadata(
                call(Operation.COMMIT_TABLE, commit.formatted(1, catalog.ledger.now(), Lake.write(table))));

        assertThat(denied(rebuilt)).isEqualTo(422);
        assertThat(call(Operation.COMMIT_TABLE, rebuilt).status())
                .as("a conflict must be free to try again")
                .isEqualTo(409);
    }

    @Test
    void aFileThatLandedOverADayAgoOnAnotherBranch() {
        land(Prepared.append(table, file(table)));
        call(Operation.APPEND, appendOf(live).put("branch", "audit"));
        catalog.advance(Duration.ofHours(26));

        assertThat(send(Fault.MALFORMED_FIELD, Operation.APPEND, appendOf(live)))
                .isEqualTo(422);
        assertThat(onTheEmptyTable(live)).isEqualTo(422);
        assertThat(onTheEmptyTable(file(table))).isEqualTo(409);
        assertThat(call(Operation.APPEND, appendOf(live)).status())
                .as("main may still take it")
                .isEqualTo(200);
    }

    @Test
    void whileStorageRefusesAnIdleBranchOnlyNewFilesGetTheirConflict() {
        land(Prepared.append(table, file(table)));
        call(Operation.APPEND, appendOf(live).put("branch", "idle"));
        table.refresh();
        String list = table.snapshot("idle").manifestListLocation();
        long then = catalog.ledger.now();
        catalog.advance(Duration.ofHours(26));
        catalog.owner = catalog.newNodeThatLists(
                catalog.ledger, it -> it.equals(live.location()) ? then : catalog.ledger.now());
        catalog.unopenable.put(list, "InvalidObjectState");
        List<Prepared> losers = List.of(Prepared.append(table, file(table)), Prepared.append(table, live));
        call(Operation.APPEND, appendOf(file(table)));

        assertThat(losers)
                .map(it -> call(Operation.COMMIT_TABLE, it.request(), catalog.newKey(), false)
                        .status())
                .containsExactly(409, 503);
    }

    @Test
    void aFileThatOnlyATagHasHadForOverADay() {
        tagAndDelete(0);
        String again = Prepared.append(table, live).request().toString();
        catalog.advance(Duration.ofHours(26));

        assertThat(denied(again)).isEqualTo(422);
        assertThat(send(Fault.MALFORMED_FIELD, Operation.APPEND, appendOf(live)))
                .isEqualTo(422);
        assertThat(call(Operation.APPEND, appendOf(live)).status()).isEqualTo(200);
    }

    @Test
    void aFileThatOnlyTheSeventeenthTagHas() {
        tagAndDelete(16);
        catalog.advance(Duration.ofHours(26));

        assertCannotTell(call(Operation.APPEND, appendOf(live).put("brnach", "x")), "may be in the table");
    }

    @Test
    void aFileThatOnlyASnapshotWithoutARefHas() {
        land(Prepared.of(
                table, draft -> draft.newAppend().appendFile(live).stageOnly().commit()));
        catalog.advance(Duration.ofHours(26));

        assertCannotTell(call(Operation.APPEND, appendOf(live).put("brnach", "x")), "may be in the table");
    }

    /** Leaves the file in one tag, whose name comes after those of so many others. */
    private void tagAndDelete(int others) {
        for (int i = 0; i <= others; i++) {
            land(Prepared.append(table, i < others ? file(table) : live));
            table.manageSnapshots()
                    .createTag("t" + (100 + i), table.currentSnapshot().snapshotId())
                    .commit();
        }
        land(Prepared.of(table, draft -> draft.newDelete().deleteFile(live).commit()));
    }

    @Test
    void aFileThatALosingRequestRemovesAndAddsAgain() {
        land(Prepared.append(table, live));
        Prepared loser = Prepared.of(
                        table, draft -> draft.newDelete().deleteFile(live).commit())
                .then(draft -> draft.newAppend().appendFile(live).commit());
        land(Prepared.append(table, file(table)));

        assertCannotTell(commit(loser), live.location());
    }

    @Test
    void aStagedFileGetsAConflictOnlyInItsCherryPick() {
        land(Prepared.append(table, file(table)));
        long staged = land(Prepared.of(
                        table,
                        draft -> draft.newAppend().appendFile(live).stageOnly().commit()))
                .current()
                .snapshots()
                .getLast()
                .snapshotId();
        land(Prepared.append(table, file(table)));
        Prepared pick = Prepared.of(
                table, draft -> draft.manageSnapshots().cherrypick(staged).commit());
        land(Prepared.append(table, file(table)));

        assertThat(onTheEmptyTable(live)).isEqualTo(422);
        assertThat(call(Operation.COMMIT_TABLE, pick.request(), catalog.newKey(), false)
                        .status())
                .isEqualTo(409);
    }

    @Test
    @ExpectedToFail(
            value = "A conflict is compared with the last day's commits and with branches",
            withExceptions = AssertionError.class)
    void aFileThatOnlyATagHasHadForOverADayInAConflict() {
        tagAndDelete(0);
        catalog.advance(Duration.ofHours(26));

        assertThat(onTheEmptyTable(live)).isEqualTo(422);
    }

    @Test
    void aFileThatALosingReplacementAdds() {
        land(Prepared.append(table, live));
        Prepared loser = replacement(live);
        Prepared fresh = replacement(file(table));
        land(Prepared.append(table, file(table)));

        assertCannotTell(commit(loser), live.location());
        assertThat(commit(fresh).status()).isEqualTo(409);
        table.refresh();
        assertThat(commit(replacement(live)).status()).isEqualTo(200);
    }

    private Prepared replacement(DataFile file) {
        Prepared replace = Prepared.of(table, _ -> {});
        replace.commit(
                null,
                TableMetadata.buildFrom(replace.refresh()).removeRef("main").build());
        replace.then(draft -> draft.newAppend().appendFile(file).commit());
        return replace;
    }

    @Test
    void aFileThatLandedOverADayAgoInARequestThatIsDenied() {
        land(Prepared.append(table, live));
        String again = Prepared.append(table, live).request().toString();
        catalog.advance(Duration.ofHours(26));

        assertThat(denied(again)).isEqualTo(422);
    }

    @Test
    void aFileThatLandedOverADayAgoInAMalformedTransaction() {
        land(Prepared.append(table, live));
        ObjectNode again = Prepared.append(table, live).asTransaction(NAME);
        Table other = catalog.create("other", Map.of());
        again.withArray("table-changes")
                .add(Prepared.append(other, file(other))
                        .asTransaction(TableIdentifier.of(TestCatalog.NAMESPACE, "other"))
                        .at("/table-changes/0"));
        catalog.advance(Duration.ofHours(26));

        assertThat(send(Fault.MALFORMED_FIELD, Operation.COMMIT_TRANSACTION, again))
                .isEqualTo(422);
    }

    @Test
    void aFileThatLandedOverADayAgoInARequestThatLosesARace() {
        land(Prepared.append(table, live));
        catalog.advance(Duration.ofHours(26));
        long base = json(call(Operation.APPEND, appendOf(file(table))))
                .get("snapshot-id")
                .asLong();
        call(Operation.APPEND, appendOf(file(table)));

        assertThat(call(Operation.APPEND, appendOf(live).put("base-snapshot-id", base), catalog.newKey(), false)
                        .status())
                .isEqualTo(422);
    }

    @Test
    @ExpectedToFail("A 409 cannot allow for a request with the same files that has yet to arrive")
    void aFileThatALateRequestAdds() {
        Prepared loser = Prepared.append(table, live);
        land(Prepared.append(table, file(table)));

        int refusal = call(Operation.COMMIT_TABLE, loser.request(), catalog.newKey(), false)
                .status();
        int late = call(Operation.APPEND, appendOf(live)).status();

        assertThat(List.of(refusal, late)).isNotEqualTo(List.of(409, 200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFlinkCommitThatIsTooOldForItsRecordDoesNotLandAgain(boolean standard) {
        for (int number = 1; number <= 10; number++) {
            land(Prepared.append(table, checkpoint(number), List.of(number == 1 ? live : file(table))));
        }
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(1)
                .cleanExpiredFiles(false)
                .commit();
        // Earlier releases let its record lapse.
        long id = Names.tableId(catalog.ledger.rows().get(Names.key(NAME)));
        Edit records = new Edit.DeleteRange(
                RowKind.RUN.of(id).pack(), RowKind.RUN.of(id).packEnd());
        catalog.ledger.propose(new Command(null, List.of(), List.of(records))).join();
        Prepared again = Prepared.append(table, checkpoint(1), List.of(live));
        Prepared restarted = Prepared.append(table, checkpoint(1), List.of(file(table)));
        catalog.advance(Duration.ofHours(30));
        ObjectNode append = appendOf(live);
        checkpoint(1).forEach(append.putObject("summary")::put);

        assertThat((standard ? commit(again) : call(Operation.APPEND, append)).status())
                .isEqualTo(422);
        assertThat(commit(restarted).status()).isEqualTo(200);
    }

    private static void assertCannotTell(Reply reply, String words) {
        assertThat(TestCatalog.text(reply)).contains(words);
        assertCannotTell(reply);
    }

    private int onTheEmptyTable(DataFile file) {
        return call(Operation.APPEND, appendOf(file).putNull("base-snapshot-id"), catalog.newKey(), false)
                .status();
    }

    private int denied(String body) {
        Request request = catalog.request(Operation.COMMIT_TABLE, NAME.name(), body);
        return catalog.owner
                .handle(request.by(request.caller().deny("No grant")))
                .status();
    }

    private int send(Fault fault, Operation operation, ObjectNode body) {
        String key = switch (fault) {
            case KEY_MINUTES_AHEAD -> keyAhead(Duration.ofMinutes(6));
            case KEY_WEEKS_AHEAD -> keyAhead(Duration.ofDays(14));
            case KEY_OF_VERSION_4 -> UUID.randomUUID().toString();
            case MALFORMED_FIELD -> catalog.newKey();
        };
        if (fault == Fault.MALFORMED_FIELD) {
            ObjectNode change = body.has("table-changes") ? (ObjectNode) body.at("/table-changes/0") : body;
            change.set("requirements", json("[{\"type\": \"assert-nothing\"}]"));
        }
        return call(operation, body, key, null).status();
    }

    private String keyAhead(Duration lead) {
        return Keys.mint(catalog.ledger.now() + lead.toMillis(), new Random()).toString();
    }
}
