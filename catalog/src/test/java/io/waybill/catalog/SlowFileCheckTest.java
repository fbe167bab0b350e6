package io.waybill.catalog;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit is queued while its files are still being looked for, and others build on it. */
@Timeout(60)
class SlowFileCheckTest {
    private final TestCatalog catalog = new TestCatalog();
    /** A strict commit that is built again might meet a conflict first. */
    private final Table table = catalog.create(
            "t",
            Map.of(
                    "waybill.rebase.enabled",
                    "true",
                    "waybill.rebase.no-merges",
                    "true",
                    "waybill.rebase.no-overwrites",
                    "true"));

    private final DataFile slow = catalog.newFile(0);
    private final DataFile quick = catalog.newFile(0);
    private final CompletableFuture<Void> answer = new CompletableFuture<>();

    enum Way {
        APPEND,
        STANDARD,
        /** Two snapshots, of which the first has the slow file. */
        STACKED,
        /** On a base that is no longer the head. */
        REBASED
    }

    SlowFileCheckTest() {
        // A commit leaves the queue if its check takes seconds, which here it never seems to.
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        catalog.owner = new Catalog(catalog.ledger, catalog.io, settings, new ManualClock(), _ -> Reply.noContent());
        var _ = catalog.load("t");
        catalog.append("t");
        table.refresh();
        catalog.beforeRead = location -> {
            if (location.equals(slow.location())) {
                answer.join();
            }
        };
    }

    @ParameterizedTest
    @EnumSource
    void aFileThatTurnsOutToBeMissingFailsOnlyItsOwnCommit(Way way) {
        Request request = requestFor(way);
        int before = catalog.load("t").snapshots().size();
        catalog.io.deleteFile(slow.location());

        assertThat(commitWithAnotherBehind(request)).isEqualTo(400);

        assertThat(liveFiles()).hasSize(before + 1).contains(quick.location()).doesNotContain(slow.location());
        assertThat(table.snapshots()).hasSize(before + 1);
    }

    @ParameterizedTest
    @EnumSource
    void aFileThatIsFoundLateLands(Way way) {
        assertThat(commitWithAnotherBehind(requestFor(way))).isEqualTo(200);

        assertThat(liveFiles()).contains(slow.location(), quick.location());
    }

    /** Behind a commit that lands, these would get a 422, a 409 and that commit's receipt. */
    @ParameterizedTest
    @CsvSource({"same file, 422", "same base, 400", "same batch, 200"})
    void noAnswerRestsOnACommitThatFails(String clash, int ifSecond) {
        ObjectNode first = clash.equals("same file") ? TestCatalog.appendOf(slow, quick) : TestCatalog.appendOf(slow);
        ObjectNode second = TestCatalog.appendOf(quick);
        if (clash.equals("same base")) {
            second.put("base-snapshot-id", table.currentSnapshot().snapshotId());
        } else if (clash.equals("same batch")) {
            first.putObject("writer").put("name", "w").put("sequence", 1);
            second.set("writer", first.get("writer"));
        }
        catalog.io.deleteFile(slow.location());

        CompletableFuture<Reply> doomed = queue(catalog.request(Operation.APPEND, "t", first.toString()));
        CompletableFuture<Reply> behind = send(catalog.request(
                Operation.APPEND, "t", second.toString(), catalog.caller("strict", catalog.newKey(), false)));
        assertWaiting(behind);
        answer.complete(null);

        assertThat(behind.join().status()).isEqualTo(200);
        // If it is built again after the other, it is the one that repeats a file or a batch.
        assertThat(doomed.join().status()).isIn(400, ifSecond);
        assertThat(liveFiles()).contains(quick.location()).doesNotContain(slow.location());
    }

    @Test
    void aStorageErrorIsNotRecordedAndFailsNoOtherCommit() {
        catalog.beforeRead = catalog.beforeRead.andThen(location -> failOn(slow, location));
        Request request = appendOf(slow);
        CompletableFuture<Reply> first = queue(request);
        CompletableFuture<Reply> second = queue(appendOf(quick));
        answer.complete(null);

        assertThat(first.join().status()).isEqualTo(503);
        assertThat(second.join().status()).isEqualTo(200);
        assertThat(liveFiles()).doesNotContain(slow.location());
        catalog.beforeRead = _ -> {};
        assertThat(catalog.owner.handle(request).status()).isEqualTo(200);
    }

    /** If each were queued, a steady stream of them would have every other commit built again for ever. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterOneFailedCheckTheNextHoldsNobodyUp(boolean storageError) {
        DataFile missing = catalog.newFile(0);
        catalog.io.deleteFile(missing.location());
        catalog.io.deleteFile(slow.location());
        if (storageError) {
            catalog.beforeRead = catalog.beforeRead.andThen(location -> failOn(missing, location));
        }
        assertThat(catalog.owner.handle(appendOf(missing)).status()).isEqualTo(storageError ? 503 : 400);

        CompletableFuture<Reply> doomed = send(appendOf(slow));
        await().until(() -> catalog.reads.contains(slow.location()));
        assertWaiting(doomed);

        assertThat(send(appendOf(quick))).succeedsWithin(Duration.ofSeconds(5)).returns(200, Reply::status);
        answer.complete(null);
        assertThat(doomed.join().status()).isEqualTo(400);
    }

    private int commitWithAnotherBehind(Request request) {
        int before = catalog.load("t").snapshots().size();
        CompletableFuture<Reply> first = queue(request);
        CompletableFuture<Reply> second = queue(appendOf(quick));

        assertWaiting(CompletableFuture.anyOf(first, second));
        assertThat(catalog.load("t").snapshots()).hasSize(before);
        answer.complete(null);
        assertThat(second.join().status()).isEqualTo(200);
        int status = first.join().status();
        assertThat(catalog.other.handle(request).status()).as("its replay").isEqualTo(status);
        return status;
    }

    private Request requestFor(Way way) {
        if (way == Way.APPEND) {
            return appendOf(slow);
        }
        Transaction transaction = table.newTransaction();
        transaction.newAppend().appendFile(slow).commit();
        if (way == Way.STACKED) {
            transaction.newAppend().appendFile(catalog.newFile(0)).commit();
        } else if (way == Way.REBASED) {
            catalog.append("t");
        }
        return catalog.request(Operation.COMMIT_TABLE, "t", TestOperations.requestFor("t", transaction));
    }

    private Request appendOf(DataFile file) {
        return catalog.request(Operation.APPEND, "t", TestCatalog.appendOf(file).toString());
    }

    private CompletableFuture<Reply> send(Request request) {
        return supplyAsync(() -> catalog.owner.handle(request), Thread::startVirtualThread);
    }

    /** Returns once the commit has been built, which its metadata file shows. */
    private CompletableFuture<Reply> queue(Request request) {
        long before = catalog.metadataFiles();
        CompletableFuture<Reply> reply = send(request);
        await().until(() -> catalog.metadataFiles() > before);
        return reply;
    }

    private List<String> liveFiles() {
        table.refresh();
        return Streams.stream(table.newScan().planFiles())
                .map(task -> task.file().location())
                .toList();
    }

    private static void assertWaiting(CompletableFuture<?> reply) {
        assertThat(reply).failsWithin(Duration.ofMillis(200)).withThrowableOfType(TimeoutException.class);
    }

    private static void failOn(DataFile file, String location) {
        if (location.equals(file.location())) {
            throw new IllegalStateException("Storage is down");
        }
    }
}
