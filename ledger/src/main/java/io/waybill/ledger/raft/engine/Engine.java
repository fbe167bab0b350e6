package io.waybill.ledger.raft.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.ReplicatorGroupImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.BallotBoxOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotExecutorImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.raft.MachineClock;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftConfig;
import io.waybill.ledger.raft.Roster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** The JRaft node, with the few things that its public interface lacks. */
public final class Engine implements AutoCloseable {
    static final String GROUP = "waybill";

    /** Never rejects work, which would hang JRaft in mid-append. Load is bounded where it comes in. */
    public static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            60,
            SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("raft-worker-", 0).factory());

    private static final int SILENCE_CHECK_MILLIS = 25;

    private static final Internal<NodeImpl, LogManager> LOG_MANAGER = internal("logManager", LogManager.class);
    private static final Internal<NodeImpl, LogStorage> LOG_STORAGE = internal("logStorage", LogStorage.class);
    private static final Internal<NodeImpl, BallotBox> BALLOT_BOX = internal("ballotBox", BallotBox.class);
    private static final Internal<NodeImpl, RepeatedTimer> ELECTION_TIMER =
            internal("electionTimer", RepeatedTimer.class);
    private static final Internal<NodeImpl, RepeatedTimer> VOTE_TIMER = internal("voteTimer", RepeatedTimer.class);
    private static final Internal<NodeImpl, RepeatedTimer> STEP_DOWN_TIMER =
            internal("stepDownTimer", RepeatedTimer.class);
    private static final Internal<NodeImpl, Long> TERM = internal("currTerm", Long.class);
    private static final Internal<NodeImpl, Long> LEADER_HEARD_AT = internal("lastLeaderTimestamp", Long.class);
    private static final Internal<BallotBox, Long> COMMIT_INDEX =
            Internal.of(BallotBox.class, "lastCommittedIndex", Long.class);

    private static final Internal<BallotBox, BallotBoxOptions> BALLOT_OPTIONS =
            Internal.of(BallotBox.class, "opts", BallotBoxOptions.class);
    private static final Internal<NodeImpl, ReplicatorGroupImpl> REPLICATORS =
            internal("replicatorGroup", ReplicatorGroupImpl.class);
    private static final Internal<ReplicatorGroupImpl, ReplicatorOptions> REPLICATOR_OPTIONS =
            Internal.of(ReplicatorGroupImpl.class, "commonOptions", ReplicatorOptions.class);

    private static final Internal<NodeImpl, SnapshotExecutorImpl> SNAPSHOTS =
            internal("snapshotExecutor", SnapshotExecutorImpl.class);
    private static final Internal<NodeImpl, ConfigurationEntry> CONFIGURATION =
            internal("conf", ConfigurationEntry.class);
    private static final Internal<NodeImpl, Lock> LOCK = internal("writeLock", Lock.class);
    private static final Internal<NodeImpl, Lock> READ_LOCK = internal("readLock", Lock.class);

    static {
        Signals.loadJRaftWithoutLosingUsr2();
        ThreadPoolsFactory.registerThreadPool(GROUP, THREADS);
    }

    private final RaftConfig config;
    private final NodeImpl node;
    private final AtomicReference<LogId> knownCommit = new AtomicReference<>(new LogId());
    private final CommitGate gate;
    private final ElectionTimeout timeout;
    private final long life = new SecureRandom().nextLong();
    private volatile Roster roster;
    private volatile List<Member> formerVoters = List.of();
    private volatile boolean started;

    /** What the roster was made from. A leader refreshes that for each read. */
    private ConfigurationEntry seen = new ConfigurationEntry();

    public Engine(RaftConfig config) {
        this.config = config;
        this.node = new NodeImpl(GROUP, Peers.peer(config.self()));
        this.gate = new CommitGate(Peers.peer(config.self()), this::term, config.clock()::nanoTime);
        this.timeout = new ElectionTimeout(config.electionTimeout(), MachineClock.REAL_TIME::nanoTime);
        this.roster = Roster.ofVoters(config.founders());
    }

    public void start(NodeOptions options) {
        NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
        try {
            checkState(
                    VoteStorage.isWhole(options) && node.init(options),
                    "The log in %s is damaged; the lines logged before say how",
                    config.directory());
        } catch (VoteStorage.StoodTooEarly _) {
            spendVote(term() + 1); // which makes it a follower again
        }
        if (config.diskGuard()) {
            gate.init(BALLOT_OPTIONS.get(BALLOT_BOX.get(node)));
            BALLOT_BOX.set(node, gate);
            REPLICATOR_OPTIONS.get(REPLICATORS.get(node)).setBallotBox(gate);
        }
        started = true;
        // JRaft takes all of a log that names one voter for committed, though this node may not be that voter.
        COMMIT_INDEX.set(BALLOT_BOX.get(node), node.getLastAppliedLogIndex());
        syncFoldersAbove(Path.of(options.getLogUri()));
        refreshRoster();
        // Left alone, JRaft looks for a silent leader only once in each election timeout, and never does on a node that
        // started as a non-voter.
        RepeatedTimer silenceCheck = ELECTION_TIMER.get(node);
        silenceCheck.reset(SILENCE_CHECK_MILLIS);
        silenceCheck.start();
        STEP_DOWN_TIMER.get(node).reset(2 * SILENCE_CHECK_MILLIS);
    }

    public boolean isStarted() {
        return started;
    }

    /** A random number, which tells this run of the node from its others. */
    public long life() {
        return life;
    }

    public NodeImpl node() {
        return node;
    }

    /** What has a follower in this term stand for election at once. */
    public TimeoutNowRequest takeOverRequest(Member heir, long term) {
        return TimeoutNowRequest.newBuilder()
                .setGroupId(GROUP)
                .setServerId(node.getServerId().toString())
                .setPeerId(Peers.peer(heir).toString())
                .setTerm(term)
                .build();
    }

    public ElectionTimeout timeout() {
        return timeout;
    }

    public CommitGate gate() {
        return gate;
    }

    /** The members as of the last refresh, or the founders until the log names any. */
    public Roster roster() {
        return roster;
    }

    public synchronized Roster refreshRoster() {
        Lock lock = READ_LOCK.get(node);
        lock.lock();
        try {
            ConfigurationEntry members = CONFIGURATION.get(node);
            boolean isKnown = members.getConf().equals(seen.getConf())
                    && members.getOldConf().equals(seen.getOldConf());
            if (!isKnown && !members.getConf().isEmpty()) {
                seen = new ConfigurationEntry(
                        members.getId(),
                        members.getConf().copy(),
                        members.getOldConf().copy());
                formerVoters = Peers.roster(members.getOldConf()).voters();
                roster = Peers.roster(members.getConf());
            }
            return roster;
        } finally {
            lock.unlock();
        }
    }

    /** During a change of voters, those who must also give a majority. It is at least as new as a roster read before it. */
    public List<Member> formerVoters() {
        return formerVoters;
    }

    public long term() {
        return TERM.get(node);
    }

    public long commitIndex() {
        return BALLOT_BOX.get(node).getLastCommittedIndex();
    }

    /** The last entry of the log, which may not be on disk yet. */
    public LogId lastEntry() {
        return log().getLastLogId(false).copy();
    }

    public boolean holds(LogId entry) {
        return termAt(entry.getIndex()) == entry.getTerm();
    }

    /** The term of an entry, or 0 if the log does not hold it. */
    public long termAt(long index) {
        return log().getTerm(index);
    }

    /**
     * Whether a candidate's log ends within a change that removes this node, and this node's log has the end of that
     * change too. The candidate then needs a majority of the remaining voters, who hold all that was committed since.
     */
    public boolean isBeingRemovedAt(LogId candidatesLast) {
        ConfigurationEntry theirs = log().getConfiguration(candidatesLast.getIndex());
        ConfigurationEntry own = log().getConfiguration(lastEntry().getIndex());
        return termAt(candidatesLast.getIndex()) == candidatesLast.getTerm()
                && !theirs.isStable()
                && !theirs.getConf().contains(node.getServerId())
                && own.isStable();
    }

    /** The last entry that the newest checkpoint includes, or 0. */
    public long checkpointIndex() {
        return SNAPSHOTS.get(node).getLastSnapshotIndex();
    }

    public CheckpointStorage checkpoints() {
        return (CheckpointStorage) SNAPSHOTS.get(node).getSnapshotStorage();
    }

    /** Whether these votes and this node's own are a majority of the present voters. */
    public boolean wouldWinWith(Collection<PeerId> votes) {
        ConfigurationEntry voters = CONFIGURATION.get(node);
        Ballot ballot = new Ballot();
        ballot.init(voters.getConf(), voters.isStable() ? null : voters.getOldConf());
        ballot.grant(node.getServerId());
        votes.forEach(ballot::grant);
        return ballot.isGranted();
    }

    /**
     * Makes a non-voter a voter in one change, so that no election finds it neither. JRaft allows that only if it is
     * told that the node was no member. It then stops sending to the node if the change fails.
     */
    public void promote(Member member, Closure done) {
        PeerId peer = Peers.peer(member);
        locked(() -> {
            Configuration without = CONFIGURATION.get(node).getConf().copy();
            without.removeLearner(peer);
            Configuration next = without.copy();
            next.addPeer(peer);
            REPLICATORS.get(node).stopReplicator(peer);
            Closure ended = status -> {
                locked(() -> resumeSending(peer));
                done.run(status);
            };
            Internal.call(node, "unsafeRegisterConfChange", without, next, ended);
        });
    }

    private void resumeSending(PeerId peer) {
        ConfigurationEntry members = CONFIGURATION.get(node);
        boolean leads = node.getNodeState() == State.STATE_LEADER || node.getNodeState() == State.STATE_TRANSFERRING;
        if (leads && (members.contains(peer) || members.containsLearner(peer))) {
            REPLICATORS.get(node).addReplicator(peer); // a ballot passes over the answers of a non-voter
        }
    }

    /** Does nothing unless this node leads. */
    public void renewAbandonedOffers() {
        for (Member member : roster.all()) {
            ThreadId sender = REPLICATORS.get(node).getReplicator(Peers.peer(member));
            if (sender != null) {
                AbandonedOffers.renew(sender, firstIndex());
            }
        }
    }

    private void locked(Runnable step) {
        Lock lock = LOCK.get(node);
        lock.lock();
        try {
            step.run();
        } finally {
            lock.unlock();
        }
    }

    public long firstIndex() {
        return log().getFirstLogIndex();
    }

    public @Nullable LogEntry entry(long index) {
        return log().getEntry(index);
    }

    /** Null if it is not there yet, or no longer. JRaft takes an entry that is dropped as it reads it for damage. */
    public @Nullable LogEntry entryOnDisk(long index) {
        return LOG_STORAGE.get(node).getEntry(index);
    }

    /** Returns once every entry so far is on disk. */
    public void flush() {
        log().getLastLogId(true);
    }

    /** Lets a follower apply up to an entry that the leader has committed, without waiting for a heartbeat. */
    public void learnCommit(LogId committed) {
        knownCommit.accumulateAndGet(committed, Comparators::max);
        applyKnownCommit();
    }

    /** A log that holds an entry of the same index and term holds the same entries before it. */
    public void applyKnownCommit() {
        LogId known = requireNonNull(knownCommit.get());
        if (known.getIndex() > commitIndex() && holds(known)) {
            BALLOT_BOX.get(node).setLastCommittedIndex(known.getIndex());
        }
    }

    /** Tells a node who votes, if its log is empty and so cannot. */
    public void assumeVoters(List<Member> voters) {
        if (lastEntry().getIndex() == 0) {
            node.resetPeers(Peers.configuration(voters));
        }
    }

    public void allowCandidacy() {
        if (node.getServerId().isPriorityNotElected()) {
            node.getServerId().setPriority(ElectionPriority.Disabled);
        }
    }

    /** Reads the whole log. */
    public void requireUnbrokenLog() {
        for (long index = log().getFirstLogIndex(); index <= log().getLastLogIndex(); index++) {
            checkState(log().getTerm(index) != 0, "The log in %s lacks entry %s", config.directory(), index);
        }
    }

    /** Moves on to a term, if it is not past it, and durably uses up the vote that it may have cast there before. */
    public void spendVote(long term) {
        String self = node.getServerId().toString();
        node.handleRequestVoteRequest(RequestVoteRequest.newBuilder()
                .setGroupId(GROUP)
                .setServerId(self)
                .setPeerId(self)
                .setPreVote(false)
                .setTerm(term)
                .setLastLogTerm(Long.MAX_VALUE)
                .setLastLogIndex(Long.MAX_VALUE)
                .build());
    }

    /** Stops waiting for the leader. An election still needs a majority that has given up on it too. */
    public void giveUpOnLeader() {
        LEADER_HEARD_AT.set(node, Utils.monotonicMs() - timeout.mostMillis());
    }

    /** Sets how long this node's ballots stay open, and restarts the wait for one that is open now. */
    public void closeBallotAfter(long millis) {
        VOTE_TIMER.get(node).reset(Math.toIntExact(millis));
    }

    @Override
    public void close() {
        CountDownLatch stopped = new CountDownLatch(1);
        node.shutdown(_ -> stopped.countDown());
        // After a failed start, JRaft may never report that it has stopped.
        var _ = Uninterruptibles.awaitUninterruptibly(stopped, started ? 10 : 1, SECONDS);
    }

    /** Each part syncs its own folder, and none the folders that lead to it. */
    private void syncFoldersAbove(Path log) {
        try {
            Utils.fsync(log.resolveSibling(".").toFile());
            Utils.fsync(config.directory().toFile());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sync " + config.directory(), e);
        }
    }

    private LogManager log() {
        return LOG_MANAGER.get(node);
    }

    private static <T> Internal<NodeImpl, T> internal(String name, Class<T> type) {
        return Internal.of(NodeImpl.class, name, type);
    }
}
