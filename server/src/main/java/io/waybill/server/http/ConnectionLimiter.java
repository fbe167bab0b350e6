package io.waybill.server.http;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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

    ConnectionLimiter(int limit, Duration idle) {
        this.idle = idle;
        this.limit = limit;
    }

    void arrived(HttpConnection connection) {
        connection.exceptionHandler(_ -> {}).closeHandler(_ -> lastRequestNanos.remove(connection));
        if (lastRequestNanos.size() < limit) {
            lastRequestNanos.put(connection, System.nanoTime());
        } else {
            Vertx.currentContext().owner().setTimer(TIME_TO_HEAR.toMillis(), _ -> connection.close());
        }
    }

    /** Notes a request, and says whether its connection is within the limit. */
    boolean admits(HttpConnection connection) {
        return lastRequestNanos.replace(connection, System.nanoTime()) != null;
    }

    /**
     * Closes each idle connection once its last request is answered. When there are many that is soon: clients' pools keep
     * what they opened in a burst, which would lock everyone else out long after it.
     */
    void dropIdle() {
        long idleNanos = (lastRequestNanos.size() > limit / 2 ? IDLE_IN_A_CROWD : idle).toNanos();
        long now = System.nanoTime();
        lastRequestNanos.forEach((connection, last) -> {
            if (now - last > idleNanos) {
                connection.shutdown(TIME_TO_FINISH);
            }
        });
    }
}
