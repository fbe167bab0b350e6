package io.waybill.server.quotas;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.waybill.catalog.Deadline;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.quotas.Quota;
import io.waybill.catalog.quotas.QuotaMarks;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.api.Service;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Threads;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Holds requests to their quotas, on the node that received them. One that is a little early waits, so a client that
 * sends one after another is slowed and sees no error. The rest get 429.
 *
 * @param groupsOf a principal's groups. It must not block
 * @param refused hears of each refusal
 */
public record Throttle(
        QuotaBook book,
        Function<Principal, List<String>> groupsOf,
        Consumer<Request> refused,
        Timer timer,
        Service next)
        implements Service {
    private static final long LONGEST_WAIT = SECONDS.toNanos(1);

    /** Reads are refused first, so an operation that has got as far as its commit is finished. */
    private static final long LONGEST_WAIT_OF_CHANGE = SECONDS.toNanos(2);

    private static final int PART_OF_TIMEOUT = 4;
    private static final int MOST_JITTER_SECONDS = 2;

    public interface Timer {
        Timer SYSTEM = nanos -> CompletableFuture.delayedExecutor(nanos, NANOSECONDS, Threads.VIRTUAL);

        Executor after(long nanos);
    }

    @Override
    public CompletableFuture<Reply> handle(Request request) {
        if (QuotaMarks.areOn(request)) {
            // Not a 400, at which the sender of a change would delete its files.
            throw new Rejection(Problem.UNPROCESSABLE, "The query has a parameter that only nodes may set");
        }
        // A client must always be able to learn what became of its change.
        if (book.isEmpty() || request.operation() == Operation.LOOK_UP_KEY) {
            return next.handle(request);
        }
        WarehouseId warehouse = request.warehouse();
        List<String> groups = groupsOf.apply(request.caller().principal());
        List<Bucket> buckets = holdersOf(request, groups).stream()
                .map(holder -> book.bucket(warehouse, holder))
                .filter(Objects::nonNull)
                .toList();
        boolean isChange = request.operation().mutates();
        long longest = Math.min(
                isChange ? LONGEST_WAIT_OF_CHANGE : LONGEST_WAIT,
                Deadline.of(request).timeoutNanos() / PART_OF_TIMEOUT);
        long now = book.now();
        long wait = 0;
        for (Bucket bucket : buckets) {
            wait = Math.max(wait, bucket.waitNanos(now));
            if (wait > longest) {
                return refuse(request, bucket.quota, wait);
            }
        }
        buckets.forEach(bucket -> bucket.take(now));
        Request marked = isChange
                ? QuotaMarks.byMemberOf(
                        groups.stream()
                                .filter(group -> book.capsTables(warehouse, group))
                                .toList(),
                        request)
                : request;
        return wait == 0
                ? next.handle(marked)
                : CompletableFuture.completedFuture(Deadline.spend(marked, wait))
                        .thenComposeAsync(next::handle, timer.after(wait));
    }

    /** A change that the grants forbid may be any stranger's, and must not use up what the warehouse's own need. */
    private static Set<String> holdersOf(Request request, List<String> groups) {
        Set<String> holders =
                new LinkedHashSet<>(List.of(request.caller().principal().name()));
        holders.addAll(groups);
        if (request.caller().denial() == null) {
            holders.add(Quota.EVERYONE);
        }
        return holders;
    }

    /** A 429 says that nothing was changed, which only a change's owner can know. It answers a resend with the outcome. */
    private CompletableFuture<Reply> refuse(Request request, Quota quota, long waitNanos) {
        if (!request.operation().mutates()) {
            return CompletableFuture.completedFuture(refusal(request, quota, waitNanos));
        }
        return next.handle(QuotaMarks.over(request))
                .thenApply(reply ->
                        reply.status() == Problem.OVERLOADED.status() ? refusal(request, quota, waitNanos) : reply);
    }

    private Reply refusal(Request request, Quota quota, long waitNanos) {
        refused.accept(request);
        return Reply.error(
                        Problem.OVERLOADED,
                        "%s has used up its quota of %d requests a second; nothing was changed"
                                .formatted(Quota.describe(quota.holder()), quota.requestsPerSecond()))
                .with(
                        "Retry-After",
                        Math.max(1, NANOSECONDS.toSeconds(waitNanos))
                                + ThreadLocalRandom.current().nextInt(MOST_JITTER_SECONDS + 1));
    }
}
