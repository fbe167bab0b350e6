package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.raft.FollowedRegion.Reach;
import io.waybill.ledger.raft.archive.Follower;
import io.waybill.ledger.raft.archive.Restore;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Pending;
import io.waybill.ledger.store.Backups;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A restore from a standby's saved state. It catches up with the replica, and gives up the commands that are then still pending.
 * Their keys are unknown to the new cluster and older than it, and so are refused like any other that a restore has lost.
 */
public final class Promotion {
    private final RaftConfig config;
    private final Follower.Start start;
    private final Referee referee;
    private final Consumer<String> progress;
    private final FollowedRegion origin;
    private CompletableFuture<Reach> reach;

    /** Says which commands have their files, in terms that the ledger does not know. */
    public interface Referee extends Backlog.Referee {
        /** Has a follower read all that the replica has, and releases each command whose files are there now. */
        void catchUp(Follower follower);

        /** Rows that the new cluster needs in its own region. */
        List<Edit.Put> moveIn(Rows rows);
    }

    /** A command that the replica has past a gap in its archive. It may have been stale. */
    public record Stranded(Command command, long timeMillis) {}

    /**
     * What a promotion gives up, if it is done now.
     *
     * @param untilMillis the time of the last entry before the replica's end, or before its first gap
     * @param knownEndMillis a later time until which the cluster is known to have archived
     * @param successors the clusters that have replaced the one that is followed
     * @param obstacle why the old cluster cannot be fenced, or null
     */
    public record Loss(
            String cluster,
            Rows rows,
            List<Pending> pending,
            List<Stranded> stranded,
            long untilMillis,
            OptionalLong knownEndMillis,
            List<String> successors,
            @Nullable String obstacle) {}

    public Promotion(RaftConfig config, Follower.Start start, Referee referee, Consumer<String> progress) {
        this.config = config;
        this.start = start;
        this.referee = referee;
        this.progress = progress;
        this.origin = new FollowedRegion(config);
        this.reach = origin.reach(start.cluster());
    }

    /** What the replica's marks say of the clusters in the other region. */
    public static Restore.Clusters clustersIn(RaftConfig config) {
        return new ReplicatedEpochs(new Epochs(config));
    }

    /** The row which says that files may yet arrive from another region. It lasts until the takeover. */
    static Edit.Put mark() {
        return new Edit.Put(Gap.prefix().tag('r').pack(), new byte[0]);
    }

    /** Shows what would be lost, from a store that it leaves in a directory. It changes nothing else. */
    public void dryRun(Path scratch, Consumer<Loss> observer) {
        Backups.restore(
                scratch.resolve("store"),
                start::fetch,
                store -> observer.accept(catchUp(resume(store), store, successors())));
    }

    /**
     * @param isOldClusterStopped the operator's word, which is needed if that cluster cannot be fenced
     * @param consent throws to refuse a loss. It is asked before anything is fenced, and again when the loss is final
     */
    public void run(Fencing fencing, boolean isOldClusterStopped, Consumer<Loss> consent) {
        Founding.restore(
                config,
                fencing,
                (directory, founding) -> Backups.restore(
                        directory, start::fetch, store -> fill(store, founding, isOldClusterStopped, consent)));
    }

    private void fill(Store store, Founding founding, boolean isOldClusterStopped, Consumer<Loss> consent) {
        boolean isDrill = founding.fencing() == Fencing.NONE;
        Follower follower = resume(store);
        List<String> successors = successors();
        Loss loss = catchUp(follower, store, successors);
        consent.accept(loss);
        SequencedSet<String> old = new LinkedHashSet<>(List.of(start.cluster()));
        old.addAll(Forebears.in(store.rows()));
        old.addAll(successors);
        if (!isDrill) {
            fence(old, founding, store.rows(), isOldClusterStopped);
            loss = catchUp(follower, store, successors);
            consent.accept(loss);
        }
        boolean isFenced = !isDrill && loss.obstacle == null;
        EarlyKeys.Known early =
                !isDrill && reach.join().isReadable() ? EarlyKeys.allIn(origin.marks()) : new EarlyKeys.Known();
        early.keys.addAll(earlyKeysOf(loss));
        List<Edit.Put> edits = new ArrayList<>(referee.moveIn(store.rows()));
        edits.addAll(isFenced ? List.of(mark()) : List.of(mark(), FollowedRegion.owing(old)));
        if (!isDrill) {
            edits.add(Beginning.promoted(founding.cluster(), HexFormat.fromHexDigitsToLong(start.cluster())));
        }
        store.amend(early.keys, early.coveredUntil, edits);
    }

