package io.waybill.catalog.owner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Waits;
import io.waybill.ledger.Edit;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.commit.fileguard.Census;
import io.waybill.tables.commit.fileguard.CensusTaker;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.manifest.LargeTables;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;

/** When this node takes a {@link Census}: one at a time for a table, however many commits lack it. */
public final class Censuses {
    private static final Duration EARLIEST_RENEWAL = Duration.ofHours(16);

    /** Tables that got theirs together, as after an upgrade, are renewed over this long. */
    private static final Duration SPREAD = Duration.ofHours(6);

    /** Longer than a monthly job waits. A table that rests for longer stops costing each node 8 bytes a file. */
    private static final Duration LONGEST_REST = Duration.ofDays(35);

    /** Each try may read the whole table, so one that has failed is not soon made again. */
    private static final Duration BETWEEN_RENEWALS = Duration.ofHours(1);

    private static final int LARGE_AT_ONCE = 4;
    private static final int MAX_LOSSES = 10_000;

    private final Semaphore large = new Semaphore(LARGE_AT_ONCE, true);
    private final EarlyCensuses ledger;
    private final Manifests manifests;
    private final Platform platform;
    private final LongFunction<Draft> tables;
    private final ConcurrentMap<Long, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();

    /** By snapshot: what its last census lacked, so that a resend does not have the whole table read again. */
    private final Cache<Counted, String> losses = Caffeine.newBuilder()
            .maximumSize(MAX_LOSSES)
            .executor(Runnable::run)
            .build();

    private final Cache<Long, Long> renewedAtMillis = Caffeine.newBuilder()
            .maximumSize(MAX_LOSSES)
            .executor(Runnable::run)
            .build();

    private record Counted(long tableId, long snapshotId) {}

    Censuses(EarlyCensuses ledger, Manifests manifests, Platform platform, LongFunction<Draft> tables) {
        this.ledger = ledger;
        this.manifests = manifests;
        this.platform = platform;
        this.tables = tables;
    }

    /**
     * When {@link #renew} next has work, if the table has no commit until then.
     *
     * @param isLookedAfter whether the janitor will be back anyway. Otherwise only a large table is worth a visit
     */
    public long nextRenewalMillis(long tableId, boolean isLookedAfter) {
        Draft table = tables.apply(tableId);
        return isLookedAfter || keepsReady(table) ? renewalMillis(table) : Reminders.NEVER;
    }

    private static long renewalMillis(Draft table) {
        Long head = table.headOf(SnapshotRef.MAIN_BRANCH);
        Census census = head == null ? null : Census.find(table.lineage(), head, table.nowMillis());
        if (head == null || !((census != null && census.snapshotId() != head) || keepsReady(table))) {
            return Reminders.NEVER;
        }
        return census == null
                ? 0
                : census.takenMillis()
                        + EARLIEST_RENEWAL.toMillis()
                        + Math.floorMod(table.tableId(), SPREAD.toMillis());
    }

    /** Whether a table is to have a census of main at all times, since its next commit would wait long for one. */
    private static boolean keepsReady(Draft table) {
        return LargeTables.filesOnMain(table.lineage()) > CensusTaker.FEW_FILES
                && table.nowMillis() - table.base().updatedAtMillis() < LONGEST_REST.toMillis();
    }

    /** Takes main's again before it lapses, so that no commit to a busy or a large table waits for that. */
    public void renew(long tableId) {
        Draft table = tables.apply(tableId);
        Long head = table.headOf(SnapshotRef.MAIN_BRANCH);
        Long last = renewedAtMillis.getIfPresent(tableId);
        if (head == null || (last != null && table.nowMillis() - last < BETWEEN_RENEWALS.toMillis())) {
            return;
        }
        if (renewalMillis(table) < table.nowMillis()) {
            renewedAtMillis.put(tableId, table.nowMillis());
            alone(tableId, () -> Parallel.await(take(table, head)));
        }
    }

    void supply(Census.Missing missing) {
        try {
            supply(missing.tableId(), missing.snapshotId(), missing.whole());
        } catch (StorageException e) {
            if (!e.wasRefused() || !missing.isDispensable()) {
                throw e;
            }
        }
    }

    /** Also those of the commit's other parents, since a new attempt for each would read all its files again. */
    void supply(Census.Missing missing, List<Addition> additions) {
        Lineage table = tables.apply(missing.tableId()).lineage();
        List<Long> wanted = Stream.concat(
                        Stream.of(missing.snapshotId()),
                        additions.stream()
                                .filter(it -> !it.files().get().added().isEmpty())
                                .map(Addition::parentId)
                                .filter(id -> additions.size() > 1 && id != null && table.retains(id)))
                .distinct()
                .toList();
        wanted.forEach(id -> supply(missing.tableId(), id, false));
    }

    /** Takes it, or waits for the table's that is under way, which may be another. */
    private void supply(long tableId, long snapshotId, boolean whole) {
        alone(tableId, () -> {
            Draft table = tables.apply(tableId);
            if (Census.find(table.lineage(), snapshotId, table.nowMillis(), whole) == null) {
                if (whole) {
                    requireLossBack(table, snapshotId);
                }
                var _ = take(table, snapshotId);
            }
        });
    }

    /** Drafts see it at once. The result completes when the log has it. */
    private CompletableFuture<?> take(Draft table, long snapshotId) {
        return Reservation.apart(() -> {
            CensusTaker taker = taker(table);
            List<Edit.Note> notes = taker.take(snapshotId);
            losses.asMap().compute(new Counted(table.tableId(), snapshotId), (_, _) -> taker.lost());
            return notes.isEmpty() ? CompletableFuture.completedFuture(null) : ledger.store(notes);
        });
    }

    private void requireLossBack(Draft table, long snapshotId) {
        String lost = losses.getIfPresent(new Counted(table.tableId(), snapshotId));
        if (lost != null) {
            taker(table).requireBack(snapshotId, lost);
        }
    }

    private CensusTaker taker(Draft table) {
        return new CensusTaker(table, platform.random().nextLong(), manifests, ledger, large);
    }

    private void alone(long tableId, Runnable work) {
        CompletableFuture<Void> own = new CompletableFuture<>();
        CompletableFuture<Void> other = underWay.putIfAbsent(tableId, own);
        if (other != null) {
            new Waits(platform).whileWanted(Waits.LONGEST, other, "the reading of its table's manifests");
            return;
        }
        try {
            work.run();
        } finally {
            underWay.remove(tableId, own);
            own.complete(null);
        }
    }
}
