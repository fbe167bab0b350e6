package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.protocol.Headers;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ContentionTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Parallel parallel = new Parallel(Platform.system());

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void twoOwnersOfOneTableKeepOneHistory() {
        catalog.create("t", Map.of());
        List<Catalog> owners = List.of(patientNode(), patientNode());

        List<Reply> replies = parallel.map(
                IntStream.range(0, 400).boxed().toList(),
                i -> owners.get(i % 2)
                        .handle(catalog.request(
                                Operation.APPEND,
                                "t",
                                TestCatalog.appendOf(catalog.newFile(0)).toString())));

        assertThat(replies).allMatch(reply -> reply.status() == 200);
        List<Snapshot> history = catalog.load("t").snapshots();
        assertThat(history).hasSize(400);
        IntStream.range(1, 400)
                .forEach(i -> assertThat(history.get(i).parentId())
                        .isEqualTo(history.get(i - 1).snapshotId()));
        assertThat(catalog.table("t", "reader").newScan().planFiles()).hasSize(400);
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void strictWritersAllLandBecauseLosersTakeTurns() {
        catalog.owner = patientNode();
        catalog.create("t", Map.of());

        parallel.forEach(IntStream.range(0, 12).boxed().toList(), writer -> {
            Table table = catalog.table("t", "writer-" + writer);
            IntStream.range(0, 4)
                    .forEach(_ ->
                            table.newFastAppend().appendFile(catalog.newFile(0)).commit());
        });

        assertThat(catalog.load("t").snapshots()).hasSize(48);
    }

    @Test
    void aStrictWriterIsNotStarvedByThreadsThatShareItsClient() {
        catalog.create("t", Map.of());
        AtomicBoolean done = new AtomicBoolean();
        DataFile strict = catalog.newFile(1);

        parallel.forEach(IntStream.range(0, 4).boxed().toList(), thread -> {
            while (thread > 0 && !done.get()) {
                catalog.owner.handle(
                        catalog.request(Operation.LOAD_CHANGES, "t", "", catalog.caller("shared", null, null)));
                String body = TestCatalog.appendOf(catalog.newFile(0)).toString();
                catalog.owner.handle(
                        catalog.request(Operation.APPEND, "t", body, catalog.caller("shared", catalog.newKey(), null)));
                Platform.system().after(Duration.ofMillis(5)).join();
            }
            if (thread == 0) {
                try {
                    catalog.table("t", "shared")
                            .newFastAppend()
                            .appendFile(strict)
                            .commit();
                } finally {
                    done.set(true);
                }
            }
        });

        assertThat(catalog.table("t", "reader").newScan().planFiles())
                .anyMatch(task -> task.file().location().equals(strict.location()));
    }

    @Test
    void aWriterThatNeverUsesItsTurnLosesIt() {
        Table table = catalog.create("t", Map.of());
        String stale = appendRequest(table, "t");
        catalog.append("t");
        Caller loser = catalog.caller("loser", catalog.newKey(), null);
        assertThat(catalog.owner
                        .handle(catalog.request(Operation.COMMIT_TABLE, "t", stale, loser))
                        .status())
                .isEqualTo(409);

        catalog.table("t", "loser");
        catalog.append("t");

        assertThat(catalog.load("t").snapshots()).hasSize(2);
    }

    @Test
    void aTransactionChangesAllItsTablesOrNone() {
        Table a = catalog.create("a", Map.of());
        Table b = catalog.create("b", Map.of());
        String stale = transactionOn(a, b);
        catalog.append("b");

        assertThat(catalog.send(Operation.COMMIT_TRANSACTION, "", stale).status())
                .isEqualTo(409);
        assertThat(catalog.load("a").snapshots()).isEmpty();

        b.refresh();
        String fresh = transactionOn(a, b);
        assertThat(catalog.send(Operation.COMMIT_TRANSACTION, "", fresh).status())
                .isEqualTo(204);
        assertThat(catalog.send(Operation.COMMIT_TRANSACTION, "", fresh).headers())
                .containsEntry(Headers.REPLAYED, "true");
        assertThat(catalog.load("a").snapshots()).hasSize(1);
        assertThat(catalog.load("b").snapshots()).hasSize(2);
    }

    @Test
    void transactionsLandAmidAnotherNodesAppends() {
        Map<String, String> rebasing = Map.of(
                "waybill.rebase.enabled",
                "true",
                "waybill.rebase.no-merges",
                "true",
                "waybill.rebase.no-overwrites",
                "true");
        catalog.create("a", rebasing);
        catalog.create("b", rebasing);

        parallel.forEach(IntStream.range(0, 200).boxed().toList(), i -> {
            if (i % 10 == 0) {
                String body = transactionOn(catalog.table("a", "" + i), catalog.table("b", "" + i));
                assertThat(catalog.other
                                .handle(catalog.request(Operation.COMMIT_TRANSACTION, "", body))
                                .status())
                        .isEqualTo(204);
            } else {
                catalog.append(i % 2 == 0 ? "a" : "b");
            }
        });

        assertThat(catalog.table("a", "reader").newScan().planFiles()).hasSize(100);
        assertThat(catalog.table("b", "reader").newScan().planFiles()).hasSize(120);
    }

    private String transactionOn(Table a, Table b) {
        return "{\"table-changes\": [" + appendRequest(a, "a") + "," + appendRequest(b, "b") + "]}";
    }

    private String appendRequest(Table table, String name) {
        Transaction transaction = table.newTransaction();
        transaction.newFastAppend().appendFile(catalog.newFile(0)).commit();
        return TestOperations.requestFor(name, transaction);
    }

    /** None of its turns or tries runs out because the machine is slow. */
    private Catalog patientNode() {
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        return new Catalog(catalog.ledger, catalog.io, settings, new ManualClock(), _ -> Reply.noContent());
    }
}
