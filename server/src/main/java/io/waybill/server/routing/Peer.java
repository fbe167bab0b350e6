package io.waybill.server.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Another node, and the forwarded requests that wait for it. */
final class Peer {
    private final Set<Runnable> cancellers = ConcurrentHashMap.newKeySet();
    private final URI uri;
    private final String root;
    private final Links links;
    private final BooleanSupplier mayReach;
    private volatile boolean abandoned;

    /** @param root the start of each path, which names the sender and the receiver */
    Peer(URI uri, String root, Links links, BooleanSupplier mayReach) {
        this.uri = uri;
        this.root = root;
        this.links = links;
        this.mayReach = mayReach;
    }

    URI uri() {
        return uri;
    }

    CompletableFuture<Pulse.State> ping() {
        CompletableFuture<byte[]> reply = post("ping", new byte[0]);
        CompletableFuture<Pulse.State> state = reply.thenApply(name -> Pulse.State.valueOf(new String(name, UTF_8)));
        var _ = state.whenComplete((_, _) -> reply.cancel(false));
        return state;
    }

    /** Has no timeout, since a request may rightly wait long for its turn. It fails when the peer stops being live. */
    CompletableFuture<byte[]> forward(byte[] request) {
        CompletableFuture<byte[]> reply = post("requests", request);
        Runnable cancel = () -> reply.cancel(false);
        cancellers.add(cancel);
        var _ = reply.whenComplete((_, _) -> cancellers.remove(cancel));
        if (abandoned) {
            cancel.run();
        }
        return reply;
    }

    void setLive(boolean live) {
        abandoned = !live;
        if (!live) {
            cancellers.forEach(Runnable::run);
        }
    }

    CompletableFuture<byte[]> post(String action, byte[] body) {
        return mayReach.getAsBoolean()
                ? links.post(uri, root + action, body)
                : CompletableFuture.failedFuture(new IOException("Cut off from " + uri));
    }
}
