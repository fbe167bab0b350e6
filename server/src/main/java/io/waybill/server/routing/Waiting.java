package io.waybill.server.routing;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Replies that have not come yet. They have no timeout, since a request may rightly wait long for its turn. */
final class Waiting {
    /** By a number, since hashing a new object by its identity is a call into the JVM. */
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

    private final AtomicLong numbers = new AtomicLong();

    private record Entry(
            CompletableFuture<?> reply,
            long sinceNanos,
            @Nullable TableIdentifier followed) {}

    /** The request's table has got another owner, though the node that has the request is well. */
    static final class TableMoved extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    <T> CompletableFuture<T> add(CompletableFuture<T> reply) {
        return add(reply, null);
    }

    /** @param followed the table that the request should follow to another owner, if any */
    <T> CompletableFuture<T> add(CompletableFuture<T> reply, @Nullable TableIdentifier followed) {
        Long number = numbers.incrementAndGet();
        entries.put(number, new Entry(reply, System.nanoTime(), followed));
        var _ = reply.whenComplete((_, _) -> entries.remove(number));
        return reply;
    }

    void failOlderThan(Duration age, RuntimeException reason) {
        olderThan(age).forEach(entry -> entry.reply().completeExceptionally(reason));
    }

    void failMoved(Duration age, Predicate<TableIdentifier> hasMoved) {
        olderThan(age)
                .filter(entry -> entry.followed() != null && hasMoved.test(entry.followed()))
                .forEach(entry -> entry.reply().completeExceptionally(new TableMoved()));
    }

    void cancelAll() {
        entries.values().forEach(entry -> entry.reply().cancel(false));
    }

    private Stream<Entry> olderThan(Duration age) {
        long now = System.nanoTime();
        return entries.values().stream().filter(entry -> now - entry.sinceNanos() >= age.toNanos());
    }
}
