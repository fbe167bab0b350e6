package io.waybill.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PfxOptions;
import io.waybill.catalog.Reply;
import io.waybill.protocol.Headers;
import io.waybill.server.security.OpenGate;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New connections at a node whose one event loop is held until the test lets it go. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AcceptQueueTest {
    private static final String SERVED = "HTTP/1.1 204 No Content";
    private static final String PASSWORD = "password";
    private static final Duration LONG = Duration.ofHours(1);
    /** Those that the loop had been given, and as many that it reads in one round, in any order, and in the next. */
    private static final int FIRST_ROUNDS = 3 * AcceptQueue.UNREAD_PER_LOOP;

    private final List<String> served = Collections.synchronizedList(new ArrayList<>());
    private final List<Long> spentMillis = Collections.synchronizedList(new ArrayList<>());
    private final List<Socket> sockets = new ArrayList<>();
    private final CountDownLatch held = new CountDownLatch(1);
    private Vertx vertx;
    private int port;
    private volatile boolean serves = true;

    @AfterEach
    void stop() throws IOException {
        held.countDown();
        for (Socket socket : sockets) {
            socket.close();
        }
        vertx.close().await();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threeThousandClientsThatConnectAtOnceAreAllServedAndAProbePassesThem(boolean tls, @TempDir Path directory)
            throws Exception {
        HttpServerOptions options = new HttpServerOptions();
        SSLContext context = tls ? secure(options, directory.resolve("node.p12")) : null;
        listenAndHold(options, LONG);
        List<Future<String>> replies = new ArrayList<>();
        CountDownLatch sending = new CountDownLatch(3001);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
        for (int i = 0; i <= 3000; i++) {
            String name = i == 3000 ? "probe" : "client";
            Socket plain = connect();
            Socket socket = tls ? context.getSocketFactory().createSocket(plain, "127.0.0.1", port, true) : plain;
            replies.add(clients.submit(() -> {
                sending.countDown();
                return statusOf(send(socket, name));
            }));
        }
        sending.await();
        awaitAccepted();

        held.countDown();

        for (Future<String> reply : replies) {
            assertThat(reply.get()).isEqualTo(SERVED);
        }
        assertThat(served).hasSize(3001);
        if (!tls) { // A handshake also waits for its client's thread.
            assertThat(served.indexOf("probe")).isLessThan(FIRST_ROUNDS);
        }
    }

    @Test
    void aCallerThatLeavesWhileItWaitsCostsNoRequest() throws IOException {
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> patient = sendMany(AcceptQueue.UNREAD_PER_LOOP + 5, "patient");
        List<Socket> impatient = sendMany(200, "gone");
        awaitAccepted();
        for (Socket socket : impatient) {
            socket.close();
        }

        held.countDown();

        requireServed(patient);
        assertThat(served).hasSameSizeAs(patient).containsOnly("patient");
    }

    @Test
    void aWaitInTheQueueCountsTowardsTheFirstRequestsDeadline() throws IOException {
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> all = sendMany(AcceptQueue.UNREAD_PER_LOOP + 5, "patient");
        awaitAccepted(); // That takes a second.

        held.countDown();

        requireServed(all);
        assertThat(spentMillis).filteredOn(millis -> millis >= 900).hasSize(5);
    }

    @Test
    void aNodeThatHasYetToServeTakesOneConnectionAtATimeAndAnswersThemAll() throws IOException {
        serves = false;
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> all = sendMany(AcceptQueue.UNREAD_PER_LOOP + 5, "patient");
        awaitAccepted();

        held.countDown();

        requireServed(all);
        assertThat(spentMillis).filteredOn(millis -> millis >= 900).hasSize(all.size() - 1);
    }

    @Test
    void anotherHostPassesACrowdThatCameBeforeAndAfterIt() throws IOException {
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> all = sendMany(200, "crowd");
        all.add(send(connectFrom("127.0.0.2"), "probe"));
        all.addAll(sendMany(200, "crowd"));
        awaitAccepted();

        held.countDown();

        requireServed(all);
        assertThat(served.indexOf("probe")).isLessThan(FIRST_ROUNDS);
    }

    @Test
    void aRequestThatWasPartlyReadAheadArrivesWhole() throws IOException {
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> all = sendMany(AcceptQueue.UNREAD_PER_LOOP, "first");
        String name = "0123456789".repeat(2000);
        all.add(send(connect(), name));
        awaitAccepted();

        held.countDown();

        requireServed(all);
        assertThat(served).contains(name);
    }

    @Test
    void soDoesABodyThatWasPartlyReadAhead() throws IOException {
        listenAndHold(new HttpServerOptions(), LONG);
        List<Socket> all = sendMany(AcceptQueue.UNREAD_PER_LOOP, "first");
        String body = "0123456789".repeat(2000);
        all.add(connect());
        all.getLast()
                .getOutputStream()
                .write(("POST /note HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 20000\r\n\r\n" + body)
                        .getBytes(UTF_8));
        awaitAccepted();

        held.countDown();

        requireServed(all);
        assertThat(served).contains(body);
    }

    @Test
    void aConnectionThatNoLoopTakesIsClosedUnanswered() throws IOException {
        listenAndHold(new HttpServerOptions(), Duration.ofSeconds(1));
        var _ = sendMany(AcceptQueue.UNREAD_PER_LOOP, "first");

        assertThat(connect().getInputStream().read()).isEqualTo(-1);
    }

    private void listenAndHold(HttpServerOptions options, Duration patience) {
        Listener.Limits limits = new Listener.Limits(1, 10_000, new BufferLimiter(1 << 30), patience);
        vertx = Vertx.builder()
                .withTransport(new Acceptor(limits, Saving.ALL, () -> serves))
                .with(new VertxOptions().setEventLoopPoolSize(1))
                .build();
        Route route = Route.instant("GET /note", Route.Access.ANYONE, call -> {
            served.add(call.query().get("name"));
            spentMillis.add(Long.valueOf(call.header(Headers.SPENT, "0")));
            return Reply.noContent();
        });
        Route withBody = Route.instant("POST /note", Route.Access.ANYONE, call -> {
            served.add(new String(call.body(), UTF_8));
            return Reply.noContent();
        });
        port = new Listener("a", List.of(route, withBody), new OpenGate(List.of()), limits)
                .listen(vertx, options.setHost("127.0.0.1").setPort(0));
        CompletableFuture<Void> stuck = new CompletableFuture<>();
        vertx.runOnContext(_ -> {
            stuck.complete(null);
            Uninterruptibles.awaitUninterruptibly(held);
        });
        stuck.join();
    }

    /** Sockets are accepted in order, so all earlier ones have been once the queue has closed this one, whose caller left. */
    private void awaitAccepted() throws IOException {
        Socket last = connect();
        last.shutdownOutput();
        assertThat(last.getInputStream().read()).isEqualTo(-1);
    }

    private Socket connect() throws IOException {
        return connectFrom("127.0.0.1");
    }

    private Socket connectFrom(String host) throws IOException {
        sockets.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), port, InetAddress.ofLiteral(host), 0));
        return sockets.getLast();
    }

    private List<Socket> sendMany(int count, String name) throws IOException {
        List<Socket> all = new ArrayList<>();
        while (all.size() < count) {
            all.add(send(connect(), name));
        }
        return all;
    }

    private static Socket send(Socket socket, String name) throws IOException {
        socket.getOutputStream()
                .write(("GET /note?name=" + name + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    private static void requireServed(List<Socket> all) throws IOException {
        for (Socket socket : all) {
            assertThat(statusOf(socket)).isEqualTo(SERVED);
        }
    }

    private static String statusOf(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }

    /** Gives the node a certificate, and returns a client's context that trusts it. */
    private static SSLContext secure(HttpServerOptions options, Path store) throws Exception {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        List<String> command = new ArrayList<>(List.of(keytool, "-keystore", store.toString(), "-storepass", PASSWORD));
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1", "-dname", "CN=127.0.0.1"));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        options.setSsl(true)
                .setSslHandshakeTimeout(LONG.toSeconds())
                .setKeyCertOptions(new PfxOptions().setPath(store.toString()).setPassword(PASSWORD));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray()));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
