package io.waybill.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.waybill.ledger.Messenger;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Topology;
import io.waybill.server.routing.FailureDetector.State;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's opinion of which nodes should own tables: those that answer and serve, by the weights that they ask for. It
 * renews that, and its own {@link Share}, once a tick. A wrong opinion costs time, never a right answer.
 */
public final class Liveness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);
    private static final long TICK_MILLIS = Canary.TICK.toMillis();
    private static final Duration LONGEST_ELECTION = Duration.ofSeconds(2);
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

    /** Clients, and a load balancer that checks ten times a second, have turned away from a node that is unready for so long. */
    private static final Duration UNTIL_AVOIDED = Duration.ofMillis(400);

    /** Until the others have elected a leader and a balancer has seen them ready, it may send a request back here. */
    private static final Duration UNTIL_OTHERS_READY = Duration.ofSeconds(4);

    private static final Duration STORAGE_DOUBTED = Duration.ofSeconds(3);

    /** The nodes notice an outage for all, and its end, at different times, and one that starts in it takes as long. */
    private static final Duration LONGEST_DOUBT_ALONE = Duration.ofSeconds(5);

    /** The log takes nothing during a handover, so one that fails is not tried again at once. */
    private static final Duration BETWEEN_HANDOVERS = Duration.ofSeconds(5);

    /** Most requests end sooner where they are. One that does not may be losing every race to its table's new owner. */
    private static final Duration UNTIL_FOLLOWING = Duration.ofSeconds(1);

    /** Requests that this node works on as their owner. */
    final Waiting servedHere = new Waiting();
    /** Requests that this node has to answer, whoever works on them. */
    final Waiting received = new Waiting();

    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<String, FailureDetector> detectors = new HashMap<>();
    /** A thread of its own, since a flood of requests holds up the event loops for longer than a peer's patience. */
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("liveness").daemon().factory());

    private final Meter meter = new Meter();
    private final Share share = new Share(new Canary(this::startDryRun));
    private final String self;
    private final Supplier<Set<String>> members;
    private final Messenger messenger;
    private volatile Set<String> live = Set.of();
    private volatile Topology topology = Topology.UNKNOWN;
    private volatile State state = State.WAITING;
    private volatile Load load = Load.NEW;
    private volatile int earned = Load.NEW.weight();
    private volatile boolean leaving;
    private volatile boolean aloneWithoutStorage;
    private volatile boolean lagIsShared;
    private volatile Supplier<Duration> storageSilence = () -> Duration.ZERO;
    private volatile @Nullable DryRun dryRun;
    private volatile Consumer<Predicate<String>> handOver = _ -> {};
    /** The time of the tick before the last, since a tick judges only what had happened by the one before it. */
    private volatile long judgedUntil = System.nanoTime();

    private long tickedAt;
    private long ticksUntilHandover;
    private long ticksOutOfTouch;
    private long ticksDoubtingAlone;

    /** @param sync completes when this node has caught up with a leader */
    public Liveness(
            String self, Supplier<Set<String>> members, Supplier<CompletableFuture<Void>> sync, Messenger messenger) {
        this.self = self;
        this.members = members;
        this.messenger = messenger;
        detectors.put(
                self, new FailureDetector(() -> sync.get().thenApply(_ -> State.SERVING), State.WAITING, State.BEHIND));
    }

    /** Has this node give up its tables while it has not reached storage for a while, and another node has. */
    public void watchStorage(Supplier<Duration> silence) {
        storageSilence = silence;
    }

    /**
     * Has this node give up its tables while its dry runs take much longer than the other nodes'.
     *
     * @param handOver passes the leadership to a node that is eligible, if this node has it
     */
    public void watchSpeed(DryRun dryRun, Consumer<Predicate<String>> handOver) {
        this.dryRun = dryRun;
        this.handOver = handOver;
    }

    public boolean isAloneWithoutStorage() {
        return aloneWithoutStorage;
    }

    public void start() {
        tickedAt = System.nanoTime();
        judgedUntil = tickedAt;
        messenger.answer(Messenger.Kind.PING, _ -> completedFuture(Wire.pack(new Report(state(), currentLoad()))));
        repeat(this::tick, TICK_MILLIS);
    }

    @Override
    public void close() {
        ticker.shutdownNow();
    }

    public Set<String> live() {
        return live;
    }

    public Topology topology() {
        return topology;
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
    }

    public int weight(String id) {
        return loadOf(id).weight();
    }

    /** The weight that this node would have if its cores sufficed. It is low only while the node is slow or has just come back. */
    public int earnedWeight() {
        return currentLoad().weight() == 0 ? 0 : earned;
    }

    /** How long a node's dry runs take, or zero if that is not known. */
    public Duration delay(String id) {
        return Duration.ofNanos(loadOf(id).delayNanos());
    }

    public boolean owns(TableIdentifier table) {
        Set<String> nodes = live;
        return !nodes.isEmpty() && ownerOf(table, nodes).equals(self);
    }

    String ownerOf(TableIdentifier table, Set<String> candidates) {
        return topology.ownerOf(table, candidates, this::weight);
    }

    /**
     * Whether a table is this node's in a healthy cluster, or would be if its owner failed. It ignores who is live, so that
     * a failure starts no further work, and a node that has just come back prepares for its own tables.
     */
    public boolean isFirstOrNextOwner(TableIdentifier table) {
        Set<String> nodes = new HashSet<>(members.get());
        for (int rank = 0; rank < 2 && nodes.contains(self); rank++) {
            String owner = topology.ownerOf(table, nodes);
            if (owner.equals(self)) {
                return true;
            }
            nodes.remove(owner);
        }
        return false;
    }

    public boolean isServing() {
        return state().isFit(lagIsShared);
    }

    /** Gives this node's tables to the others for good. */
    public void leave() {
        leaving = true;
    }

    String self() {
        return self;
    }

    private State state() {
        if (leaving || aloneWithoutStorage) {
            return State.GONE;
        }
        return state == State.SERVING && doubtsStorage() ? State.WITHOUT_STORAGE : state;
    }

    private boolean doubtsStorage() {
        return storageSilence.get().compareTo(STORAGE_DOUBTED) > 0;
    }

    @Nullable
    Peer peer(String id) {
        return peers.get(id);
    }

    private void repeat(Runnable task, long millis) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                // The executor would never run it again.
                LOG.error("Watching the other nodes failed", e);
            }
        };
        var _ = ticker.scheduleWithFixedDelay(guarded, millis, millis, TimeUnit.MILLISECONDS);
    }

    private void tick() {
        follow(members.get());
        Map<String, State> states = new HashMap<>();
        detectors.forEach((id, detector) -> states.put(id, detector.tick()));
        State own = states.getOrDefault(self, State.WAITING);
        weigh(own, states);
        state = own;
        boolean doubtsAlone =
                doubtsStorage() && peers.keySet().stream().anyMatch(id -> states.get(id) == State.SERVING);
        ticksDoubtingAlone = doubtsAlone ? ticksDoubtingAlone + 1 : 0;
        aloneWithoutStorage = ticksDoubtingAlone * TICK_MILLIS > LONGEST_DOUBT_ALONE.toMillis();
        lagIsShared = isLagShared(states);
        boolean anyServes = states.values().stream().anyMatch(other -> other.isFit(lagIsShared));
        Set<String> judged = new TreeSet<>();
        detectors.forEach((id, detector) -> {
            if (detector.judge(anyServes, lagIsShared) && !((leaving || aloneWithoutStorage) && id.equals(self))) {
                judged.add(id);
            }
        });
        if (judged.stream().anyMatch(id -> weight(id) > 0)) {
            judged.removeIf(id -> weight(id) == 0);
        }
        if (!judged.equals(live)) {
            LOG.info("Tables are now owned by {}", judged);
            live = Set.copyOf(judged);
        }
        long outOfReach = detectors.values().stream()
                .filter(FailureDetector::isOutOfReach)
                .count();
        releaseWaiting(2 * outOfReach >= detectors.size());
        handOverIfSlow();
    }

    /**
     * Whether the nodes that have lagged lately have half of the weight. The cause is then the load or the leader, and their
     * tables would only make the next owners lag. A node whose reads never succeed is not behind but waiting, and any number
     * of those still lose theirs.
     */
    private boolean isLagShared(Map<String, State> states) {
        int surplus = detectors.entrySet().stream()
                .filter(node -> states.get(node.getKey()) != State.GONE)
                .mapToInt(node -> (node.getValue().hasLaggedLately() ? 1 : -1) * Math.max(1, weight(node.getKey())))
                .sum();
        return surplus >= 0;
    }

    private void weigh(State own, Map<String, State> states) {
        List<Load> others = peers.entrySet().stream()
                .filter(peer -> states.get(peer.getKey()) != State.GONE)
                .map(peer -> peer.getValue().load())
                .toList();
        Load before = load;
        long now = System.nanoTime();
        load = share.tick(now, own.serves(), meter.read(), others);
        earned = share.earned();
        if (load.weight() == 0 && before.weight() > 0) {
            LOG.warn(
                    "This node gives up its tables: its dry runs take {} ms, much longer than the others'",
                    delay(self).toMillis());
        }
        judgedUntil = tickedAt;
        tickedAt = now;
    }

    private void handOverIfSlow() {
        if (--ticksUntilHandover > 0 || load.weight() > 0) {
            return;
        }
        Set<String> heirs = Set.copyOf(Sets.filter(live, id -> weight(id) >= Share.BUSY_WEIGHT));
        if (!heirs.isEmpty()) {
            ticksUntilHandover = BETWEEN_HANDOVERS.dividedBy(Canary.TICK);
            // A virtual thread would wait for a core behind the requests.
            Thread.ofPlatform().name("handover").daemon().start(() -> handOver.accept(heirs::contains));
        }
    }

    private Canary.Run startDryRun() {
        DryRun run = dryRun;
        return run == null || peers.isEmpty() ? Canary.Run.endedAt(System.nanoTime()) : run.start(this::awaitMajority);
    }

    /** Waits for the nearer half of the other nodes, so that a slow link counts against the node whose links are all slow. */
    private void awaitMajority() throws InterruptedException {
        long answering = live.stream().filter(peers::containsKey).count();
        CountDownLatch answers = new CountDownLatch((int) Math.max(1, Math.ceilDiv(answering, 2)));
        peers.values().forEach(peer -> {
            var _ = peer.echo().thenRun(answers::countDown);
        });
        answers.await();
    }

    private Load currentLoad() {
        long overdue = System.nanoTime() - judgedUntil - 2 * Canary.TICK.toNanos();
        return load.overdueBy(overdue);
    }

    private Load loadOf(String id) {
        Peer peer = peers.get(id);
        return peer == null ? currentLoad() : peer.load();
    }

    private void releaseWaiting(boolean inMinority) {
        peers.forEach((id, peer) -> {
            if (!live.contains(id)) {
                peer.abandon();
            }
        });
        if (!live.contains(self)) {
            servedHere.cancelAll();
        }
        if (!live.isEmpty()) {
            releaseMoved(servedHere, self);
            peers.forEach((id, peer) -> releaseMoved(peer.forwarded, id));
        }
        // The waits for a turn, a twin and the log are each bounded, but they add up.
        ticksOutOfTouch = state == State.SERVING ? 0 : ticksOutOfTouch + 1;
        if (inMinority && sendsCallersOff(ticksOutOfTouch)) {
            received.failOlderThan(
                    Duration.ZERO, new UnavailableException("Node " + self + " cannot reach a majority"));
        } else if (ticksOutOfTouch * TICK_MILLIS > LONGEST_ELECTION.toMillis()) {
            received.failOlderThan(
                    LONGEST_HOLD, new UnavailableException("Node " + self + " cannot reach a majority, or storage"));
        }
    }

    private void releaseMoved(Waiting waiting, String node) {
        waiting.failMoved(UNTIL_FOLLOWING, table -> !ownerOf(table, live).equals(node));
    }

    /**
     * No election helps a minority, so its callers are sent off to try the others, again and again until those can be ready.
     * Whoever comes later has found no better node, and is best served by waiting.
     */
    static boolean sendsCallersOff(long ticksOutOfTouch) {
        return ticksOutOfTouch > 0
                && ticksOutOfTouch <= UNTIL_OTHERS_READY.dividedBy(Canary.TICK)
                && ticksOutOfTouch % UNTIL_AVOIDED.dividedBy(Canary.TICK) == 0;
    }

    private void follow(Set<String> ids) {
        peers.forEach((id, peer) -> {
            if (!ids.contains(id)) {
                peer.abandon();
                peers.remove(id);
                detectors.remove(id);
            }
        });
        ids.forEach(id -> {
            if (!detectors.containsKey(id)) {
                Peer peer = new Peer(id, messenger);
                peers.put(id, peer);
                detectors.put(id, new FailureDetector(peer::ping, State.GONE, State.GONE));
            }
        });
    }
}
