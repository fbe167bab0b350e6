package io.waybill.server;

import com.google.common.collect.Queues;
import io.waybill.catalog.names.Dropped;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.views.ViewRows;
import io.waybill.catalog.warehouses.WarehouseLedger;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.archive.Follower;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Pending;
import io.waybill.server.AwaitedFiles.Excuse;
import io.waybill.server.AwaitedFiles.Loose;
import io.waybill.server.AwaitedFiles.Need;
import io.waybill.server.AwaitedFiles.Snapshots;
import io.waybill.server.security.RuleRows;
import io.waybill.tables.state.NewVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Releases a standby's pending commands as their files reach the replica. It looks only for what each command brought, so a
 * table that nobody writes costs nothing, and one that was whole stays so. {@link StoredTables} searches those that it began with.
 * One thread calls it, and storage is asked on others.
 *
 * <p>A file that was deleted in its own region may never come. So in time it seeks {@link Excuses} for a command that lacks one.
 */
final class Arrivals implements Backlog.Referee {
    private static final int LOOKS_AT_ONCE = 2048;
    private static final int MAX_QUEUED_LOOKS = 16 * LOOKS_AT_ONCE;
    private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

    /** For how long a change holds back the removals of other principals. A promotion may give up so much more of their tables. */
    private static final Duration RECENT = Duration.ofMinutes(1);

    private final Replicas replicas;
    private final long maxPendingBytes;
    private final Duration patience;
    private final Excuses excuses = new Excuses();
    private final Map<Pending, AwaitedFiles> watches = new LinkedHashMap<>();
    private final Set<Pending> excused = new HashSet<>();
    private final Queue<AwaitedFiles> paused = new PriorityQueue<>(Comparator.comparingLong(it -> it.dueNanos));
    private final BlockingQueue<AwaitedFiles> looked = new LinkedBlockingQueue<>();
    private final Semaphore lookers = new Semaphore(LOOKS_AT_ONCE, true);

    /** By its row's key, each loose file that no later command has replaced, while its own is watched. */
    private final Map<ByteBuffer, Loose> named = new HashMap<>();

    private final List<Pending> withoutFiles = new ArrayList<>();
    private int looking;

    Arrivals(Replicas replicas, long maxPendingBytes, Duration patience) {
        this.replicas = replicas;
        this.maxPendingBytes = maxPendingBytes;
        this.patience = patience;
    }

    @Override
    public void arrived(Pending command, Rows before) {
        List<NewVersion> versions = new ArrayList<>(NewVersion.allIn(command.command(), before));
        for (Edit edit : command.command().edits()) {
            if (edit instanceof Edit.Put put) {
                Loose earlier = named.remove(ByteBuffer.wrap(put.key()));
                if (earlier != null) {
                    earlier.replacer = command;
                }
                undroppedBy(put, before).ifPresent(versions::add);
            }
        }
        List<Need> needs = new ArrayList<>(2);
        List<Loose> loose = new ArrayList<>(1);
        ViewRows.filesIn(command.command()).forEach(file -> loose.add(new Loose(null, file)));
        for (NewVersion version : versions) {
            version.looseFiles().forEach(file -> loose.add(new Loose(version.tableId(), file)));
            if (!version.snapshotRows().isEmpty()) {
                needs.add(new Snapshots(version));
            }
        }
        needs.addAll(loose);
        String anyFile = switch (needs.isEmpty() ? null : needs.getLast()) {
            case Loose one -> one.file.location();
            case Snapshots some -> some.version.lastList().orElseThrow();
            case null -> null;
        };
        if (anyFile == null) {
            withoutFiles.add(command);
            return;
        }
        loose.forEach(file -> named.put(file.rowKey(), file));
        AwaitedFiles watch = new AwaitedFiles(command, replicas.of(anyFile, before), needs, loose);
        watches.put(command, watch);
        look(watch);
    }

    @Override
    public List<Backlog.Place> placesOf(Command command) {
        return Precedence.placesOf(command);
    }

    /** Every change of access writes these, and every rename and drop reads one, in whichever warehouse. */
    @Override
    public boolean isHint(byte[] key) {
        return RuleRows.isStamp(key);
    }

