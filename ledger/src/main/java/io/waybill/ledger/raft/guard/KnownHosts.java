package io.waybill.ledger.raft.guard;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.engine.Leadership;
import io.waybill.ledger.raft.net.MembersOnly;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The hosts that may call this node. While it is in touch with a leader, those are the ones in its log. Otherwise its log may
 * lack changes of members, so it also takes the word of the nodes that it calls and of storage, or if storage has none, of
 * its settings.
 */
public final class KnownHosts implements MembersOnly.Hosts {
    private final RaftConfig config;
    private final Engine engine;
    private final Leadership leadership;
    private final Marks marks;
    private final RateLimiter lookUps = RateLimiter.create(1);
    private final AtomicBoolean lookingUp = new AtomicBoolean();
    private volatile List<Member> byPeers = List.of();
    private volatile List<Member> byStorage = List.of();

    public KnownHosts(RaftConfig config, Engine engine, Leadership leadership, Marks marks) {
        this.config = config;
        this.engine = engine;
        this.leadership = leadership;
        this.marks = marks;
    }

    /** After a refusal it asks storage, for the caller's next try. */
    @Override
    public boolean anyMatch(Predicate<String> test) {
        Member leader = leadership.leaderInTouch();
        List<Member> logged = engine.roster().all();
        // A node that joins is in touch with a leader before its log has reached the present.
        boolean isCurrent = leader != null && logged.contains(leader) && logged.contains(config.self());
        if (isCurrent) {
            byStorage = List.of();
        }

        boolean known = Streams.concat(
                        Stream.of(config.self()),
                        Stream.ofNullable(leader),
                        logged.stream(),
                        engine.formerVoters().stream(),
                        isCurrent ? Stream.<Member>empty() : Stream.concat(byPeers.stream(), byStorage.stream()))
                .map(Member::host)
                .anyMatch(test);
        if (!known && !isCurrent && lookUps.tryAcquire() && !lookingUp.getAndSet(true)) {
            Engine.THREADS.execute(this::lookUp);
        }
        return known;
    }

    void learn(Survey survey) {
        byPeers = survey.profiles().values().stream()
                .flatMap(profile -> profile.voters().stream())
                .distinct()
                .toList();
    }

    private void lookUp() {
        try {
            List<Member> stored = marks.latestMembers();
            byStorage = stored.isEmpty() ? config.founders() : stored;
        } catch (RuntimeException _) {
            // It has been logged, and the next refusal asks again.
            byStorage = config.founders();
        } finally {
            lookingUp.set(false);
        }
    }
}
