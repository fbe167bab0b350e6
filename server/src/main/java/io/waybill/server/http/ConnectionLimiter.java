package io.waybill.server.http;

import com.google.common.collect.Comparators;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Who keeps a connection, when there is not room for all. */
final class ConnectionLimiter {
    /** Connections beyond the limit, which stay only long enough to hear why they cannot. */
    static final int MAX_TURNED_AWAY = 500;

    private static final Duration TIME_TO_HEAR = Duration.ofSeconds(1);
    private static final Duration IDLE_IN_A_CROWD = Duration.ofSeconds(5);
    /** A connection that looks idle may be waiting for a backup. */
    private static final Duration TIME_TO_FINISH = Duration.ofHours(1);

    private final Map<HttpConnection, Long> lastRequestNanos = new ConcurrentHashMap<>();
    private final int limit;
    private final Duration idle;
    private final LongSupplier clock;

    ConnectionLimiter(int limit, Duration idle, LongSupplier clock) {
        this.clock = clock;
        this.idle = idle;
        this.limit = limit;
    }

    void arrived(HttpConnection connection) {
        connection.exceptionHandler(_ -> {}).closeHandler(_ -> lastRequestNanos.remove(connection));
        if (lastRequestNanos.size() < limit) {
            lastRequestNanos.put(connection, clock.getAsLong());
        } else {
            Vertx.currentContext().owner().setTimer(TIME_TO_HEAR.toMillis(), _ -> connection.close());
        }
    }

    /** Notes a request, and says whether its connection is within the limit. */
    boolean admits(HttpConnection connection) {
        return lastRequestNanos.replace(connection, clock.getAsLong()) != null;
    }

    /**
     * Closes idle connections, each once its last request is answered. Clients' pools keep what they opened in a burst, which
     * would lock everyone else out, so a quarter of the limit is kept free. No more go than that takes, the longest idle first:
     * a client that was told to come back later would otherwise need a new handshake, just when the node has least to spare.
     */
    void dropIdle() {
        long now = clock.getAsLong();
        int excess = lastRequestNanos.size() - (int) (limit * 3L / 4);
        long leastNanos = (excess > 0 ? Comparators.min(IDLE_IN_A_CROWD, idle) : idle).toNanos();
        List<Map.Entry<HttpConnection, Long>> longestFirst = lastRequestNanos.entrySet().stream()
                .filter(last -> now - last.getValue() > leastNanos)
                .sorted(Comparator.comparingLong(last -> last.getValue() - now))
                .toList();
        for (Map.Entry<HttpConnection, Long> last : longestFirst) {
            boolean goes = excess-- > 0 || now - last.getValue() > idle.toNanos();
            // One that still waits for its answer frees nothing yet, so next time another is asked.
            if (goes && lastRequestNanos.replace(last.getKey(), last.getValue(), now)) {
                last.getKey().shutdown(TIME_TO_FINISH);
            }
        }
    }
}
