package io.waybill.catalog.upkeep;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.catalog.Waits;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.cleanup.HistoryWalk;
import io.waybill.tables.cleanup.MissingFiles;
import io.waybill.tables.commit.Addition;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables whose current snapshot was expired or purged after the backup that this cluster was restored from.
 * An expiry takes its list or a manifest. A purge after an expiry may leave those, and take only the data files.
 */
public final class RestoredTables {
    private static final int MAX_REMEMBERED = 100_000;
    /** A load needs no storage otherwise, so after this it is served, and the search goes on. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    /** More than the catalog lets a writer's clock move a table's own times ahead. */
    private static final Duration MAX_LEAD = Duration.ofMinutes(1);

    private final Ledger ledger;
    private final Warehouse warehouse;
    private final Waits waits;
    private final Cache<String, CompletableFuture<Optional<String>>> searches = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED)
            .executor(Runnable::run)
            .build();

    public RestoredTables(Ledger ledger, Warehouse warehouse, Waits waits) {
        this.ledger = ledger;
        this.warehouse = warehouse;
        this.waits = waits;
    }

    /** A file of the current snapshot, if that is from before the restore and the file is known to be gone. */
    @Nullable
    public String lostList(TableState table) {
        if (ledger.restoredAtMillis() == 0) {
            return null;
        }
        return remembered(oldHeads(table, List.of()).findAny().orElse(null))
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join()
                .orElse(null);
    }

    /** A new snapshot would name the lost files too, and hide them from the search. It can land once they are back. */
    public void requireWhole(TableState table, List<Addition> additions) {
        oldHeads(table, additions).forEach(this::requireWhole);
    }

    private void requireWhole(SnapshotInfo head) {
        CompletableFuture<Optional<String>> search = remembered(head);
        waits.whileWanted(Waits.LONGEST, search, "storage to show a restored table's files");
        String lost = Parallel.await(search).orElse(null);
        if (lost != null) {
            throw new UnavailableException(reason("The table", lost));
        }
    }

    public static String reason(Object table, String lost) {
        return "%s was restored from a backup, and its file %s has been deleted since. Bring its files back, register a later metadata file over it, or drop it"
                .formatted(table, lost);
    }

    /** Main's head and those that new snapshots build on, if they are from before the restore. */
    private Stream<SnapshotInfo> oldHeads(TableState table, List<Addition> additions) {
        Set<@Nullable Long> ids = new HashSet<>();
        ids.add(headOf(table, SnapshotRef.MAIN_BRANCH));
        additions.forEach(it -> ids.add(it.parentId() != null ? it.parentId() : headOf(table, it.branch())));
        return table.heads().stream().filter(head -> ids.contains(head.id()) && mayBeFromBefore(table, head));
    }

    /** A snapshot's time is its writer's word, and may be ahead. The table's own times show when it had landed. */
    private boolean mayBeFromBefore(TableState table, SnapshotInfo head) {
        boolean isMains = Long.valueOf(head.id()).equals(headOf(table, SnapshotRef.MAIN_BRANCH));
        long landedBy = isMains ? table.head().loggedAtMillis() : table.head().updatedAtMillis();
        long time = head.timestampMillis() <= landedBy ? head.timestampMillis() : landedBy - MAX_LEAD.toMillis();
        return time < ledger.restoredAtMillis();
    }

    private static @Nullable Long headOf(TableState table, @Nullable String branch) {
        SnapshotRef ref = branch == null ? null : table.refs().get(branch);
        return ref == null ? null : ref.snapshotId();
    }

    private CompletableFuture<Optional<String>> remembered(@Nullable SnapshotInfo current) {
        if (current == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // By list and not by table, since a rollback can bring back a snapshot that has lost files.
        String list = current.manifestList();
        CompletableFuture<Optional<String>> search = searches.get(list, _ -> search(current));
        return search.whenComplete((found, failure) -> {
            if (failure != null || found.isPresent()) {
                searches.asMap().remove(list, search); // Storage, or the file, may come back.
            }
        });
    }

    private CompletableFuture<Optional<String>> search(SnapshotInfo current) {
        AtomicReference<Optional<String>> lost = new AtomicReference<>(Optional.empty());
        return warehouse
                .parallel()
                .start(() ->
                        lost.set(HistoryWalk.check(Stream.of(current), warehouse).orThrow().broken().values().stream()
                                .findAny()
                                .or(() -> Optional.ofNullable(MissingFiles.ifDataIsGone(current, warehouse)))))
                .thenApply(_ -> requireNonNull(lost.get()));
    }
}
