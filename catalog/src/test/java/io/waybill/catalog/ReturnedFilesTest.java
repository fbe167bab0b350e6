package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.exceptions.NotFoundException;
import org.junit.jupiter.api.Test;

class ReturnedFilesTest {
    private final TestCatalog catalog = new TestCatalog();

    @Test
    void aLoadThatBeginsOnceAFileIsBackIsNotRefusedOnAnOlderSearchsWord() throws Exception {
        DataFile file = catalog.newFile(0);
        catalog.create("t", Map.of()).newAppend().appendFile(file).commit();
        Settings settings = new Settings(List.of(catalog.warehouse), true, 64 << 20, 1000);
        Catalog restored =
                new Catalog(catalog.asRestored(), catalog.io, settings, new ManualClock(), catalog.owner::handle);
        CompletableFuture<Void> missed = new CompletableFuture<>();
        CountDownLatch joined = new CountDownLatch(1);
        catalog.beforeRead = location -> {
            if (location.equals(file.location()) && missed.complete(null)) {
                Uninterruptibles.awaitUninterruptibly(joined);
                throw new NotFoundException("It was still gone when storage looked");
            }
        };
        Thread.ofPlatform().start(() -> catalog.get(restored, Operation.LOAD_TABLE, "t", Map.of()));
        missed.join();

        FutureTask<Reply> load = new FutureTask<>(() -> catalog.get(restored, Operation.LOAD_TABLE, "t", Map.of()));
        Thread loader = Thread.ofPlatform().start(load);
        while (!load.isDone()
                && Stream.of(loader.getStackTrace())
                        .noneMatch(it -> it.getMethodName().equals("whileWanted"))) {
            Thread.sleep(Duration.ofMillis(5));
        }
        joined.countDown();

        assertThat(load.get().status()).isEqualTo(200);
    }
}
