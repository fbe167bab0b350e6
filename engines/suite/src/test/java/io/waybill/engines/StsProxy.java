package io.waybill.engines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;

/** Passes calls on to MinIO's STS. No real key expires in under 15 minutes, so it can make one that is already dead. */
final class StsProxy implements AutoCloseable {
    private final AtomicBoolean expireNext = new AtomicBoolean();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    StsProxy(URI minio) throws IOException {
        server.createContext("/", call -> relay(call, minio));
        server.start();
    }

    String uri() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Runs something whose first keys from STS say that they have expired, and are refused by storage. */
    void withExpiredKeys(Runnable user) {
        expireNext.set(true);
        user.run();
        assertThat(expireNext).as("Expired keys are still waiting to be vended").isFalse();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    /** It uses a socket because the signature covers the Host header, which HTTP clients set by themselves. */
    private void relay(HttpExchange call, URI minio) throws IOException {
        try (call;
                Socket socket = new Socket(minio.getHost(), minio.getPort())) {
            StringBuilder request = new StringBuilder("POST / HTTP/1.0\r\n");
            call.getRequestHeaders().forEach((name, values) -> {
                if (!name.equals("Connection")) {
                    request.append(name + ": " + values.getFirst() + "\r\n");
                }
            });
            socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
            call.getRequestBody().transferTo(socket.getOutputStream());
            String[] reply = new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
            String body = expireNext.getAndSet(false)
                    ? reply[1].replaceAll(
                                    "<Expiration>[^<]+",
                                    "<Expiration>" + Instant.now().minusSeconds(1))
                            .replace("<SecretAccessKey>", "<SecretAccessKey>dead")
                    : reply[1];
            call.sendResponseHeaders(Integer.parseInt(reply[0].split(" ", 3)[1]), 0);
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
