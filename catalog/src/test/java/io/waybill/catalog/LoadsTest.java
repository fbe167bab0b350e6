package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadsTest extends OnOneTable {
    private final AtomicInteger threads = new AtomicInteger();
    private final AtomicInteger readIndexes = new AtomicInteger();
    private CompletableFuture<Void> readIndex = CompletableFuture.completedFuture(null);
    private final Ledger ledger = new ForwardingLedger(catalog.ledger) {
        @Override
        public CompletableFuture<Void> sync() {
            readIndexes.incrementAndGet();
            return readIndex;
        }
    };
    private final Catalog node = catalog.newNode(ledger);

    @Test
    void aColdTableTakesAThreadAndOneReadIndexAndAWarmOneNoThread() {
        Reply cold = load(Map.of()).join();
        assertThat(threads).hasValue(1);
        assertThat(readIndexes).hasValue(1);

        Reply warm = load(Map.of()).join();

        assertThat(threads).hasValue(1);
        assertThat(warm.status()).isEqualTo(200);
        assertThat(warm.content()).isSameAs(cold.content());
    }

    @Test
    void aLoadShowsWhatLandedBeforeItsReadIndex() {
        load(Map.of()).join();
        readIndex = new CompletableFuture<>();
        CompletableFuture<Reply> reply = load(Map.of());
        table.newAppend().appendFile(Lake.file(table)).commit();
        assertThat(reply).isNotDone();

        readIndex.complete(null);

        assertThat(TestCatalog.metadata(reply.join()).currentSnapshot().snapshotId())
                .isEqualTo(table.currentSnapshot().snapshotId());
    }

    @Test
    void aFinishedReplyIsNotSentWithoutAReadIndex() {
        load(Map.of()).join();
        readIndex = CompletableFuture.failedFuture(new UnavailableException("No majority"));

        assertThat(load(Map.of()).join().status()).isEqualTo(503);
    }

    @Test
    void aFinishedReplyServesOnlyThoseWhoAskAlike() {
        table.newAppend().appendFile(Lake.file(table)).commit();
        table.newAppend().appendFile(Lake.file(table)).commit();

        assertThat(TestCatalog.metadata(load(Map.of()).join()).refs()).hasSize(1);
        assertThat(TestCatalog.metadata(
                                load(Map.of("library", "Apache Iceberg 1.9.2")).join())
                        .refs())
                .hasSize(2);
        assertThat(TestCatalog.metadata(load(Map.of("snapshots", "refs")).join())
                        .snapshots())
                .hasSize(1);
        assertThat(TestCatalog.metadata(load(Map.of()).join()).snapshots()).hasSize(2);
    }

    private CompletableFuture<Reply> load(Map<String, String> parameters) {
        Loads loads = new Loads(
                ledger,
                task -> {
                    threads.incrementAndGet();
                    Thread.startVirtualThread(task);
                },
                node::handle);
        return loads.serve(
                catalog.request(Operation.LOAD_TABLE, NAME.name(), "").with(parameters), Runnable::run);
    }
}
