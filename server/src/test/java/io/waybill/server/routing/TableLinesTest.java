package io.waybill.server.routing;

import static io.waybill.catalog.Operation.APPEND;
import static io.waybill.catalog.Operation.BORROW;
import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.routing.TableLines.MOST;
import static io.waybill.server.routing.TableLines.MOST_PER_CORE_IF_LATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An owner with one core, whose requests stay in service until the test ends them, on a clock that the test moves. */
class TableLinesTest {
    private static final ScopedValue<CompletableFuture<Void>> BEGUN = ScopedValue.newInstance();

    private record Service(Thread thread, CompletableFuture<Reply> end) {}

    private record Sent(Request request, CompletableFuture<Reply> reply) {}

    private final Map<Request, Service> inService = new ConcurrentHashMap<>();
    private final Queue<Runnable> timers = new ConcurrentLinkedQueue<>();
    private final AtomicLong now = new AtomicLong();
    private volatile boolean coreIsTaken;

    private final Admission admission = new Admission(
            this::serve,
            request -> String.valueOf(request.caller().key()).startsWith("decided"),
            request -> "has the turn".equals(request.caller().key()),
            new Cores() {
                // Returns once the work is in service, so that no two threads race.
                @Override
                void start(Runnable work) {
                    CompletableFuture<Void> begun = new CompletableFuture<>();
                    Thread.startVirtualThread(
                            () -> ScopedValue.where(BEGUN, begun).run(work));
                    begun.join();
                }

                @Override
                protected long runnable() {
                    return coreIsTaken ? Long.MAX_VALUE : 0;
                }

                @Override
                int count() {
                    return 1;
                }

                @Override
                long nanoTime() {
                    return now.get();
                }

                @Override
                void soon(Runnable task) {
                    timers.add(task);
                }
            });

    @AfterEach
    void endAll() {
        while (!inService.isEmpty()) {
            end(inService.keySet().iterator().next());
        }
    }

    @Test
    void aFullTableHoldsItsSurplusAndStartsTheNewestAsOneEnds() {
        List<Sent> first = sendMany(MOST, APPEND);
        List<Sent> surplus = sendMany(3, APPEND);
        assertThat(inService).hasSize(MOST);

        end(first.getFirst().request);

        assertThat(inService).hasSize(MOST).containsKey(surplus.getLast().request);
    }

    @Test
    void aTableThatIsFullOfCommitsHoldsUpNoLoadNoLoanNoReplayAndNoOtherTable() {
        var _ = sendMany(MOST + 1, COMMIT_TABLE);

        List<Sent> others = List.of(
                send(LOAD_TABLE, "hot", null, ""),
                send(BORROW, "hot", null, ""),
                send(APPEND, "hot", "decided", ""),
                send(APPEND, "other", "key", ""));
        pass(50);

        assertThat(inService).hasSize(MOST + others.size());
        assertThat(others).allMatch(sent -> inService.containsKey(sent.request));
    }

    @Test
    void whatIsHeldIsRefusedInTimeOrDroppedWithItsCallerAndNeverStarts() {
        List<Sent> first = sendMany(MOST, APPEND);
        List<Sent> surplus = sendMany(2, APPEND);

        surplus.getFirst().request.abandoned().complete(null);
        end(first.get(0).request);
        end(first.get(1).request);
        assertThat(inService).hasSize(MOST - 1).doesNotContainKey(surplus.getFirst().request);

        Sent last = sendMany(2, APPEND).getLast();
        pass(4100);
        end(first.get(2).request);
        assertThat(last.reply.resultNow().status()).isEqualTo(429);
        assertThat(inService).hasSize(MOST - 1).doesNotContainKey(last.request);
    }

    @Test
    void theWriterWhoseTurnItIsPassesThoseThatFillTheTableWaitingForIt() {
        var _ = sendMany(MOST + 1, COMMIT_TABLE);

        Sent holder = send(COMMIT_TABLE, "hot", "has the turn", "");

        assertThat(inService.containsKey(holder.request)).isTrue();
        assertThat(inService.size()).isEqualTo(MOST + 1);
    }

