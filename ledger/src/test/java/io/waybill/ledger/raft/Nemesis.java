package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.waybill.ledger.raft.TestCluster.await;
import static io.waybill.ledger.raft.TestCluster.copy;
import static io.waybill.ledger.raft.TestCluster.delete;
import static io.waybill.ledger.raft.TestCluster.insert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.net.Topic.Lane;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Draws episodes of overlapping faults. Each starts from a healthy cluster, and stays within what Waybill promises to
 * survive. Service is demanded whenever a majority is intact and connected. Pauses only give a bug time to show.
 */
final class Nemesis {
    final List<String> story = new ArrayList<>();

    private final TestCluster cluster;
    private final CheckingClients clients;
    private final Random random;
    private final Path shelf;
    private final List<String> voters;
    private final Map<String, List<Path>> snapshots = new HashMap<>();
    private int named;

    Nemesis(TestCluster cluster, CheckingClients clients, Random random, Path shelf) throws IOException {
        this.cluster = cluster;
        this.clients = clients;
        this.random = random;
        this.shelf = Files.createDirectories(shelf);
        this.voters = new ArrayList<>(cluster.ids());
        this.named = voters.size();
        restartKeepingSnapshots(voters);
    }

    void episode() throws IOException {
        switch (random.nextInt(12)) {
            case 0 -> restartKeepingSnapshots(some(voters, 1 + random.nextInt(voters.size())));
            case 1 -> forgetAnUndecidedWrite();
            case 2 -> misleadClocks();
            case 3 -> breakConnectionsAndFailOver();
            case 4, 5 -> flipABit();
            default -> swapMajorities();
        }
        recover();
    }

    /**
     * The power fails while commits need no marks, and some disks go back by a moment. They return before the last disk
     * that has everything. Storage keeps no mark of that moment, so only the notes can stop them.
     */
    void losePowerAndAMoment() throws IOException {
        cluster.marks.beforeWrite = name -> checkState(!name.startsWith("closings/"));
        cluster.awaitVouching();
        cluster.marks.swallows = name -> name.matches("\\p{XDigit}{16}/.*");
        cluster.marks.beforeWrite = name -> checkState(!name.matches("(closings|pledges)/.*"));
        List<String> forgetful = some(voters, spare() + 1 + random.nextInt(spare()));
        Path moment = Files.createTempDirectory(shelf, "moment");
        for (String id : forgetful) {
            DiskFaults.snapshot(cluster.directory(id), moment.resolve(id));
        }
        pause(400);
        tell("the power fails, and %s go back by a moment", forgetful);
        cluster.close();
        cluster.marks.swallows = _ -> false;
        cluster.marks.beforeWrite = _ -> {};
        for (String id : forgetful) {
            DiskFaults.rollBack(cluster.directory(id), moment.resolve(id));
            cluster.start(id);
        }
        pause(4000);
        recover();
    }

    /** Later episodes roll disks back to these. The guard is blind to that until a later mark is in storage. */
    private void restartKeepingSnapshots(List<String> ids) throws IOException {
        tell("restart %s", ids);
        cluster.crash(ids.toArray(String[]::new));
        for (String id : ids) {
            Path snapshot = Files.createTempDirectory(shelf, id).resolve("disk");
            copy(cluster.directory(id), snapshot);
            snapshots.computeIfAbsent(id, _ -> new ArrayList<>()).add(snapshot);
            cluster.start(id);
            pause(400);
        }
        ids.forEach(clients::awaitServiceFrom);
        ids.forEach(cluster::awaitMarkOf);
    }

    /** A minority misses what a bare majority does. Then it returns, while others leave or forget. */
    private void swapMajorities() throws IOException {
        List<String> lagging = some(voters, spare());
        lagging.forEach(this::takeAway);
        without(voters, lagging).forEach(clients::awaitServiceFrom);
        if (random.nextBoolean()) {
            changeVoters(without(voters, lagging));
        }
        List<String> current = without(voters, lagging);
        if (random.nextBoolean()) {
            outrunTheLog(current.getFirst());
        }
        current.forEach(clients::awaitServiceFrom);

        // When the oldest voters leave, those who return may know none of the rest.
        List<String> leaving = random.nextBoolean() ? current.subList(0, spare()) : some(current, spare());
        List<String> forgetting = random.nextBoolean() ? some(without(current, leaving), 1) : List.of();
        leaving.forEach(this::takeAway);
        for (String id : forgetting) {
            spoilDisk(id);
        }
        List<String> present = without(voters, leaving);
        pause(1200);
        bringBack(present);
        if (forgetting.isEmpty()) {
            breakConnections(present);
            present.forEach(clients::awaitServiceFrom);
        } else {
            pause(3000);
        }
    }

