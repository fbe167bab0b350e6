package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.tables.Invariant;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On real threads, every request gets one answer, and one that is refused has never started. */
class SchedulerThreadsTest implements Backend {
    private final Set<Request> started = ConcurrentHashMap.newKeySet();

    @Test
    void requestsFromManyThreadsThatHangUpAtAnyTimeAreEachServedOnceOrRefused() {
        long broken = Invariant.brokenCount();
        Machine machine = new Jvm() {
            @Override
            public Executor loop() {
                return ForkJoinPool.commonPool();
            }
        };
        Scheduler scheduler = new Scheduler(machine, this, 50);

        List<Owner.Sent> all = IntStream.range(0, 20_000)
                .parallel()
                .mapToObj(i -> {
                    Request request = Owner.request(
                            "p" + i % 3, "c" + i, i % 2 == 0 ? APPEND : LOAD_TABLE, "t" + i % 7, "k" + i, "");
                    Owner.Sent sent = new Owner.Sent(request, scheduler.serve(request));
                    if (i % 5 == 0) {
                        Thread.startVirtualThread(sent::hangUp);
                    }
                    return sent;
                })
                .toList();

        assertThat(CompletableFuture.allOf(all.stream().map(Owner.Sent::reply).toArray(CompletableFuture<?>[]::new)))
                .succeedsWithin(Duration.ofMinutes(2));
        assertThat(all).allMatch(sent -> (sent.status() == 204) == started.contains(sent.request()));
        assertThat(started).isNotEmpty();
        scheduler.check();
        scheduler.usage().join(); // It runs after the check.
        assertThat(Invariant.brokenCount()).isEqualTo(broken);
    }

    @Override
    public Work workOf(Request request) {
        return means -> CompletableFuture.supplyAsync(
                () -> {
                    means.waits(true);
                    means.waits(false);
                    means.spend(600 * Time.MICRO * (request.hashCode() & 3));
                    assertThat(started.add(request)).isTrue();
                    return Reply.noContent();
                },
                means);
    }

    @Override
    public boolean isReplay(Request request) {
        return false;
    }

    @Override
    public boolean mayBeAwaited(Request request) {
        return false;
    }

    @Override
    public boolean isStorageBehind(Request request) {
        return false;
    }
}