    @Test
    void aFullTableDoesNotMakeItsOwnerLookSlow() {
        var _ = sendMany(MOST + 1, APPEND);
        pass(1000);

        assertThat(inService).hasSize(MOST);
        assertThat(admission.delay()).isZero();
    }

    @Test
    void aTableWhoseCallerGaveUpOnAFullOwnerTakesOnLittleForAWhile() {
        makeLate(sendMany(MOST_PER_CORE_IF_LATE, APPEND).getFirst());

        var _ = sendMany(10, APPEND);
        pass(1000);
        assertThat(inService).hasSize(MOST_PER_CORE_IF_LATE);

        pass(TableLines.LATE_FOR.toMillis());
        assertThat(inService).hasSize(MOST_PER_CORE_IF_LATE + 10);
    }

    @Test
    void aCallerThatGivesUpOnAnOwnerWithRoomHoldsNobodyBack() {
        sendMany(MOST_PER_CORE_IF_LATE, APPEND).getFirst().request.abandoned().complete(null);

        var _ = sendMany(10, APPEND);

        assertThat(inService).hasSize(MOST_PER_CORE_IF_LATE + 10);
    }

    @Test
    void aResendWhoseTwinIsUnderWayIsNotToldThatNothingChanged() {
        var _ = send(APPEND, "hot", "abc", "");
        var _ = send(COMMIT_TABLE, "hot", null, "body");
        end(send(APPEND, "hot", "failed", "").request);
        coreIsTaken = true;

        List<Sent> later = List.of(
                send(APPEND, "hot", "ABC ", ""),
                send(COMMIT_TABLE, "hot", null, "body"),
                send(COMMIT_TABLE, "hot", null, "another body"),
                send(APPEND, "hot", "failed", ""));
        pass(4100);

        assertThat(later.stream().map(sent -> sent.reply.resultNow().status())).containsExactly(503, 503, 429, 429);
    }

    @Test
    void replaysAreBoundedTooAndOneWithoutRoomIsNotToldThatNothingChanged() {
        coreIsTaken = true;
        List<Sent> replays = IntStream.rangeClosed(0, MOST)
                .mapToObj(i -> send(COMMIT_TABLE, "hot", "decided" + i, ""))
                .toList();

        pass(4100);

        assertThat(inService).hasSize(MOST);
        assertThat(replays.getLast().reply.resultNow().status()).isEqualTo(503);
    }

    private void makeLate(Sent impatient) {
        coreIsTaken = true;
        impatient.request.abandoned().complete(null);
        coreIsTaken = false;
    }

    private Reply serve(Request request) {
        Service service = new Service(Thread.currentThread(), new CompletableFuture<>());
        inService.put(request, service);
        BEGUN.get().complete(null);
        return service.end.join();
    }

    private void end(Request request) {
        Service service = inService.remove(request);
        service.end.complete(Reply.noContent());
        Uninterruptibles.joinUninterruptibly(service.thread);
    }

    private void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 50) {
            now.addAndGet(50 * ModelNode.MILLI);
            for (int due = timers.size(); due > 0; due--) {
                timers.remove().run();
            }
        }
    }

    private List<Sent> sendMany(int count, Operation operation) {
        return IntStream.range(0, count)
                .mapToObj(_ -> send(operation, "hot", UUID.randomUUID().toString(), ""))
                .toList();
    }

    /** Each comes from a client of its own, so that one's hang-up shortens nobody's wait. */
    private Sent send(Operation operation, String table, @Nullable String key, String body) {
        Caller caller = new Caller("", UUID.randomUUID().toString(), key, new UUID(0, 0), null);
        Request request = new Request(operation, Namespace.of("db"), table, Map.of(), body.getBytes(UTF_8), caller);
        return new Sent(request, admission.enter(request));
    }
}