    /** One voter too few has the leader's last entries. One of those forgets them, and then another gets them. */
    private void forgetAnUndecidedWrite() throws IOException {
        if (voters.size() < 5) {
            swapMajorities();
            return;
        }
        String leader = cluster.leader();
        List<String> followers = some(without(voters, List.of(leader)), voters.size());
        List<String> deaf = followers.subList(0, spare() + 1);
        String forgetful = followers.getLast();
        tell("%s gets no entries to %s, and %s is emptied", leader, deaf, forgetful);
        deaf.forEach(
                id -> Connection.between(cluster.node(leader), id, Lane.LOG).forEach(Connection::loseRequests));
        pause(200);
        cluster.crash(forgetful);
        delete(cluster.directory(forgetful));
        cluster.block(leader, forgetful);
        cluster.block(forgetful, leader);
        cluster.start(forgetful);
        pause(600);
        Connection.between(cluster.node(leader), deaf.getFirst(), Lane.LOG).forEach(Connection::close);
        pause(400);
        cluster.crash(leader, deaf.getFirst());
        pause(3000);
    }

    /** The damaged node is asked to lead, and another to copy from it. Only the damaged one may halt. */
    private void flipABit() throws IOException {
        if (voters.size() < 3) {
            swapMajorities();
            return;
        }
        List<String> two = some(voters, 2);
        String damaged = two.getFirst();
        cluster.crash(two.getLast());
        outrunTheLog(damaged);
        cluster.crash(damaged);
        tell(
                "%s has a flipped bit: %s",
                damaged, DiskFaults.flipABit(cluster.directory(damaged), new Random(random.nextLong())));
        supervise(damaged);
        try {
            cluster.node(without(voters, two).getFirst()).membership().moveLeader(damaged);
        } catch (IllegalArgumentException | UnavailableException _) {
            tell("%s does not come to lead", damaged);
        }
        cluster.start(two.getLast());
        await().until(() -> {
            supervise(damaged);
            return cluster.ids().stream()
                            .allMatch(id -> cluster.node(id).status().ready())
                    && haveOneHash();
        });
        // Damage that nothing has read yet would make the next lost disk one too many.
        cluster.crash(damaged);
        cluster.halts.remove(damaged);
        delete(cluster.directory(damaged));
    }

    /** Restarts a node that has halted, and empties one that refuses to start. */
    private void supervise(String id) throws IOException {
        String halt = cluster.halts.remove(id);
        if (halt != null && cluster.node(id) != null) {
            tell("%s", halt);
            cluster.crash(id);
        }
        try {
            if (cluster.node(id) == null) {
                cluster.start(id);
            }
        } catch (IllegalStateException | UncheckedIOException e) {
            tell("%s refuses to start, and is emptied: %s", id, e);
            delete(cluster.directory(id));
            cluster.start(id);
        }
    }

    /** One clock stays right. If all are wrong for long, the ledger rightly believes them. */
    private void misleadClocks() {
        List<String> misled = some(voters, voters.size() - 1);
        Duration error = Duration.ofDays(random.nextBoolean() ? 365 : -365);
        tell("the clocks of %s are off by %s", misled, error);
        misled.forEach(id -> cluster.clockOffsets.put(id, error));
        pause(1000);
        cluster.clockOffsets.clear();
    }

    private void breakConnectionsAndFailOver() {
        breakConnections(voters);
        List<String> leaving = some(voters, Math.min(1, spare()));
        leaving.forEach(this::takeAway);
        without(voters, leaving).forEach(clients::awaitServiceFrom);
    }

    /** Nothing ever mends these but the nodes themselves. */
    private void breakConnections(List<String> ids) {
        for (String id : ids) {
            Random dice = new Random(random.nextLong()); // how many connections are open is a matter of timing
            for (Connection connection : Connection.allOf(cluster.node(id))) {
                int fault = dice.nextInt(20);
                switch (fault) {
                    case 0 -> connection.loseRequests();
                    case 1 -> connection.loseReplies();
                    case 2 -> connection.damageReply();
                    case 3 -> connection.close();
                    case 4 -> connection.delayReplies(dice.nextInt(1500));
                    default -> {
                        continue;
                    }
                }
                tell("fault %d on %s to %s, %s", fault, id, connection.to(), connection.lane());
            }
        }
    }

    private void takeAway(String id) {
        int way = random.nextInt(4);
        tell(
                "%s %s",
                id,
                List.of("crashes", "is cut off", "hears nobody", "is heard by nobody")
                        .get(way));
        switch (way) {
            case 0 -> cluster.crash(id);
            case 1 -> cluster.isolate(id);
            case 2 -> voters.forEach(other -> cluster.block(other, id));
            default -> voters.forEach(other -> cluster.block(id, other));
        }
    }

    private void bringBack(List<String> ids) {
        tell("%s are up and connected", ids);
        ids.forEach(one -> ids.forEach(other -> cluster.unblock(one, other)));
        ids.stream().filter(id -> cluster.node(id) == null).forEach(cluster::start);
    }

