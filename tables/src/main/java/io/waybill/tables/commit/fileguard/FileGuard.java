package io.waybill.tables.commit.fileguard;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Receipt;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.runs.SinkCheckpoints;
import io.waybill.tables.state.Ancestry.Answer;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Originals;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a branch from getting one data file twice, as it would when a restarted engine has lost its key and adds the
 * same files again. A commit calls {@link #admit} for each snapshot while it builds its draft, under the table's lock,
 * and the notes land in the same command as the snapshot.
 *
 * <p>Each file gets a day-long note of the snapshots that added and removed it. The newest of them on the branch says
 * whether the file's rows are still there, unless the branch's {@link Census}, which has files of any age, is newer.
 * Rows that were rewritten are there for as long as those of any file that they went into. A commit that would bring
 * such rows again is refused.
 */
public final class FileGuard {
    private static final int MAX_EVENTS = 256;
    private static final int MAX_FILES_NAMED = 3;
    private static final Event SEEN = new Event(0, Receipt.NO_SNAPSHOT, Fate.SEEN);
    private static final Event COUNTED = new Event(0, Receipt.NO_SNAPSHOT, Fate.ADDED);

    /** Stored by ordinal. */
    private enum Fate {
        ADDED,
        REWRITTEN,
        DELETED,
        /** The table names the file in another way. */
        SEEN
    }

    /** @param partition of a rewrite whose rows stayed there */
    private record Event(
            long serial,
            long snapshotId,
            Fate fate,
            @Nullable Integer partition) {
        private static final int HAS_PARTITION = 64;

        Event(long serial, long snapshotId, Fate fate) {
            this(serial, snapshotId, fate, null);
        }

        static Event read(Unpacker in) {
            long serial = in.number();
            long snapshotId = in.fixed();
            int tag = in.tag();
            return new Event(
                    serial,
                    snapshotId,
                    Fate.values()[tag % HAS_PARTITION],
                    tag < HAS_PARTITION ? null : (int) in.fixed());
        }

        void write(Packer out) {
            out.number(serial).fixed(snapshotId);
            if (partition == null) {
                out.tag(fate.ordinal());
            } else {
                out.tag(fate.ordinal() + HAS_PARTITION).fixed(partition);
            }
        }
    }

    /** @param events those in the file's note, newest first */
    private record History(FileId file, List<Event> events) {}

    /** @param partitions see {@link RewrittenPartitions} */
    public record Rewrite(Set<String> added, Set<String> removed, Map<String, Integer> partitions) {}

    private FileGuard() {}

    /** Checks and notes the files of the snapshot that the draft has just added. */
    public static void admit(
            Draft draft,
            SnapshotInfo snapshot,
            List<String> added,
            Set<String> removed,
            Map<String, Integer> partitions) {
        Lineage table = draft.lineage();
        Map<String, History> history = historyOf(table, added);
        if (history.size() < added.size()) {
            Set<String> seen = new HashSet<>();
            String twice =
                    added.stream().filter(file -> !seen.add(file)).findFirst().orElseThrow();
            throw Refusal.cannotTell("The commit adds " + twice + " twice");
        }
        Map<String, Event> repeated = repeated(table, snapshot.parentId(), history, removed, draft.nowMillis());
        if (!repeated.isEmpty() && draft.isRebased() && SinkCheckpoints.areIn(snapshot.summary())) {
            throw Refusal.lostRace("Cannot rebase: a newer snapshot has the same files");
        }
        if (!repeated.isEmpty()) {
            throw refusal(table, draft.base().version(), repeated, history.size(), removed);
        }
        note(draft, snapshot, history, removed, partitions);
        // A table's first snapshot may name a parent from elsewhere, and then counts as adding all its files.
        Long parentId = snapshot.parentId();
        if (parentId == null || (draft.base().snapshotsAdded() == 0 && !table.retains(parentId))) {
            Census.start(draft, snapshot.id());
        }
    }

    /** Notes a snapshot's files as {@link #admit} does, without checking them. */
    public static void note(Draft draft, SnapshotInfo snapshot, List<String> added, Set<String> removed) {
        note(draft, snapshot, historyOf(draft.lineage(), added), removed, Map.of());
    }

    /** Notes again, for a day, what a compaction did that a branch has gained. */
    public static void noteRewritten(Draft draft, long snapshotId, Rewrite rewrite) {
        Lineage.Landed landed = draft.lineage().landed(snapshotId);
        if (landed != null) {
            noteRemoved(
                    draft,
                    new Event(landed.serial(), snapshotId, Fate.REWRITTEN),
                    historyOf(draft.lineage(), Sets.difference(rewrite.removed, rewrite.added)),
                    rewrite.added,
                    rewrite.partitions);
        }
    }

    /** For a snapshot that removes files which nothing names any more. Their notes and censuses lapse within a day. */
    public static void noteUnseenRemovals(Draft draft) {
        draft.lineage().rows().putNote(unseenRemovalsKey(draft.lineage()), new byte[0]);
    }

    /** Notes files that have no rows, such as statistics files, so that {@link #requireUnseen} knows them. */
    public static void noteSeen(Draft draft, Collection<String> files) {
        for (String file : files) {
            write(draft, historyOf(draft.lineage(), file), SEEN);
        }
    }

    /** Refuses files whose rows the snapshot with this id would still have without the removed ones. */
    public static void requireNew(
            Lineage table, @Nullable Long headId, List<String> files, Set<String> removed, long nowMillis) {
        Map<String, Event> repeated = repeated(table, headId, historyOf(table, files), removed, nowMillis);
        if (!repeated.isEmpty()) {
            throw refusal(table, Long.MAX_VALUE, repeated, files.size(), removed);
        }
    }

    /** The part of {@link #requireNew} that no manifest can answer. It takes no census, so the head's files may be gone. */
    public static void requireNotRewritten(
            Lineage table, @Nullable Long headId, Set<String> files, Set<String> removed, long nowMillis) {
        Branch branch = new Branch(table, headId, Census.of(table, null, nowMillis));
        Map<String, Event> repeated = repeated(branch, historyOf(table, files), removed);
        repeated.values().removeIf(event -> event.fate != Fate.REWRITTEN);
        if (!repeated.isEmpty()) {
            throw refusal(table, Long.MAX_VALUE, repeated, files.size(), Set.of());
        }
    }

    /** Whether the snapshot with this id is sure to have a file. */
    static boolean isLive(Lineage table, long headId, String file, long nowMillis) {
        FileId id = FileId.of(file);
        Census census = Census.of(table, headId, nowMillis);
        Event last = new Branch(table, headId, census).fateOf(id, read(table, id));
        return census.whole()
                && last != null
                && last.fate == Fate.ADDED
                && table.rows().note(unseenRemovalsKey(table)) == null;
    }

    /** The snapshot that has lately replaced a file by others, if the one with this id is known to have that change. */
    public static @Nullable Long rewriterOf(Lineage table, @Nullable Long headId, String file) {
        Event last = newest(table, headId, read(table, FileId.of(file)));
        return last != null && last.fate == Fate.REWRITTEN && has(table, headId, last) == Answer.YES
                ? last.snapshotId
                : null;
    }

    /** Whether the last that happened to a data file, on any branch, is known to be its removal by one of some snapshots. */
    public static boolean wasLastRemovedBy(Lineage table, Set<Long> snapshotIds, String file) {
        return read(table, FileId.of(file)).stream()
                .findFirst()
                .filter(last -> last.fate != Fate.ADDED && snapshotIds.contains(last.snapshotId))
                .isPresent();
    }

    /** Whether any snapshot has added or removed a file in the last day. */
    public static boolean isNoted(Lineage table, String file) {
        return !read(table, FileId.of(file)).isEmpty();
    }

    public static boolean isNotedAsAddedBy(Lineage table, String file, long snapshotId) {
        return read(table, FileId.of(file)).stream()
                .anyMatch(it -> it.snapshotId == snapshotId && it.fate == Fate.ADDED);
    }

    /** Refuses files that any snapshot has lately had, since another branch or an older version may need them. */
    public static void requireUnseen(Lineage table, List<String> files, Refusal otherwise) {
        for (String file : files) {
            if (isNoted(table, file)) {
                throw Refusal.cannotTell(otherwise.reason() + ". A snapshot of the table has " + file);
            }
        }
    }

    /**
     * Refuses unless {@link #requireUnseen} knows every file of every snapshot, as it does until a table's first snapshot
     * is a day old. After that only reading the whole history could clear a file, which no bad request is worth.
     */
    public static void requireAllNoted(Lineage table, Refusal otherwise, Ledger ledger) {
        Packer snapshots = RowKind.LANDED.of(table.tableId());
        if (!new Condition.Empty(snapshots.pack(), snapshots.packEnd()).holds(ledger.rows())
                && !Census.coversAllHistory(table, ledger.now())) {
            throw Refusal.cannotTell(otherwise.reason() + ". Keep its files, since an older snapshot may have them");
        }
    }

    private static void note(
            Draft draft,
            SnapshotInfo snapshot,
            Map<String, History> added,
            Set<String> removed,
            Map<String, Integer> partitions) {
        Event adding = new Event(draft.lastSerial(), snapshot.id(), Fate.ADDED);
        for (History earlier : added.values()) {
            write(draft, earlier, adding);
        }
        if (removed.isEmpty()) {
            return;
        }
        Fate fate = !added.isEmpty() && carriesRowsOver(snapshot) ? Fate.REWRITTEN : Fate.DELETED;
        Map<String, History> gone = historyOf(draft.lineage(), Sets.difference(removed, added.keySet()));
        noteRemoved(draft, new Event(draft.lastSerial(), snapshot.id(), fate), gone, added.keySet(), partitions);
    }

    private static void noteRemoved(
            Draft draft,
            Event event,
            Map<String, History> removed,
            Set<String> added,
            Map<String, Integer> partitions) {
        Lineage table = draft.lineage();
        Fate fate = event.fate;
        ListMultimap<Integer, String> byPartition = ArrayListMultimap.create();
        added.stream().filter(partitions::containsKey).forEach(file -> byPartition.put(partitions.get(file), file));
        Set<Event> rewrites = new HashSet<>();
        removed.forEach((file, earlier) -> {
            Integer partition = partitions.get(file);
            boolean stayed = fate == Fate.REWRITTEN && byPartition.containsKey(partition);
            Event removing = new Event(event.serial, event.snapshotId, fate, stayed ? partition : null);
            write(draft, earlier, removing);
            if (fate == Fate.REWRITTEN && rewrites.add(removing)) {
                Packer outputs = new Packer();
                (stayed ? byPartition.get(partition) : added)
                        .forEach(output -> FileId.of(output).write(outputs));
                table.rows().putNote(outputsKey(table, removing), outputs.pack());
            }
        });
    }

    /** The files whose rows would be on the branch twice, each with its newest event there. */
    private static Map<String, Event> repeated(
            Lineage table, @Nullable Long headId, Map<String, History> history, Set<String> removed, long nowMillis) {
        if (history.isEmpty()) {
            return Map.of();
        }
        return repeated(new Branch(table, headId, Census.wholeOf(table, headId, nowMillis)), history, removed);
    }

    private static Map<String, Event> repeated(Branch branch, Map<String, History> history, Set<String> removed) {
        Map<String, Event> repeated = new LinkedHashMap<>();
        Map<Event, Boolean> rewrites = new HashMap<>();
        Supplier<Set<FileId>> gone =
                Suppliers.memoize(() -> removed.stream().map(FileId::of).collect(Collectors.toSet()));
        for (var file : history.entrySet()) {
            Event last = branch.fateOf(file.getValue().file, file.getValue().events);
            if (last != null
                    && switch (last.fate) {
                        case ADDED -> !removed.contains(file.getKey());
                        case REWRITTEN -> rewrites.computeIfAbsent(last, _ -> branch.keeps(last, gone.get()));
                        case DELETED, SEEN -> false;
                    }) {
                repeated.put(file.getKey(), last);
            }
        }
        return repeated;
    }

    private record Branch(Lineage table, @Nullable Long headId, Census census, List<Originals.Past> pasts) {
        Branch(Lineage table, @Nullable Long headId, Census census) {
            this(table, headId, census, new Originals(table).behind(headId));
        }

        /** What last happened to a file here, if that is known. It is live if and only if that was its addition. */
        @Nullable
        Event fateOf(FileId file, List<Event> events) {
            Event last = newest(table, headId, events);
            if (last != null && census.yieldsTo(table, last.serial)) {
                return last;
            }
            boolean added = last != null && last.fate == Fate.ADDED;
            boolean live = census.has(table, file) || (added && !census.whole());
            if (last == null && !live) {
                return rewriteBeforeRegister(file);
            }
            return live == added ? last : live ? COUNTED : null;
        }

        private @Nullable Event rewriteBeforeRegister(FileId file) {
            for (Originals.Past past : pasts) {
                Event last = newest(past.table(), past.headId(), read(past.table(), file));
                if (last != null) {
                    return last.fate == Fate.REWRITTEN ? last : null;
                }
            }
            return null;
        }

        private byte @Nullable [] outputsOf(Event rewrite) {
            return Stream.concat(Stream.of(table), pasts.stream().map(Originals.Past::table))
                    .flatMap(it -> Stream.ofNullable(it.rows().note(outputsKey(it, rewrite))))
                    .findFirst()
                    .orElse(null);
        }

        /** Whether any file that a rewrite made, or that later ones made of those, stays here. */
        boolean keeps(Event rewrite, Set<FileId> removed) {
            Set<Event> seen = new HashSet<>(Set.of(rewrite));
            Deque<Event> rewrites = new ArrayDeque<>(seen);
            while (!rewrites.isEmpty()) {
                byte[] outputs = outputsOf(rewrites.pop());
                if (outputs == null) {
                    return true;
                }
                for (FileId file : new Unpacker(outputs).untilEnd(FileId::read)) {
                    Event last = fateOf(file, read(table, file));
                    if (last != null && last.fate == Fate.ADDED && !removed.contains(file)) {
                        return true;
                    }
                    if (last != null && last.fate == Fate.REWRITTEN && seen.add(last)) {
                        rewrites.add(last);
                    }
                }
            }
            return false;
        }
    }

    private static @Nullable Event newest(Lineage table, @Nullable Long headId, List<Event> events) {
        for (Event event : events) {
            Answer answer = has(table, headId, event);
            // No manifest shows whether a rewritten file's rows are behind a hole.
            if (answer == Answer.YES || (answer == Answer.UNKNOWN && event.fate == Fate.REWRITTEN)) {
                return event;
            }
        }
        return null;
    }

    private static Answer has(Lineage table, @Nullable Long headId, Event event) {
        Lineage.Landed landed = table.landed(event.snapshotId);
        return landed != null && landed.serial() == event.serial
                ? table.ancestry().contains(headId, landed.place())
                : Answer.NO;
    }

    private static Map<String, History> historyOf(Lineage table, Collection<String> files) {
        Map<String, History> history = new LinkedHashMap<>();
        for (String file : files) {
            history.put(file, historyOf(table, file));
        }
        return history;
    }

    private static History historyOf(Lineage table, String file) {
        FileId id = FileId.of(file);
        return new History(id, read(table, id));
    }

    /**
     * Whether a snapshot's new files may hold rows of the files that it removes. A compaction's do, and so may an
     * overwrite's, since that may be a copy-on-write update.
     */
    public static boolean carriesRowsOver(SnapshotInfo snapshot) {
        return !snapshot.is(DataOperations.DELETE)
                && !Boolean.parseBoolean(snapshot.summary().get(SnapshotSummary.REPLACE_PARTITIONS_PROP));
    }

    /**
     * Says "done" only if the branch has every one of the files, and the snapshot does nothing but add them.
     *
     * @param version the last that a receipt may name: a later one is the draft's own
     */
    private static Refusal refusal(
            Lineage table, long version, Map<String, Event> repeated, int files, Set<String> removed) {
        // An overwrite may have carried a file's rows over, or discarded them.
        boolean certain = repeated.values().stream().allMatch(event -> event.fate == Fate.ADDED)
                && table.rows().note(unseenRemovalsKey(table)) == null;
        String message = "The table %s the rows of %d of these %d files, so none was added: %s%s"
                .formatted(
                        certain ? "already has" : "may already have",
                        repeated.size(),
                        files,
                        repeated.keySet().stream().limit(MAX_FILES_NAMED).collect(Collectors.joining(", ")),
                        repeated.size() > MAX_FILES_NAMED ? ", ..." : "");
        if (!certain || repeated.size() < files || !removed.isEmpty()) {
            return Refusal.cannotTell(message);
        }
        Event first = repeated.values().iterator().next();
        Lineage.Landed landed = table.landed(first.snapshotId);
        boolean together = landed != null
                && landed.receipt().version() <= version
                && repeated.values().stream().allMatch(first::equals);
        return Refusal.alreadyCommitted(
                message, together ? requireNonNull(landed).receipt() : null);
    }

    /** The events in a file's note, newest first. */
    private static List<Event> read(Lineage table, FileId file) {
        byte[] note = table.rows().note(key(table, file));
        return note == null ? List.of() : new Unpacker(note).untilEnd(Event::read);
    }

    private static void write(Draft draft, History earlier, Event event) {
        Packer out = new Packer();
        if (earlier.events.isEmpty()) {
            event.write(out);
        } else {
            kept(draft, event, earlier.events).forEach(it -> it.write(out));
        }
        draft.lineage().rows().putNote(key(draft.lineage(), earlier.file), out.pack());
    }

    /** Past the newest few, an event stays only if it is a branch's last. */
    private static List<Event> kept(Draft draft, Event event, List<Event> earlier) {
        List<Event> events = Stream.concat(Stream.of(event), earlier.stream())
                .distinct()
                .sorted(Comparator.comparingLong(Event::serial).reversed())
                .toList();
        if (events.size() <= MAX_EVENTS) {
            return events;
        }
        Set<Event> kept = new HashSet<>(events.subList(0, MAX_EVENTS));
        kept.add(SEEN);
        draft.refs().values().stream()
                .filter(SnapshotRef::isBranch)
                .map(branch -> newest(draft.lineage(), branch.snapshotId(), events))
                .forEach(kept::add);
        return events.stream().filter(kept::contains).toList();
    }

    private static byte[] key(Lineage table, FileId file) {
        return file.write(RowKind.FILE.of(table.tableId())).pack();
    }

    private static byte[] unseenRemovalsKey(Lineage table) {
        return RowKind.REWRITE.of(table.tableId()).pack();
    }

    private static byte[] outputsKey(Lineage table, Event rewrite) {
        Packer key = RowKind.REWRITE.of(table.tableId()).fixed(rewrite.snapshotId);
        return (rewrite.partition == null ? key : key.fixed(rewrite.partition)).pack();
    }
}