    private Follower resume(Store store) {
        Follower follower = start.resume(store, referee);
        MarkStore original = origin.archive();
        if (original != null && reach.join().isReadable()) {
            try {
                follower.completeFrom(original);
            } catch (RuntimeException e) {
                progress.accept("The old region's own archive cannot be read: " + e.getMessage());
            }
        }
        return follower;
    }

    private List<String> successors() {
        return origin.successorsOf(start.cluster(), reach.join());
    }

    private void fence(SequencedSet<String> old, Founding founding, Rows rows, boolean isOldClusterStopped) {
        requireFenceOrWord(isOldClusterStopped);
        if (founding.fencing() == Fencing.IF_STOPPED) {
            // The old cluster's marks may still be arriving in the replica, so there they show no life.
            founding.epochs().requireOthersStopped(HexFormat.fromHexDigitsToLong(start.cluster()));
            if (reach.join().isReadable()) {
                origin.epochs().requireOthersStopped(founding.cluster());
            }
        }
        config.restoreCheck().accept(rows);
        if (reach.join().isReadable()) {
            old.addAll(origin.epochs().withMarksOrClaims());
        }
        if (reach.join().obstacle() == null) {
            try {
                origin.fence(old, founding.cluster());
                progress.accept("The old cluster is fenced");
            } catch (UnavailableException e) {
                reach = CompletableFuture.completedFuture(FollowedRegion.unwritable(String.valueOf(e.getMessage())));
                requireFenceOrWord(isOldClusterStopped);
            }
        }
        progress.accept("Claiming the replica, which takes %d s".formatted(TakeoverFence.READS_LAST.toSeconds()));
        founding.claim(rows, List.copyOf(old)); // Its wait outlasts the leases in both regions.
    }

    private void requireFenceOrWord(boolean isOldClusterStopped) {
        String obstacle = reach.join().obstacle();
        checkArgument(
                obstacle == null || isOldClusterStopped,
                "The old cluster cannot be fenced through its region's storage. %s. Once you know that it is stopped, and"
                        + " will stay so, pass --old-cluster-stopped",
                obstacle);
    }

    private Loss catchUp(Follower follower, Store store, List<String> successors) {
        referee.catchUp(follower);
        follower.backlog().apply();
        var _ = referee.moveIn(store.rows()); // So that a wrong setting is refused before anything is fenced.
        List<Stranded> stranded = new ArrayList<>();
        follower.showLater(
                progress, entry -> stranded.add(new Stranded(Commands.decode(entry.command()), entry.timeMillis())));
        return new Loss(
                start.cluster(),
                store.rows(),
                List.copyOf(follower.backlog().pending()),
                stranded,
                follower.backlog().decidedMillis(),
                follower.knownEndMillis(reach.join().isReadable() ? origin.marks() : config.marks()),
                successors,
                reach.join().obstacle());
    }

    /** Those that may be dated past the new cluster's start. Their notices may not have reached the replica. */
    private static List<UUID> earlyKeysOf(Loss loss) {
        return Stream.concat(
                        loss.pending.stream().map(Pending::command),
                        loss.stranded.stream().map(Stranded::command))
                .map(Command::claim)
                .filter(Objects::nonNull)
                .map(Command.Claim::key)
                .filter(key -> EarlyKeys.mintedAt(key) >= loss.untilMillis)
                .toList();
    }
}
