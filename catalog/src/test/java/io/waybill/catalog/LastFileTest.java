package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A tool that finds a dropped table by listing its folder, as Trino does, finds all of it. */
class LastFileTest extends OnOneTable {
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theNewestFileOfADroppedTableHasEveryCommit(int window) {
        setWindow(window);
        List<Long> all = append(6);

        assertThat(call(Operation.DROP_TABLE, "").status()).isEqualTo(204);

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(all);
        assertThat(newestInFolder().properties()).doesNotContainKey("gc.enabled");
    }

    @Test
    void aWindowsFileIsNotTheLastAndAnUndropBringsTheWindowBack() {
        setWindow(2);
        List<Long> all = append(6);
        table.refresh();

        call(Operation.DROP_TABLE, "");

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(all);
        call(Operation.UNDROP_TABLE, "");
        assertThat(catalog.load(NAME.name()).snapshot(all.getFirst())).isNull();
    }

    /** An engine that purges by the file which it has just loaded would leave a later one behind. */
    @Test
    void aTableWhoseFileIsWholeGetsNoOther() {
        append(6);
        table.refresh();
        String file = catalog.newestMetadataFile();

        assertThat(call(Operation.DROP_TABLE, "").status()).isEqualTo(204);

        assertThat(catalog.newestMetadataFile()).isEqualTo(file);
    }

    @Test
    void anAppendThatOvertakesTheDropIsInItsFile() {
        List<Long> all = new ArrayList<>(append(6));
        Request rival = catalog.request(
                Operation.APPEND, NAME.name(), appendOf(Lake.file(table)).toString());
        AtomicBoolean isFirst = new AtomicBoolean(true);
        catalog.beforeWrite = _ -> {
            if (isFirst.getAndSet(false)) {
                all.add(TestCatalog.json(catalog.other.handle(rival))
                        .required("snapshot-id")
                        .asLong());
            }
        };

        assertThat(call(Operation.DROP_TABLE, "").status()).isEqualTo(204);

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .hasSize(7)
                .isEqualTo(all);
    }

