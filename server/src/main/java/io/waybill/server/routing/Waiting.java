package io.waybill.server.routing;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Replies that have not come yet. They have no timeout, since a request may rightly wait long for its turn. */
final class Waiting {
    private final Set<Entry> entries = ConcurrentHashMap.newKeySet();

    private record Entry(CompletableFuture<?> reply, long sinceNanos) {}

    <T> CompletableFuture<T> add(CompletableFuture<T> reply) {
        Entry entry = new Entry(reply, System.nanoTime());
        entries.add(entry);
        var _ = reply.whenComplete((_, _) -> entries.remove(entry));
        return reply;
    }

    void failOlderThan(Duration age, RuntimeException reason) {
        long now = System.nanoTime();
        for (Entry entry : entries) {
            if (now - entry.sinceNanos() >= age.toNanos()) {
                entry.reply().completeExceptionally(reason);
            }
        }
    }

    void cancelAll() {
        entries.forEach(entry -> entry.reply().cancel(false));
    }
}
