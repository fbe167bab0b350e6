package io.waybill.server;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import com.google.common.collect.Queues;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.views.ViewRows;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.Promotion;
import io.waybill.ledger.raft.archive.Follower;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Pending;
import io.waybill.server.Replicas.Replica;
import io.waybill.tables.cleanup.Arrival;
import io.waybill.tables.cleanup.TableSearch;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.NewVersion;
import io.waybill.tables.state.NewVersion.LooseFile;
import io.waybill.tables.state.SnapshotInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases a standby's pending commands as their files reach the replica. It looks only for what each command brought, so a
 * table that nobody writes costs nothing. One thread calls it, and storage is asked on others.
 *
 * <p>A file that was deleted in its own region may never come. So in time a command stops waiting for one that its table no longer
 * needs: because the table has been dropped, the file has been replaced, or a later snapshot is whole without it.
 */
final class Arrivals implements Promotion.Referee {
    private static final int LOOKS_AT_ONCE = 2048;
    private static final int MAX_QUEUED_LOOKS = 16 * LOOKS_AT_ONCE;
    private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
    private static final Duration SEARCH_LASTS = Duration.ofMinutes(1);

    private final Replicas replicas;
    private final long maxPendingBytes;
    private final Duration patience;
    private final Map<Pending, Watch> watches = new LinkedHashMap<>();
    private final Queue<Watch> paused = new PriorityQueue<>(Comparator.comparingLong(it -> it.dueNanos));
    private final BlockingQueue<Watch> looked = new LinkedBlockingQueue<>();
    private final Semaphore lookers = new Semaphore(LOOKS_AT_ONCE, true);

    /** By manifest list, whether its snapshot is whole. Many commands of a busy table ask about the same one. */
    private final Cache<String, Boolean> searches =
            Caffeine.newBuilder().expireAfterWrite(SEARCH_LASTS).build();

    private final List<Pending> withoutFiles = new ArrayList<>();
    private int looking;

    /** A command that lacks files. It belongs to a looker from {@link #look} until it is taken from {@link #looked}. */
    static final class Watch {
        final Pending command;
        final Replica replica;
        private final List<Part> parts;
        private final List<LooseFile> looseFiles;
        private final long sinceNanos = System.nanoTime();
        private long dueNanos;

        /** A missing file or storage's failure, and empty before the first look. */
        volatile String lack = "";

        private Watch(Pending command, Replica replica, List<Part> parts, List<LooseFile> looseFiles) {
            this.command = command;
            this.replica = replica;
            this.parts = parts;
            this.looseFiles = looseFiles;
        }

        private boolean isWhole() {
            return parts.isEmpty() && looseFiles.isEmpty();
        }
    }

    /** One table's new snapshots. */
    private static final class Part {
        final NewVersion version;
        final Arrival arrival;

        /** A later snapshot that will do in place of these, which have expired. */
        @Nullable
        SnapshotInfo survivor;

        Part(NewVersion version) {
            this.version = version;
            this.arrival = new Arrival(version);
        }
    }

    Arrivals(Replicas replicas, long maxPendingBytes, Duration patience) {
        this.replicas = replicas;
        this.maxPendingBytes = maxPendingBytes;
        this.patience = patience;
    }

    @Override
    public void arrived(Pending command, Rows before) {
        List<Part> parts = new ArrayList<>(1);
        List<LooseFile> looseFiles = new ArrayList<>(ViewRows.filesIn(command.command()));
        for (NewVersion version : NewVersion.allIn(command.command(), before)) {
            looseFiles.addAll(version.looseFiles());
            if (!version.snapshots().isEmpty()) {
                parts.add(new Part(version));
            }
        }
        Stream.concat(
                        looseFiles.stream().map(LooseFile::location),
                        parts.stream()
                                .map(part -> part.version.snapshots().getLast().manifestList()))
                .findFirst()
                .map(file -> new Watch(command, replicas.of(file, before), parts, looseFiles))
                .ifPresentOrElse(
                        watch -> {
                            watches.put(command, watch);
                            look(watch);
                        },
                        () -> withoutFiles.add(command));
    }

    /**
     * Applies what has become whole, looks again for what is due, and reads more of the archive if there is room.
     *
     * @return whether there may be more to read at once
     */
    boolean step(Follower follower) {
        Backlog backlog = follower.backlog();
        collect(backlog, Duration.ZERO);
        while (!paused.isEmpty() && paused.element().dueNanos - System.nanoTime() <= 0 && looking < MAX_QUEUED_LOOKS) {
            lookAgain(paused.remove(), backlog);
        }
        if (looking >= MAX_QUEUED_LOOKS) {
            collect(backlog, SHORTEST_PAUSE);
            return true;
        }
        return !isFull(backlog) && follower.advance();
    }

