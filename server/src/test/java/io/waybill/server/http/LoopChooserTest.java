package io.waybill.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.waybill.catalog.Reply;
import io.waybill.server.security.OpenGate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopChooserTest {
    private static final int LOOPS = 3;

    private final Listener.Limits limits = new Listener.Limits(LOOPS, 10_000, 1 << 30);
    private final List<Vertx> started = new ArrayList<>();
    private final BlockingQueue<Thread> servers = new LinkedBlockingQueue<>();
    private final CountDownLatch held = new CountDownLatch(1);
    private final List<Socket> sockets = new ArrayList<>();
    private int port;

    private void listen(Set<Saving> savings) throws IOException {
        Vertx vertx = Vertx.builder()
                .withTransport(new Acceptor(limits, savings, () -> true))
                .with(new VertxOptions().setEventLoopPoolSize(LOOPS))
                .build();
        started.add(vertx);
        Route route = Route.instant("GET /note", Route.Access.ANYONE, call -> {
            servers.add(Thread.currentThread());
            if (call.query().containsKey("hold")) {
                Uninterruptibles.awaitUninterruptibly(held);
            }
            return Reply.noContent();
        });
        // With the port 0, each loop would get a port of its own.
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        new Listener("a", List.of(route), new OpenGate(List.of()), limits)
                .listen(vertx, new HttpServerOptions().setHost("127.0.0.1").setPort(port));
    }

    @AfterEach
    void stop() throws IOException {
        held.countDown();
        for (Socket socket : sockets) {
            socket.close();
        }
        started.forEach(vertx -> vertx.close().await());
    }

    /** Loops that took turns would never serve two in a row. A cold or starved loop may count as full for a while. */
    @Test
    void connectionsShareALoopThatHasRoom() throws Exception {
        listen(Saving.ALL);
        List<Thread> served = new ArrayList<>();
        boolean hasShared = false;
        while (!hasShared && served.size() < 1000) {
            send("");
            Thread loop = servers.take();
            hasShared = !served.isEmpty() && served.getLast().equals(loop);
            served.add(loop);
        }

        assertThat(hasShared).isTrue();
    }

    @Test
    void aLoopThatIsStuckDoesNotKeepNewConnectionsFromTheOthers() throws Exception {
        listen(Saving.ALL);
        send("?hold=true");
        Thread stuck = servers.take();

        Thread other = null;
        while (other == null) {
            send("");
            other = servers.poll(100, TimeUnit.MILLISECONDS);
        }

        assertThat(other).isNotEqualTo(stuck);
    }

    @Test
    void withoutPackingTheLoopsTakeTurns() throws Exception {
        listen(Set.of());
        List<Thread> served = new ArrayList<>();
        while (served.size() < LOOPS) {
            send("");
            served.add(servers.take());
        }

        assertThat(served).doesNotHaveDuplicates();
    }

    private void send(String query) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.getOutputStream().write(("GET /note" + query + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").getBytes(UTF_8));
    }
}
