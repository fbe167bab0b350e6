package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.World.Theme.BACKUPS;

import com.google.common.collect.Sets;
import io.waybill.catalog.ClusterFormat;
import io.waybill.catalog.Operation;
import io.waybill.catalog.names.Managed;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Takeover;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Snapshot;

/** Saves backups, restores the newest, and has the restored cluster take over, by the runbook in docs/operating/backups.md. */
final class Operator {
    /** The manual's times, less a minute by which a node's time may lag. */
    private static final Duration HOLD = Duration.ofHours(49).minusMinutes(1);

    private static final Duration HOLD_AFTER_THE_NEXT = Duration.ofMinutes(59);

    private record Backup(SimulatedLog.Image image, long heldUntilMillis) {}

    private final World world;
    private final Scheduler scheduler;
    private final Cluster cluster;
    private final Truth truth;
    private final List<Backup> backups = new ArrayList<>();
    private boolean hasJustSaved;

    Operator(World world, Cluster cluster, Truth truth) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.cluster = cluster;
        this.truth = truth;
    }

    /** The tables that the backups whose holds last have under a name. */
    List<Version> backedUp() {
        return backups.stream()
                .filter(this::isHeld)
                .flatMap(backup -> truth.at(backup.image.index()).tables().values().stream())
                .toList();
    }

    /** Called many times in a burst, in which it saves at most once. */
    void duringWork() {
        if (!hasJustSaved && scheduler.chance(0.03 * world.weight(BACKUPS))) {
            hasJustSaved = true;
            cluster.atAnyNode(this::save);
        }
        if (world.weight(World.Theme.MANAGED) > 0 && scheduler.chance(0.1)) {
            String body = "{\"updates\":{\"%s\":\"%s\"}}".formatted(Managed.PROPERTY, scheduler.chance(0.7));
            var _ = cluster.send(
                    Requests.of(Operation.UPDATE_NAMESPACE, "", body, Requests.anonymous("operator")),
                    reply -> world.coverage.add("namespace switched with " + reply.status()));
        }
        if (world.log.start() > 0 && scheduler.chance(0.05)) {
            takeOver();
        }
    }

    /** Called when no client is at work. */
    void betweenBursts() {
        hasJustSaved = false;
        if (scheduler.chance(0.2)) {
            deleteUnusedFiles();
        }
        if (!backups.isEmpty() && isHeld(backups.getLast()) && scheduler.chance(0.5)) {
            restore(backups.getLast().image);
        }
    }

    /** After this, every table must work again. */
    void bringFilesBack() {
        truth.now().tables().values().stream().filter(truth::isDamaged).forEach(table -> {
            world.coverage.add("files brought back");
            table.metadata()
                    .refs()
                    .keySet()
                    .forEach(ref -> world.lake.reachedBy(table, table.head(ref)).forEach(world.lake::undelete));
        });
    }

    /** Brings the newest cluster format into force. */
    CompletableFuture<Void> raiseFormat() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        cluster.atAnyNode((ledger, _) -> {
            while (FormatLevel.inForce(ledger.rows()) != FormatLevel.NEWEST) {
                try {
                    Parallel.await(new ClusterFormat(ledger, "all").negotiate(Set.of("all")));
                } catch (UnavailableException _) {
                    // A node that has just started may lag for longer than a proposal waits.
                }
            }
            done.complete(null);
        });
        return done;
    }

    void takeOver() {
        cluster.atAnyNode((ledger, _) -> {
            if (!ledger.mayDeleteFiles()) {
                scheduler.trace("takeover");
                world.coverage.add("takeover");
                var _ = ledger.propose(Takeover.of(ledger));
            }
        });
    }

    private void save(Ledger ledger, SimulatedLedger disk) {
        long beganMillis = scheduler.millis();
        try {
            BackupHolds.around(ledger, () -> {
                long soon = scheduler.millis() + HOLD_AFTER_THE_NEXT.toMillis();
                backups.replaceAll(old -> new Backup(old.image, Math.min(old.heldUntilMillis, soon)));
                backups.add(new Backup(world.log.imageAt(disk.appliedIndex()), beganMillis + HOLD.toMillis()));
                scheduler.trace("a backup is saved at " + disk.appliedIndex());
                world.coverage.add("backup");
            });
        } catch (UnavailableException _) {
            world.coverage.add("backup refused");
        }
    }

    /** An engine's expiry or purge, which spares the tables that have a name, and knows nothing of drops or backups. */
    private void deleteUnusedFiles() {
        Set<String> unused = new TreeSet<>();
        Set<Version> seen = Sets.newIdentityHashSet();
        truth.since(0).stream()
                .flatMap(Truth.State::all)
                .filter(seen::add)
                .forEach(table -> unused.addAll(world.lake.reachedBy(table)));
        truth.now().tables().values().forEach(table -> unused.removeAll(world.lake.reachedBy(table)));
        double share = scheduler.pick(List.of(0.05, 0.3, 1.0));
        scheduler.trace("an engine deletes unused files, each with chance " + share);
        world.coverage.add("engine's clean-up");
        unused.stream().filter(_ -> scheduler.chance(share)).forEach(world.lake::lose);
    }

    private void restore(SimulatedLog.Image backup) {
        scheduler.trace("the cluster is restored to " + backup.index());
        world.coverage.add("restore");
        world.log.restore(backup);
        truth.restoreTo(backup.index());
        world.attempts.forEach(attempt -> attempt.restoreTo(backup.index()));
        world.registrable.removeIf(this::hidesLostCommits);
        world.log.tick();
        cluster.restart();
    }

    /** A run that expired in the lost part of the log has left no trace, so no catalog could stop its rerun. */
    private boolean hidesLostCommits(Version file) {
        return file.metadata().snapshots().stream()
                .map(Snapshot::parentId)
                .anyMatch(id -> id != null && file.metadata().snapshot(id) == null);
    }

    private boolean isHeld(Backup backup) {
        return scheduler.millis() < backup.heldUntilMillis;
    }
}