    @Test
    void aLoadThatTheDropOvertakesAddsNoFileOfAWindow() {
        setWindow(2);
        List<Long> all = append(6);
        AtomicBoolean isFirst = new AtomicBoolean(true);
        // A node reads a table once it has resolved the name.
        Catalog slow = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("read") && isFirst.getAndSet(false)) {
                call(Operation.DROP_TABLE, "");
            }
            return method.invoke(catalog.ledger, arguments);
        }));

        assertThat(catalog.get(slow, Operation.LOAD_TABLE, NAME.name(), Map.of())
                        .status())
                .isEqualTo(404);

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(all);
    }

    @Test
    void aTableWhoseFileCannotBeWrittenStaysUnlessTheLossIsAccepted() {
        append(6);
        catalog.beforeWrite = _ -> {
            throw new IllegalStateException("The bucket is gone");
        };

        Reply refused = call(Operation.DROP_TABLE, "");

        assertThat(refused.status()).isEqualTo(503);
        assertThat(TestCatalog.text(refused)).contains("accept-loss=true");
        assertThat(get(Operation.DROP_TABLE, Map.of("accept-loss", "true")).status())
                .isEqualTo(204);
    }

    @Test
    @ExpectedToFail(
            value = "An append writes no metadata file, and the catalog does not see a listing",
            withExceptions = AssertionError.class)
    void theNewestFileOfATableThatIsStillInTheCatalogHasEveryCommit() {
        List<Long> all = append(6);

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(all);
    }

    @Test
    void aRollbackThatFailedDoesNotLandByADropAndARegister() {
        List<Long> all = append(3);
        table.refresh();
        failARollbackTo(all.getFirst());
        checkState(call(Operation.DROP_TABLE, "").status() == 204);

        Reply reply = catalog.register(NAME.name(), catalog.newestMetadataFile());

        assertThat(reply.status()).isEqualTo(400);
        assertThat(TestCatalog.text(reply)).contains("a commit that failed");
    }

    @ParameterizedTest
    @CsvSource({"DROP_TABLE, false", "UNREGISTER_TABLE, false", "DROP_TABLE, true", "UNREGISTER_TABLE, true"})
    void theLastFileOutnumbersThoseOfFailedAndUndoneCommits(Operation leave, boolean awaitsTakeover) {
        List<Long> all = append(3);
        table.refresh();
        failARollbackTo(all.getFirst());
        catalog.files.add(catalog.newestMetadataFile().replaceFirst("/metadata/\\d+", "/metadata/00070"));
        catalog.files.add(table.location() + "/metadata/00090-of-a-copy.metadata.json");
        catalog.owner = catalog.newNodeThatLists(awaitsTakeover ? catalog.asRestored() : catalog.ledger, _ -> 0);
        Request request = catalog.request(leave, NAME.name(), "");

        String reply = TestCatalog.text(catalog.owner.handle(request));

        catalog.files.removeIf(file -> file.contains("of-a-copy"));
        assertThat(catalog.newestMetadataFile()).contains("/00071-");
        assertThat(TestCatalog.text(catalog.newNode().handle(request))).isEqualTo(reply);
        assertThat(TestCatalog.metadata(catalog.register(NAME.name(), catalog.newestMetadataFile()))
                        .currentSnapshot()
                        .snapshotId())
                .isEqualTo(all.getLast());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theLastFileOutnumbersThoseThatGoingBackGaveUp(int laterAppends) {
        List<Long> kept = new ArrayList<>(append(1));
        String earlier = catalog.load(NAME.name()).metadataFileLocation();
        append(8);
        table.refresh();
        overwriteAcceptingLoss(NAME.name(), earlier);
        kept.addAll(append(laterAppends));

        call(Operation.DROP_TABLE, "");

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(kept);
    }

    @Test
    void aStaleCopyThatIsOverwrittenAndDroppedDoesNotOutnumberItsOriginal() {
        List<Long> all = new ArrayList<>(append(1));
        String earlier = catalog.load(NAME.name()).metadataFileLocation();
        all.addAll(append(8));
        table.refresh();
        overwriteAcceptingLoss("copy", earlier);
        overwriteAcceptingLoss("copy", earlier);
        call(Operation.DROP_TABLE, "");

        assertThat(catalog.send(Operation.DROP_TABLE, "copy", "").status()).isEqualTo(204);

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(all);
    }

    @Test
    void theLastFileOutnumbersThoseThatADropAndAnEarlierFileGaveUp() {
        List<Long> kept = append(1);
        String earlier = catalog.load(NAME.name()).metadataFileLocation();
        append(8);
        call(Operation.DROP_TABLE, "");
        overwriteAcceptingLoss(NAME.name(), earlier);

        call(Operation.DROP_TABLE, "");

        assertThat(newestInFolder().snapshots())
                .extracting(Snapshot::snapshotId)
                .isEqualTo(kept);
    }

    @Test
    void theLastFileOutnumbersTheOneThatItsSourceLeftWith() {
        append(1);
        String taken = catalog.load(NAME.name()).metadataFileLocation();
        String left = unregisterTheTable();
        overwriteAcceptingLoss(NAME.name(), taken);
        catalog.table(NAME.name(), "writer")
                .newAppend()
                .appendFile(Lake.file(table))
                .commit();

        call(Operation.DROP_TABLE, "");

        assertThat(catalog.newestMetadataFile()).doesNotContain(left.substring(0, left.lastIndexOf('/') + 6));
    }

    @ParameterizedTest
    @CsvSource({"DROP_TABLE, metadata.json", "DROP_TABLE, gz.metadata.json", "UNREGISTER_TABLE, metadata.json"})
    void theLastFileOutnumbersThoseThatAnotherCatalogGaveUp(Operation leave, String ending) {
        TableMetadata earlier = ofAnotherCatalog();
        writeInAnotherCatalog(earlier, "00009-given-up." + ending, 0);
        registerFromAnotherCatalog(earlier, "moved");
        long appended = catalog.append("moved");

        assertThat(catalog.send(leave, "moved", "").status()).isLessThan(300);

        assertThat(newestInFolder().snapshot(appended)).isNotNull();
    }

    @Test
    void andOneOfAnotherCatalogThatTiesWithItsFirstCommit() {
        TableMetadata taken = ofAnotherCatalog();
        registerFromAnotherCatalog(taken, "moved");
        catalog.table("moved", "writer")
                .newAppend()
                .appendFile(catalog.newFile(0))
                .commit();
        writeInAnotherCatalog(taken, "00003-left-with.metadata.json", 0);

        catalog.send(Operation.DROP_TABLE, "moved", "");

        assertThat(catalog.newestMetadataFile()).contains("/other/t/metadata/00004-");
    }

    @ParameterizedTest
    @ValueSource(strings = {"was only read", "has a live original", "has a live twin", "cannot read the other"})
    void butNotThoseOfAnotherCatalogIfTheTable(String reason) {
        TableMetadata earlier = ofAnotherCatalog();
        long ahead = reason.equals("has a live original") ? 3_600_000 : 0;
        String other = writeInAnotherCatalog(earlier, "00009-original.metadata.json", ahead);
        registerFromAnotherCatalog(earlier, "copy");
        switch (reason) {
            case "has a live twin" -> checkState(catalog.register("twin", other).status() == 200);
            case "cannot read the other" -> catalog.io.addFile(other, new byte[] {'{', '"'});
            default -> {}
        }
        if (reason.equals("was only read")) {
            checkState(catalog.send(Operation.COMMIT_TABLE, "copy", """
                    {"requirements": [], "updates": [{"action": "set-properties", "updates": {"gc.enabled": "false"}}]}""").status() == 200);
        } else {
            catalog.append("copy");
        }

        assertThat(catalog.send(Operation.DROP_TABLE, "copy", "").status()).isEqualTo(204);

        assertThat(catalog.newestMetadataFile()).isEqualTo(other);
    }

    @Test
    void norIfItWasOnlyCompacted() {
        assertOriginalStaysOnTopAfter(1);
    }

    @Test
    @ExpectedToFail(value = "An expired snapshot may have changed rows", withExceptions = AssertionError.class)
    void norIfItsFirstCompactionHasExpired() {
        assertOriginalStaysOnTopAfter(2);
    }

    private void assertOriginalStaysOnTopAfter(int compactions) {
        catalog.owner = catalog.newNodeThatLists(catalog.ledger, _ -> 0);
        DataFile small = catalog.newFile(0);
        Table original = catalog.create("original", Map.of());
        original.newAppend().appendFile(small).commit();
        TableMetadata earlier = catalog.load("original");
        checkState(catalog.send(Operation.UNREGISTER_TABLE, "original", "").status() == 200);
        String other = writeInAnotherCatalog(earlier, "00009-original.metadata.json", 0);
        String taken = writeInAnotherCatalog(earlier, "00002-current.metadata.json", 0);
        overwriteAcceptingLoss("copy", taken);
        catalog.advance(Duration.ofSeconds(1));
        Table copy = catalog.table("copy", "upkeep");
        for (int round = 0; round < compactions; round++) {
            DataFile rewritten = catalog.newFile(0);
            copy.newRewrite().deleteFile(small).addFile(rewritten).commit();
            small = rewritten;
        }
        copy.expireSnapshots()
                .expireSnapshotId(copy.currentSnapshot().parentId())
                .cleanExpiredFiles(false)
                .commit();

        assertThat(catalog.send(Operation.DROP_TABLE, "copy", "").status()).isEqualTo(204);

        assertThat(catalog.newestMetadataFile()).isEqualTo(other);
    }

    @Test
    @ExpectedToFail(value = "It looks just like a table that has gone back", withExceptions = AssertionError.class)
    void aStaleCopyThatWasWrittenToLeavesItsIdleOriginalOnTop() {
        TableMetadata earlier = ofAnotherCatalog();
        String original = writeInAnotherCatalog(earlier, "00009-original.metadata.json", 0);
        registerFromAnotherCatalog(earlier, "copy");
        catalog.append("copy");

        catalog.send(Operation.DROP_TABLE, "copy", "");

        assertThat(catalog.newestMetadataFile()).isEqualTo(original);
    }

    @Test
    @ExpectedToFail(value = "Such a table looks just like a stale copy", withExceptions = AssertionError.class)
    void aTableThatWentBackElsewhereAndWasOnlyReadHereOutnumbersWhatItGaveUp() {
        TableMetadata earlier = ofAnotherCatalog();
        String givenUp = writeInAnotherCatalog(earlier, "00009-given-up.metadata.json", 0);
        registerFromAnotherCatalog(earlier, "moved");

        catalog.send(Operation.DROP_TABLE, "moved", "");

        assertThat(catalog.newestMetadataFile()).isNotEqualTo(givenUp);
    }

    private TableMetadata ofAnotherCatalog() {
        catalog.owner = catalog.newNodeThatLists(catalog.ledger, _ -> 0);
        return TableMetadata.newTableMetadata(
                TestCatalog.SCHEMA, TestCatalog.SPEC, catalog.warehouse + "/other/t", Map.of());
    }

    private String writeInAnotherCatalog(TableMetadata version, String name, long millisLater) {
        String file = version.location() + "/metadata/" + name;
        ObjectNode json = (ObjectNode) TestCatalog.json(TableMetadataParser.toJson(version));
        json.put("last-updated-ms", version.lastUpdatedMillis() + millisLater);
        TableMetadataParser.write(TableMetadataParser.fromJson(json), catalog.io.newOutputFile(file));
        catalog.files.add(file);
        return file;
    }

    private void registerFromAnotherCatalog(TableMetadata version, String name) {
        Reply reply = catalog.register(name, writeInAnotherCatalog(version, "00002-current.metadata.json", 0));
        checkState(reply.status() == 200, TestCatalog.text(reply));
    }

    private void overwriteAcceptingLoss(String name, String file) {
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\", \"overwrite\": true}".formatted(name, file);
        Reply reply = catalog.owner.handle(
                catalog.request(Operation.REGISTER_TABLE, "", body).with(Map.of("accept-loss", "true")));
        checkState(reply.status() == 200, TestCatalog.text(reply));
    }

    private void failARollbackTo(long snapshotId) {
        Catalog dying = catalog.newNode(Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) -> method.getName().equals("propose") && ((Command) arguments[0]).claim() != null
                        ? CompletableFuture.failedFuture(new UnavailableException("Killed before it proposed"))
                        : method.invoke(catalog.ledger, arguments)));
        String rollback = """
                {"requirements": [], "updates": [
                 {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}""".formatted(snapshotId);
        dying.handle(catalog.request(Operation.COMMIT_TABLE, NAME.name(), rollback));
    }

    private void setWindow(int size) {
        table.updateProperties()
                .set("waybill.history.window", "" + size)
                .set("waybill.history.window-ms", "0")
                .commit();
    }

    private List<Long> append(int count) {
        return Stream.generate(() -> TestCatalog.json(call(Operation.APPEND, appendOf(Lake.file(table)))))
                .limit(count)
                .map(receipt -> receipt.required("snapshot-id").asLong())
                .toList();
    }

    private TableMetadata newestInFolder() {
        return TableMetadataParser.read(catalog.io, catalog.newestMetadataFile());
    }
}
