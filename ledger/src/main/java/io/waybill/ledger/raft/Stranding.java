package io.waybill.ledger.raft;

import static io.waybill.ledger.raft.MachineClock.REAL_TIME;
import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.alipay.sofa.jraft.entity.LogId;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.LogIds;
import io.waybill.ledger.raft.engine.Peers;
import io.waybill.ledger.raft.guard.Survey;
import io.waybill.ledger.raft.net.Network;
import io.waybill.ledger.raft.net.Reachability;
import io.waybill.ledger.raft.net.Topic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a stranded leader hand over. Any majority keeps a leader in place, but only one that can write marks lets it commit. A
 * leader that a cut has left without that passes the lead to a voter that has one, and stays if it knows of none, as when
 * storage is down for all. See journal/partial-cuts.md.
 */
final class Stranding {
    private static final Logger LOG = LoggerFactory.getLogger(Stranding.class);

    /** Longer than news takes over two echoes, so that an heir has heard of a failure that hits it too. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Member self;
    private final Engine engine;
    private final Network network;
    private final Reachability reachability;
    private CompletableFuture<?> handover = completedFuture(null);
    private long since = REAL_TIME.nanoTime();

    Stranding(Member self, Engine engine, Network network) {
        this.self = self;
        this.engine = engine;
        this.network = network;
        this.reachability = network.reachability();
    }

    /** Never blocks. One chore calls this many times a second. */
    void pulse() {
        List<Member> heirs = handover.isDone() && isStranded() ? heirs() : List.of();
        long now = REAL_TIME.nanoTime();
        if (heirs.isEmpty()) {
            since = now;
        } else if (now - since > PATIENCE.toNanos()) {
            since = now;
            handover = CompletableFuture.runAsync(() -> handOverToOneOf(heirs), Engine.THREADS);
        }
    }

    /** Having won counts, since a term that begins stranded never commits its first entry. */
    private boolean isStranded() {
        return engine.node().isLeader(false) && reachability.isStranded(self.id());
    }

    /** One without storage would only hand over again, so it is the last resort. */
    private List<Member> heirs() {
        List<Member> heirs = engine.roster().voters().stream()
                .filter(voter -> reachability.hasQuorum(voter.id()))
                .toList();
        List<Member> sound =
                heirs.stream().filter(heir -> reachability.canMark(heir.id())).toList();
        return sound.isEmpty() ? heirs : sound;
    }

    /** An heir need not be ready, since nobody is under a leader that has committed nothing. */
    private void handOverToOneOf(List<Member> heirs) {
        long term = engine.term();
        Survey.take(network, heirs).profiles().entrySet().stream()
                .filter(heir -> heir.getValue().trusted())
                .max(comparing(heir -> heir.getValue().lastEntry()))
                .ifPresent(heir -> handOver(heir.getKey(), heir.getValue().lastEntry(), term));
    }

    /** JRaft refuses until a term's first entry, or a change of voters, is committed. An heir with the whole log can do without it. */
    private void handOver(Member heir, LogId heirsLast, long term) {
        LOG.warn("Node {} reaches too few voters that can write marks, and hands over to {}", self.id(), heir.id());
        if (!engine.node().transferLeadershipTo(Peers.peer(heir)).isOk()
                && LogIds.reaches(heirsLast, engine.lastEntry())) {
            var _ = network.call(
                    heir, Topic.TAKE_OVER, engine.takeOverRequest(heir, term).toByteArray(), PATIENCE.toMillis());
        }
    }
}
