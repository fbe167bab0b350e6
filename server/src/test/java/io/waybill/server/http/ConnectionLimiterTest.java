package io.waybill.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
    private static final Duration IDLE = Duration.ofMinutes(10);

    private long now;
    private final ConnectionLimiter limiter = new ConnectionLimiter(100, IDLE, () -> now);
    private final List<Integer> askedToClose = new ArrayList<>();

    @Test
    void refusedClientsKeepTheirConnectionsWhileThereIsRoom() {
        connect(75);
        sweepAfter(Duration.ofSeconds(24));
        assertThat(askedToClose).isEmpty();
    }

    @Test
    void aCrowdLosesOnlyEnoughToFreeAQuarterAndTheLongestIdleFirst() {
        List<HttpConnection> crowd = connect(78);
        limiter.admits(crowd.get(1));
        sweepAfter(Duration.ofSeconds(24));
        assertThat(askedToClose).containsExactly(0, 2, 3);
    }

    @Test
    void connectionsInUseStayHoweverMany() {
        connect(100);
        sweepAfter(Duration.ofSeconds(4));
        assertThat(askedToClose).isEmpty();
    }

    @Test
    void oneThatStillWaitsForItsAnswerDoesNotShieldTheIdle() {
        connect(76);
        sweepAfter(Duration.ofSeconds(6));
        sweepAfter(Duration.ofSeconds(1));
        assertThat(askedToClose).containsExactly(0, 1);
    }

    @Test
    void allGoInTheEnd() {
        connect(80);
        sweepAfter(IDLE.plusSeconds(1));
        assertThat(askedToClose).hasSize(80);
    }

    private void sweepAfter(Duration time) {
        now += time.toNanos();
        limiter.dropIdle();
    }

    private List<HttpConnection> connect(int count) {
        return IntStream.range(0, count).mapToObj(this::arrive).toList();
    }

    private HttpConnection arrive(int number) {
        HttpConnection connection =
                Reflection.newProxy(HttpConnection.class, (self, method, arguments) -> switch (method.getName()) {
                    case "hashCode" -> -number;
                    case "equals" -> self.hashCode() == arguments[0].hashCode();
                    case "shutdown" -> {
                        askedToClose.add(number);
                        yield null;
                    }
                    default -> self;
                });
        limiter.arrived(connection);
        now++;
        return connection;
    }
}
