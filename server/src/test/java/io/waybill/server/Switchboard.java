package io.waybill.server;

import io.waybill.ledger.Messenger;
import io.waybill.ledger.UnavailableException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Connects messengers in one process. */
public final class Switchboard {
    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();

    /** It carries one kind of message. */
    public Messenger connect(String node) {
        return new Messenger() {
            @Override
            public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {
                handlers.put(node, handler);
            }

            @Override
            public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
                return handlers.get(member).apply(message);
            }
        };
    }

    public Set<String> nodes() {
        return handlers.keySet();
    }

    /** It is still listed, as a node is until its death has been noticed. */
    public void kill(String node) {
        handlers.put(node, _ -> CompletableFuture.failedFuture(new UnavailableException("Dead")));
    }
}
