package io.waybill.ledger.raft;

import io.waybill.ledger.Messenger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.net.Dispatcher;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Topic;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Carries the server's own messages between members, on the ledger's connections. Two that are cut from each other talk
 * through the leader, which every node that serves can reach. Each would otherwise take the other for dead, and a table
 * would have two owners, of which one starves.
 */
record NetworkMessenger(Engine engine, Leadership leadership, Network network, Dispatcher dispatcher)
        implements Messenger {
    private static final long PING_MILLIS = 1000;
    /** Only frees the memory of a call whose reply was lost. Callers give up sooner, when the pings stop. */
    private static final long REQUEST_MILLIS = 120_000;

    private record Topics(Topic direct, Topic relayed) {}

    void serveAsRelay() {
        for (Kind kind : Kind.values()) {
            dispatcher.answer(topicsOf(kind).relayed, (_, envelope) -> {
                Unpacker in = new Unpacker(envelope);
                return askDirectly(in.text(), kind, in.rest());
            });
        }
    }

    @Override
    public void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler) {
        dispatcher.answer(topicsOf(kind).direct, (_, message) -> handler.apply(message));
    }

    @Override
    public CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message) {
        boolean needsRelay = network.reachability().isCutFrom(member) && leadership.termLed() == 0;
        Member relay = needsRelay ? leadership.leaderInTouch() : null;
        if (relay == null || relay.id().equals(member)) {
            return askDirectly(member, kind, message);
        }
        byte[] envelope = new Packer().text(member).raw(message).pack();
        return network.call(relay, topicsOf(kind).relayed, envelope, patienceMillis(kind));
    }

    @Override
    public long bytesSent() {
        return network.bytesSent();
    }

    private CompletableFuture<byte[]> askDirectly(String member, Kind kind, byte[] message) {
        return engine.roster()
                .find(member)
                .map(peer -> network.call(peer, topicsOf(kind).direct, message, patienceMillis(kind)))
                .orElseGet(() -> CompletableFuture.failedFuture(new UnavailableException(member + " is not a member")));
    }

    private static long patienceMillis(Kind kind) {
        return kind == Kind.PING || kind == Kind.SPENDING ? PING_MILLIS : REQUEST_MILLIS;
    }

    private static Topics topicsOf(Kind kind) {
        return switch (kind) {
            case PING -> new Topics(Topic.PING, Topic.RELAYED_PING);
            case REPORT -> new Topics(Topic.REPORT, Topic.RELAYED_REPORT);
            case SLOW_COMMITS -> new Topics(Topic.SLOW_COMMITS, Topic.RELAYED_SLOW_COMMITS);
            case REQUEST -> new Topics(Topic.REQUEST, Topic.RELAYED_REQUEST);
            case KEYS -> new Topics(Topic.KEYS, Topic.RELAYED_KEYS);
            case SPENDING -> new Topics(Topic.SPENDING, Topic.RELAYED_SPENDING);
            case LARGE_REQUEST -> new Topics(Topic.LARGE_REQUEST, Topic.RELAYED_LARGE_REQUEST);
        };
    }
}
