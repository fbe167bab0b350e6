package io.waybill.ledger.raft;

import io.waybill.ledger.Messenger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries the server's own messages between members, on the ledger's connections. */
record NetworkMessenger(Engine engine, Network network, Dispatcher dispatcher) implements Messenger {
    private static final long PING_MILLIS = 1000;
    /** Only frees the memory of a call whose reply was lost. Callers give up sooner, when the pings stop. */
    private static final long REQUEST_MILLIS = 120_000;

    @Override
    public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {
        dispatcher.answer(topicOf(kind), (_, message) -> handler.apply(message));
    }

    @Override
    public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
        return engine.roster()
                .find(member)
                .map(peer ->
                        network.call(peer, topicOf(kind), message, kind == Kind.PING ? PING_MILLIS : REQUEST_MILLIS))
                .orElseGet(() -> CompletableFuture.failedFuture(new UnavailableException(member + " is not a member")));
    }

    @Override
    public long bytesSent() {
        return network.bytesSent();
    }

    private static Topic topicOf(Kind kind) {
        return switch (kind) {
            case PING -> Topic.PING;
            case REPORT -> Topic.REPORT;
            case REQUEST -> Topic.REQUEST;
            case LARGE_REQUEST -> Topic.LARGE_REQUEST;
        };
    }
}
