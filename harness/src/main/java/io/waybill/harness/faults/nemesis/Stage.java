package io.waybill.harness.faults.nemesis;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.waybill.cli.Await;
import io.waybill.cli.Failure;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.history.Cut;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.node.Switches;
import io.waybill.harness.faults.wire.Network;
import io.waybill.harness.http.Message;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A cluster of {@link io.waybill.harness.faults.node.FaultyNode}s, and the moves that faults are made of. */
public final class Stage {
    private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(90);

    final LocalCluster cluster;
    final History history;
    final Network network;
    final Random random;
    /** Most faults choose their victims among these. */
    final List<LocalService> voters;

    private final List<LocalService> nonVoters;

    public Stage(LocalCluster cluster, Network network, History history, long seed) {
        this.cluster = cluster;
        this.network = network;
        this.history = history;
        this.random = new Random(seed);
        this.voters = new CopyOnWriteArrayList<>(cluster.founders());
        this.nonVoters = cluster.nodes().subList(voters.size(), cluster.nodes().size());
    }

    /** Fails unless every member is ready and commits, in good time. */
    public void awaitRecovery() {
        for (LocalService node : members()) {
            require(node, "get ready", node::isReady);
        }
        for (LocalService node : members()) {
            awaitCommit(node);
        }
    }

    void awaitCommit(LocalService node) {
        long since = History.now();
        require(
                node,
                "commit",
                () -> history.calls().reversed().stream()
                        .takeWhile(call -> call.ended() > since)
                        .anyMatch(call -> call.sent() > since
                                && call.node().equals(node.uri())
                                && call.succeeded()
                                && !call.parts().isEmpty()));
    }

    void require(LocalService node, String what, BooleanSupplier done) {
        if (!Await.until(TIME_TO_RECOVER, () -> done.getAsBoolean() || !node.isRunning()) || !node.isRunning()) {
            String reason =
                    network.send(node.uri(), Message.of("GET", "/readyz")).text();
            throw new Failure(
                    node + " did not " + what + ". " + reason + node.process().logTail());
        }
    }

    void updateNetwork() {
        List<URI> uris = members().stream().map(LocalService::uri).toList();
        network.setNodes(uris);
    }

    /** The voters: the leader, then the others in random order. */
    List<LocalService> leaderFirst() {
        LocalService leader = cluster.leader();
        List<LocalService> order = except(List.of(leader));
        Collections.shuffle(order, random);
        order.addFirst(leader);
        return order;
    }

    /** The leader half of the time. Every other node owns tables too. */
    LocalService victim() {
        return minority().getFirst();
    }

    /** As many nodes as the cluster can do without, with the leader among them half of the time. */
    List<LocalService> minority() {
        int first = random.nextInt(2);
        return leaderFirst().subList(first, first + voters.size() / 2);
    }

    List<LocalService> except(Collection<LocalService> some) {
        List<LocalService> rest = new ArrayList<>(voters);
        rest.removeAll(some);
        return rest;
    }

    List<LocalService> membersExcept(Collection<LocalService> some) {
        return members().stream().filter(node -> !some.contains(node)).toList();
    }

    private List<LocalService> members() {
        return Stream.concat(voters.stream(), nonVoters.stream()).toList();
    }

    void split(Collection<LocalService> side) {
        Switches.split(side, membersExcept(side));
    }

    void heal() {
        Switches.block(members(), List.of());
        Switches.limitPackets(members(), List.of(), 0, 0);
    }

    /** Records that some nodes have no majority while something is done. */
    void withoutMajority(Collection<LocalService> nodes, Runnable meanwhile) {
        long from = History.now();
        meanwhile.run();
        long to = History.now();
        nodes.forEach(node -> history.cuts().add(new Cut(node.uri(), from, to)));
    }

    /** From too short a time for anyone to notice, to several elections' worth. */
    void linger() {
        linger(200, 3500);
    }

    void linger(long leastMillis, long mostMillis) {
        sleepUninterruptibly(random.nextLong(leastMillis, mostMillis + 1), MILLISECONDS);
    }
}