    /** Whether it reads no more of the archive until files arrive. */
    boolean isFull(Backlog backlog) {
        return backlog.bytes() > maxPendingBytes;
    }

    /** If the commands that lack files fill the heap, it leaves the rest of the archive unread. */
    @Override
    public void catchUp(Follower follower) {
        Backlog backlog = follower.backlog();
        boolean wasFull;
        do {
            for (boolean hasMore = true; hasMore; ) {
                hasMore = step(follower);
            }
            wasFull = isFull(backlog);
            awaitLooks(backlog);
            while (!paused.isEmpty()) {
                lookAgain(paused.remove(), backlog);
            }
            awaitLooks(backlog);
        } while (wasFull && !isFull(backlog));
    }

    @Override
    public List<Edit.Put> moveIn(Rows rows) {
        return replicas.moveIn(rows);
    }

    /** The commands whose own files have not all been seen, oldest first. */
    Collection<Watch> watches() {
        return Collections.unmodifiableCollection(watches.values());
    }

    @Nullable
    Watch watchOf(Pending command) {
        return watches.get(command);
    }

    private void awaitLooks(Backlog backlog) {
        while (looking > 0) {
            collect(backlog, Duration.ofMillis(100));
        }
    }

    private void collect(Backlog backlog, Duration wait) {
        List<Watch> done = new ArrayList<>();
        Queues.drainUninterruptibly(looked, done, looking, wait);
        looking -= done.size();
        for (Watch watch : done) {
            if (watch.isWhole()) {
                watches.remove(watch.command);
                backlog.release(watch.command);
            } else {
                long now = System.nanoTime();
                // So a file costs a few looks however late it is, and waits a quarter longer at most.
                watch.dueNanos = now
                        + Math.clamp((now - watch.sinceNanos) / 4, SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
                paused.add(watch);
            }
        }
        withoutFiles.forEach(backlog::release);
        withoutFiles.clear();
        backlog.apply();
    }

    private void lookAgain(Watch watch, Backlog backlog) {
        if (backlog.decidedMillis() - watch.command.timeMillis() >= patience.toMillis()) {
            Rows rows = backlog.decidedRows();
            watch.looseFiles.removeIf(file -> !file.isNamedIn(rows)
                    || Head.tableOf(file.row().key()).stream().anyMatch(table -> isGone(table, rows)));
            watch.parts.removeIf(part -> {
                boolean hasExpired = part.version.hasExpiredIn(rows);
                part.survivor = hasExpired ? part.version.survivorIn(rows) : null;
                return (hasExpired && part.survivor == null) || isGone(part.version.tableId(), rows);
            });
        }
        look(watch);
    }

    private static boolean isGone(long table, Rows rows) {
        return Dropped.isDropped(rows, table) || Head.read(rows, table) == null;
    }

    private void look(Watch watch) {
        looking++;
        Thread.startVirtualThread(() -> {
            lookers.acquireUninterruptibly();
            try {
                watch.lack = lackOf(watch);
            } catch (RuntimeException e) {
                watch.lack = "files that cannot be read: "
                        + Throwables.getRootCause(e).getMessage();
            } finally {
                lookers.release();
                looked.add(watch);
            }
        });
    }

    /** Forgets what it finds, and stops at the first thing that it does not. */
    private String lackOf(Watch watch) {
        while (!watch.parts.isEmpty()) {
            Warehouse warehouse = watch.replica.storage().get();
            Part part = watch.parts.getLast();
            String missing = part.arrival.missing(warehouse);
            if (missing != null && (part.survivor == null || !isWhole(part.survivor, warehouse))) {
                return missing;
            }
            watch.parts.removeLast();
        }
        while (!watch.looseFiles.isEmpty()) {
            String file = watch.looseFiles.getLast().location();
            if (watch.replica.storage().get().lacks(file)) {
                return file;
            }
            watch.looseFiles.removeLast();
        }
        return "";
    }

    private boolean isWhole(SnapshotInfo snapshot, Warehouse warehouse) {
        return searches.get(
                snapshot.manifestList(),
                _ -> new TableSearch(warehouse, () -> false).missingFromHeads(List.of(snapshot)) == null);
    }
}
