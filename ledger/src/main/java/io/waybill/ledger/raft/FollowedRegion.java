package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.engine.Engine;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage of the region that a standby follows. The clusters there read no notice in the replica, so a promotion leaves
 * theirs here too. If it cannot, it leaves a row that names them, and the new cluster goes on trying.
 */
public final class FollowedRegion {
    static final Duration TRY_EVERY = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(FollowedRegion.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final byte[] UNFENCED = Gap.prefix().tag('u').pack();

    /** Always the same name, since it replicates and its deletion would not. */
    private static final String WRITE_PROBE = "probes/standby";

    private final RaftConfig config;
    private final RateLimiter complaints = RateLimiter.create(1.0 / 300);

    public FollowedRegion(RaftConfig config) {
        this.config = config;
    }

    /**
     * What a look at the region has found.
     *
     * @param obstacle why a cluster cannot be fenced there, or null
     */
    public record Reach(boolean isReadable, @Nullable String obstacle) {}

    /** Completes soon. Storage may answer reads and fail writes, and keys may allow only the first. */
    public CompletableFuture<Reach> reach(String cluster) {
        if (config.origin() == null) {
            return CompletableFuture.completedFuture(
                    new Reach(false, "No setting standby.origin.* says how to reach it"));
        }
        return failureOf(() -> requireMarksOf(cluster))
                .thenCompose(unread -> unread != null
                        ? CompletableFuture.completedFuture(new Reach(false, unread))
                        : failureOf(() -> marks().write(WRITE_PROBE, new byte[0]))
                                .thenCombine(
                                        failureOf(() -> {
                                            requireHomes(cluster, DataDirectory.NONE);
                                            requireTraceOfSuccessors(cluster);
                                        }),
                                        (unwritten, away) ->
                                                unwritten == null ? new Reach(true, away) : unwritable(unwritten)));
    }

    /** Whether a standby has ever reached the region with these marks. */
    static boolean isFollowed(MarkStore marks) {
        return marks.read(WRITE_PROBE) != null;
    }

    static Reach unwritable(String failure) {
        return new Reach(true, "It answers reads, and fails writes: " + failure);
    }

    /** The clusters that have replaced one, by either region's marks, and may have committed something. */
    public List<String> successorsOf(String cluster, Reach reach) {
        // A claim alone says nothing in the replica, where a promotion that failed leaves one.
        Stream<String> inReplica = Promotion.clustersIn(config).successorsOf(cluster).stream()
                .filter(successor -> hasRunWith(config.marks(), successor));
        return Stream.concat(inReplica, reach.isReadable ? successorsThere(cluster) : Stream.empty())
                .distinct()
                .toList();
    }

    private Stream<String> successorsThere(String cluster) {
        return new ReplicatedEpochs(epochs())
                .successorsOf(cluster).stream()
                        .filter(successor -> epochs().hasClaimed(successor) || hasRunWith(marks(), successor));
    }

    private boolean hasRunWith(MarkStore storage, String cluster) {
        return new Epochs(storage, config.clock()).hasRun(cluster)
                || HomeNotes.allIn(storage).showRunOf(cluster);
    }

    private static CompletableFuture<@Nullable String> failureOf(Runnable request) {
        return CompletableFuture.runAsync(request, Engine.THREADS)
                .orTimeout(PATIENCE.toMillis(), MILLISECONDS)
                .handle((_, failure) -> failure == null
                        ? null
                        : failure instanceof TimeoutException
                                ? "It gave no answer within " + PATIENCE.toSeconds() + " s"
                                : String.valueOf(
                                        Throwables.getRootCause(failure).getMessage()));
    }

    /** Only while it is readable. */
    public MarkStore marks() {
        return requireNonNull(config.origin());
    }

    /** The archive of which the standby's is a replica, or null if no setting says how to reach the region. */
    public @Nullable MarkStore archive() {
        return config.originArchive();
    }

    Epochs epochs() {
        return new Epochs(marks(), config.clock());
    }

    /** The clusters halt when they next read storage, and serve for {@link TakeoverFence#READS_LAST} at most. */
    void fence(Collection<String> clusters, long successor) {
        for (MarkStore location : marks().locations()) {
            clusters.forEach(cluster -> Epochs.relay(location, cluster, successor));
        }
    }

    static Edit.Put owing(Collection<String> clusters) {
        return new Edit.Put(UNFENCED, String.join("\n", clusters).getBytes(UTF_8));
    }

    static List<String> unfencedIn(Rows rows) {
        byte[] row = rows.get(UNFENCED);
        return row == null ? List.of() : new String(row, UTF_8).lines().toList();
    }

    /** It may block for long. */
    void fenceIfOwed(Ledger ledger, long successor) {
        List<String> owed = unfencedIn(ledger.rows());
        try {
            if (!owed.isEmpty() && config.origin() != null && !ledger.isDrill()) {
                requireMarksOf(owed.getFirst());
                fence(owed, successor);
                // The debt travels in backups, and production may have become a successor since.
                if (Beginning.followed(successor, HexFormat.fromHexDigitsToLong(owed.getFirst()), ledger.rows())) {
                    fenceSuccessorsOf(owed.getFirst(), successor);
                }
                requireHomes(owed.getFirst(), successor);
                RaftLedger.await(ledger.propose(new Command(null, List.of(), List.of(new Edit.Delete(UNFENCED)))));
                LOG.info("The old region's storage has answered, and its cluster {} is now fenced", owed.getFirst());
            }
        } catch (RuntimeException e) {
            if (complaints.tryAcquire()) {
                LOG.warn(
                        "The old region's cluster {} is not fenced yet, and must stay stopped: {}",
                        owed.getFirst(),
                        e.toString());
            }
        }
    }

    /** The promotion may not have known of them. It spares one that has replaced this cluster too, and so has left it a notice in either region. */
    private void fenceSuccessorsOf(String cluster, long self) {
        String own = DataDirectory.name(self);
        List<String> others =
                successorsThere(cluster).filter(other -> !other.equals(own)).toList();
        checkArgument(
                !new Epochs(config).isReplaced(own) && !epochs().isReplaced(own), "This cluster has been replaced");
        fence(others, self);
    }

    /** Of a cluster, and of all that are fenced with it. A notice in any other location stops one late, or not at all. */
    private void requireHomes(String cluster, long self) {
        HomeNotes notes = HomeNotes.allIn(marks());
        List<String> homes = notes.homesBeyond(cluster);
        checkArgument(
                homes.isEmpty(),
                "The cluster's first location is now %s, which these settings do not reach there",
                String.join(" and ", homes));
        List<String> others = notes.homesBeyond(other -> epochs().hasRun(other) || epochs().hasClaimed(other), self);
        checkArgument(
                others.isEmpty(),
                "Another cluster has used this storage, and these settings do not reach its first location, %s",
                String.join(" and ", others));
    }

    /** One that has only claimed may never have started. But it may also live elsewhere and leave no notes, as a cluster of 0.6.0 does. */
    private void requireTraceOfSuccessors(String cluster) {
        List<String> unseen = successorsThere(cluster)
                .filter(successor -> !hasRunWith(marks(), successor) && !epochs().isReplaced(successor))
                .toList();
        checkArgument(
                unseen.isEmpty(),
                "Cluster %s has replaced it, and has either not started or has a first location that these settings do not reach",
                String.join(" and ", unseen));
    }

    /** A notice that went to the replica itself, or to some other bucket, would stop nobody. */
    private void requireMarksOf(String cluster) {
        checkArgument(
                epochs().hasRun(cluster),
                "The settings standby.origin.* lead to storage in which cluster %s has left no marks",
                cluster);
        String probe = "probes/" + DataDirectory.name(UUID.randomUUID().getLeastSignificantBits());
        config.marks().write(probe, new byte[0]);
        try {
            checkArgument(marks().read(probe) == null, "The settings standby.origin.* lead to the replica itself");
        } finally {
            config.marks().delete(probe);
        }
    }
}