    private void spoilDisk(String id) throws IOException {
        List<Path> older = snapshots.getOrDefault(id, List.of());
        int way = random.nextInt(4);
        int age = random.nextInt(1000);
        Path disk = cluster.directory(id);
        cluster.crash(id);
        if (voters.size() == 1) {
            if (!older.isEmpty()) {
                tryAnOlderDisk(id, older.getLast());
            }
        } else if (way == 0 || older.isEmpty()) {
            tell("%s is emptied", id);
            delete(disk);
        } else if (way == 1) {
            tell("%s gets copy %d", id, age % older.size());
            DiskFaults.replace(disk, older.get(age % older.size()));
        } else {
            tell("%s is rolled back to snapshot %d", id, age % older.size());
            DiskFaults.rollBack(disk, older.get(age % older.size()));
        }
    }

    /** A sole voter has nobody to catch up from. It must answer nothing until it has its own disk again. */
    private void tryAnOlderDisk(String id, Path snapshot) throws IOException {
        Path latest = Files.createTempDirectory(shelf, id).resolve("disk");
        copy(cluster.directory(id), latest);
        tell("%s is rolled back for a few restarts", id);
        DiskFaults.rollBack(cluster.directory(id), snapshot);
        for (int restart = 0; restart < 4; restart++) {
            cluster.start(id);
            pause(1000);
            cluster.crash(id);
        }
        DiskFaults.rollBack(cluster.directory(id), latest);
    }

    /** Adds a voter, removes one, or both, and keeps the cluster within two of its first size. */
    private void changeVoters(List<String> up) {
        int grown = voters.size() - cluster.founders.size();
        int change = random.nextInt(3);
        String leaver = some(up, 1).getFirst();
        Membership membership = cluster.node(leaver).membership();
        List<String> staying = new ArrayList<>(without(up, List.of(leaver)));
        boolean adds = change > 0 && grown < 2;
        boolean removes = adds ? change == 1 : grown > 0;
        if (adds) {
            String id = "n" + ++named;
            tell("%s becomes a voter", id);
            for (String away : without(voters, up)) {
                cluster.block(id, away);
                cluster.block(away, id);
            }
            cluster.start(id);
            clients.join(id);
            await().ignoreExceptions().untilAsserted(() -> {
                membership.add(cluster.member(id));
                membership.promote(id);
            });
            voters.add(id);
            staying.add(id);
            staying.forEach(clients::awaitServiceFrom);
        }
        if (removes && staying.size() > (voters.size() - 1) / 2) {
            remove(leaver, cluster.node(staying.getFirst()));
            staying.forEach(clients::awaitServiceFrom);
        }
    }

    private void remove(String id, RaftLedger through) {
        tell("%s is removed", id);
        await().ignoreExceptions().until(() -> {
            if (through.status().roster().find(id).isPresent()) {
                through.membership().remove(id);
            }
            return true;
        });
        voters.remove(id);
        voters.stream().filter(other -> cluster.node(other) == through).forEach(clients::awaitServiceFrom);
        clients.leave(id);
        cluster.crash(id);
    }

    /** Writes enough for two checkpoints, so that whoever is away has to copy one. */
    private void outrunTheLog(String through) {
        tell("the log moves on");
        for (int i = 0; i < 3; i++) {
            byte[] filler = new byte[(int) cluster.config(through).checkpointBytes()];
            await().ignoreExceptions()
                    .until(() -> cluster.node(through)
                                    .propose(insert("filler", filler))
                                    .join()
                            != null);
            pause(200);
        }
    }

    private void recover() {
        cluster.heal();
        bringBack(voters);
        voters.forEach(clients::awaitServiceFrom);
        voters.forEach(clients::assertNothingLostOn);
        cluster.awaitReady();
        await().until(this::haveOneHash);
        assertThat(cluster.halts).as("halts").isEmpty();
        assertThat(cluster.marks.lowered).as("marks that went down").isEmpty();
    }

    /** False if a node did not answer. Hashes that differ are a failure. */
    private boolean haveOneHash() {
        try {
            Map<String, String> hashes = cluster.node(voters.getFirst()).replicaHashes();
            assertThat(Set.copyOf(hashes.values())).as("hashes").hasSizeLessThan(2);
            return hashes.size() == voters.size();
        } catch (UnavailableException _) {
            return false;
        }
    }

    /** How many voters a majority can do without. */
    private int spare() {
        return (voters.size() - 1) / 2;
    }

    /** A random choice, which favours the leader. */
    private List<String> some(List<String> ids, int count) {
        List<String> shuffled = new ArrayList<>(ids);
        Collections.shuffle(shuffled, random);
        if (random.nextBoolean()) {
            ids.stream()
                    .filter(id -> id.equals(cluster.node(id).status().leader()))
                    .forEach(leader -> Collections.swap(shuffled, 0, shuffled.indexOf(leader)));
        }
        return List.copyOf(shuffled.subList(0, Math.min(count, ids.size())));
    }

    private static List<String> without(List<String> ids, List<String> others) {
        return ids.stream().filter(id -> !others.contains(id)).toList();
    }

    private void pause(int aboutMillis) {
        sleepUninterruptibly(Duration.ofMillis(aboutMillis / 2 + random.nextInt(aboutMillis / 2)));
    }

    @FormatMethod
    private void tell(String event, Object... details) {
        story.add(event.formatted(details));
    }
}