    /**
     * Applies what has become whole, looks again for what is due, and reads more of the archive if there is room.
     *
     * @return whether there may be more to read at once
     */
    boolean step(Follower follower) {
        Backlog backlog = follower.backlog();
        collect(backlog, Duration.ZERO);
        lookAgain(backlog, watch -> watch.dueNanos - System.nanoTime() <= 0 && looking < MAX_QUEUED_LOOKS);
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
    void catchUp(Follower follower) {
        Backlog backlog = follower.backlog();
        boolean wasFull;
        do {
            for (boolean hasMore = true; hasMore; ) {
                hasMore = step(follower);
            }
            wasFull = isFull(backlog);
            awaitLooks(backlog);
            lookAgain(backlog, _ -> true);
            awaitLooks(backlog);
        } while (wasFull && !isFull(backlog));
    }

    /** The commands whose own files have not all been seen, oldest first. */
    Collection<AwaitedFiles> watches() {
        return Collections.unmodifiableCollection(watches.values());
    }

    @Nullable
    AwaitedFiles watchOf(Pending command) {
        return watches.get(command);
    }

    /** A dropped table is not searched, and its commits may have been excused. So an undrop brings all of its files. */
    private static Optional<NewVersion> undroppedBy(Edit.Put put, Rows before) {
        return Optional.of(put)
                .filter(_ -> WarehouseLedger.withoutPrefix(put.key())[0] == KeyTag.NAME.value())
                .map(_ -> Names.tableId(put.value()))
                .filter(table -> Dropped.isDropped(before, table))
                .map(table -> NewVersion.wholeOf(table, before));
    }

    private void awaitLooks(Backlog backlog) {
        while (looking > 0) {
            collect(backlog, Duration.ofMillis(100));
        }
    }

    private void collect(Backlog backlog, Duration wait) {
        List<AwaitedFiles> done = new ArrayList<>();
        Queues.drainUninterruptibly(looked, done, looking, wait);
        looking -= done.size();
        for (AwaitedFiles watch : done) {
            if (watch.isWhole()) {
                backlog.release(watch.command);
            }
            if (watch.command.isReleased()) {
                forget(watch.command);
            } else {
                pause(watch, backlog);
            }
        }
        withoutFiles.forEach(backlog::release);
        withoutFiles.clear();
        // While it is full it reads no further, and so no change would ever grow old.
        backlog.lapse(
                backlog.decidedMillis() - (isFull(backlog) ? 0 : Math.min(RECENT.toMillis(), patience.toMillis())));
        backlog.apply();
        excused.stream().filter(Pending::isReleased).toList().forEach(this::forget);
    }

    private void pause(AwaitedFiles watch, Backlog backlog) {
        Set<Pending> excusers = watch.excusers();
        if (excusers != null) {
            backlog.excuse(watch.command, excusers);
            excused.add(watch.command);
        }
        long now = System.nanoTime();
        // So a file costs a few looks however late it is, and waits a quarter longer at most.
        watch.dueNanos =
                now + Math.clamp((now - watch.sinceNanos) / 4, SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos());
        paused.add(watch);
    }

    private void forget(Pending command) {
        excused.remove(command);
        AwaitedFiles watch = watches.remove(command);
        if (watch != null) {
            watch.looseFiles.forEach(file -> named.remove(file.rowKey(), file));
        }
    }

    private void lookAgain(Backlog backlog, Predicate<AwaitedFiles> isDue) {
        Function<Need, @Nullable Excuse> excuseOf = excuses.in(backlog);
        while (!paused.isEmpty() && isDue.test(paused.element())) {
            AwaitedFiles watch = paused.remove();
            if (watch.command.isReleased()) {
                continue;
            }
            if (backlog.decidedMillis() - watch.command.timeMillis() >= patience.toMillis()) {
                watch.unexcused().forEach(need -> need.excuse = excuseOf.apply(need));
            }
            look(watch);
        }
    }

    private void look(AwaitedFiles watch) {
        looking++;
        Thread.startVirtualThread(() -> {
            lookers.acquireUninterruptibly();
            try {
                watch.look();
            } finally {
                lookers.release();
                looked.add(watch);
            }
        });
    }
}
