package io.waybill.tables.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a deletion apart from a change that brings in the same path. A path is locked through the log before the deleter
 * looks for tables that name it, and the lock is a condition of each such change. So the change either lands in time to
 * be seen, or meets the lock. A register brings in too many files for that, and rests on the locks of their directories.
 *
 * <p>A lock holds the time until which its path may be deleted. If its deleter outlives that, or gets no answer,
 * the files are among the {@link UnfinishedDeletions}.
 */
public record DeletionLocks(Ledger ledger) {
    private static final long TIME_TO_START_MILLIS = Duration.ofMinutes(5).toMillis();
    /** What is left of it after the last start is for that deletion to reach storage. */
    private static final long LEASE_MILLIS = Duration.ofMinutes(30).toMillis();
    /** A commit that found the file before it went can land for as long as its key is accepted. */
    private static final long KEPT_MILLIS = Ledger.KEY_LIFETIME.plusHours(1).toMillis();

    private static final long PAUSE_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final int MAX_TRIES = 5;
    private static final int TRIES_PER_FILE = 3;
    private static final int LOCKS_PER_SCAN = 50_000;
    private static final int LOCKS_PER_COMMAND = 1000;
    private static final Pattern VECTOR_OFFSET = Pattern.compile("#\\d+$");

    /** @param untilMillis 0 if the path has no lock */
    private record Lock(long path, long untilMillis) {
        Condition isUnchanged() {
            return untilMillis == 0 ? new Condition.Absent(key(path)) : new Condition.StartsWith(key(path), row());
        }

        Edit edit() {
            return untilMillis == 0 ? new Edit.Delete(key(path)) : new Edit.Put(key(path), row());
        }

        private byte[] row() {
            return new Packer().fixed(untilMillis).pack();
        }
    }

    /**
     * Gives a change its conditions, and fails it if one of its files may have gone since it looked.
     *
     * @param beganMillis the ledger's time before the change first asked storage for anything
     */
    public void admit(Collection<String> paths, long beganMillis, Consumer<Condition> conditions) {
        Supplier<UnfinishedDeletions> unfinished = Suppliers.memoize(this::unfinished);
        for (String path : paths) {
            Lock lock = read(hash(path));
            if (lock.untilMillis >= beganMillis) {
                throw new UnavailableException(
                        "The catalog is deleting at " + path + ", or has just done so. Try again");
            }
            if (lock.untilMillis != 0) {
                unfinished.get().refuse(path);
            }
            conditions.accept(lock.isUnchanged());
        }
    }

    /** If a deletion in a directory has got in the way of a change, asks that the next wait until it has been tried again. */
    public void askForPause(String directory, long beganMillis) {
        long path = hash(directory);
        if (read(path).untilMillis >= beganMillis) {
            long until = ledger.now() + PAUSE_MILLIS + 2 * (ledger.now() - beganMillis);
            var _ = replace(
                    List.of(),
                    List.of(),
                    List.of(new Edit.Note(key(path), new Packer().fixed(until).pack())));
        }
    }

    public boolean isPaused(String directory) {
        byte[] note = ledger.rows().note(key(hash(directory)));
        return note != null && new Unpacker(note).fixed() > ledger.now();
    }

    /** A batch that is missing here, since its locks have yet to run out, is covered by those. */
    public UnfinishedDeletions unfinished() {
        return new UnfinishedDeletions(ledger.rows(), ledger.now());
    }

    /**
     * Locks some paths, and runs work that may delete there. A deletion that fails may still be on its way, so the locks
     * of its file and its directory then last a whole lease more.
     *
     * @param files all that it may delete. Each, or its directory, is among the paths
     * @param work must ask again which tables name the files, delete only through its argument, and leave nothing running
     */
    public void during(Stream<String> paths, List<String> files, Warehouse warehouse, Consumer<Deletions> work) {
        List<Long> hashes = paths.map(DeletionLocks::hash).distinct().toList();
        if (hashes.isEmpty()) {
            return;
        }
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            long start = currentMillis();
            List<Lock> before = hashes.stream().map(this::read).toList();
            // Always a new value, so that of two deleters neither ends the other's lock.
            List<Lock> held = moved(before, until -> Math.max(start + LEASE_MILLIS, until + 1));
            Lock first = held.getFirst();
            Edit.Put running = UnfinishedDeletions.row(start + LEASE_MILLIS, first.path ^ first.untilMillis, files);
            if (replace(before, held, List.of(running))) {
                Batch batch = new Batch(start, Set.copyOf(hashes), warehouse);
                try {
                    // A restore to the archive's end must not bring back a table that names these files.
                    Parallel.await(ledger.archived());
                    work.accept(batch);
                } finally {
                    release(before, held, batch.inDoubt(), batch.outcome(running));
                }
                return;
            }
        }
        throw new UnavailableException("Another node is deleting in the same place");
    }

    private void release(List<Lock> before, List<Lock> held, Set<Long> inDoubt, List<Edit> over) {
        long end = currentMillis();
        // The last try of one that failed may have been sent long after the batch began.
        List<Lock> after = before.stream()
                .map(lock -> new Lock(
                        lock.path, Math.max(lock.untilMillis, inDoubt.contains(lock.path) ? end + LEASE_MILLIS : end)))
                .toList();
        if (!replace(held, after, over)) {
            var _ = replace(List.of(), List.of(), over);
        }
    }

    /** Removes some of the locks that no commit can need any more. Returns where the next call goes on, 0 at first. */
    public long forgetOld(long from) {
        long longAgo = ledger.now() - KEPT_MILLIS;
        List<Lock> seen = new ArrayList<>();
        ledger.rows().scan(key(from), prefix().packEnd(), (key, row) -> {
            seen.add(new Lock(ByteBuffer.wrap(key).getLong(1), new Unpacker(row).fixed()));
            return seen.size() < LOCKS_PER_SCAN;
        });
        UnfinishedDeletions unfinished = unfinished();
        List<Lock> old = seen.stream()
                .filter(lock -> lock.untilMillis < longAgo && !unfinished.contains(lock.path))
                .toList();
        for (List<Lock> some : Lists.partition(old, LOCKS_PER_COMMAND)) {
            var _ = replace(some, moved(some, _ -> 0), List.of());
        }
        return seen.size() < LOCKS_PER_SCAN ? 0 : seen.getLast().path;
    }

    /** The way to storage for work that holds locks. */
    public interface Deletions {
        void delete(String file);

        /** In any order, with as few requests as storage allows. */
        void deleteAll(List<String> files);
    }

    /** The deletions under one set of locks. */
    private final class Batch implements Deletions {
        private final long startMillis;
        private final Set<Long> locked;
        private final Warehouse warehouse;
        private final Set<String> failed = ConcurrentHashMap.newKeySet();
        private final Queue<Edit> edits = new ConcurrentLinkedQueue<>();

        Batch(long startMillis, Set<Long> locked, Warehouse warehouse) {
            this.startMillis = startMillis;
            this.locked = locked;
            this.warehouse = warehouse;
        }

        /** It tries again itself, since a FileIO that did so would hide that the first try is still on its way. */
        @Override
        public void delete(String file) {
            byte[] unanswered = UnfinishedDeletions.unansweredKey(hash(file));
            for (int tries = 1; !tryToDelete(file, tries == TRIES_PER_FILE); tries++) {
                if (locked.contains(hash(file))) {
                    edits.add(new Edit.Put(unanswered, new byte[0]));
                }
            }
            // One without a lock of its own is the catalog's, and nobody writes its name again.
            if (!locked.contains(hash(file)) && ledger.rows().get(unanswered) != null) {
                edits.add(new Edit.Delete(unanswered));
            }
        }

        @Override
        public void deleteAll(List<String> files) {
            if (files.size() <= 2 || !warehouse.deletesInBulk()) {
                warehouse.parallel().forEach(files, this::delete);
                return;
            }
            // A bulk deletion does not say why it failed. One file goes alone, so that a denial puts no others in
            // doubt.
            delete(files.getFirst());
            List<String> rest = files.subList(1, files.size());
            requireTimeToStart();
            failed.addAll(rest);
            warehouse.deleteInBulk(rest);
            rest.forEach(failed::remove);
        }

        private void requireTimeToStart() {
            if (currentMillis() > startMillis + TIME_TO_START_MILLIS) {
                throw new UnavailableException("Deleting a batch of files has taken too long");
            }
        }

        private boolean tryToDelete(String file, boolean isLastTry) {
            requireTimeToStart();
            boolean noneIsOnItsWay = failed.add(file);
            try {
                warehouse.delete(file);
            } catch (StorageException e) {
                if (noneIsOnItsWay && e.wasDenied()) {
                    failed.remove(file);
                    throw e;
                }
                if (isLastTry) {
                    throw e;
                }
                return false;
            }
            failed.remove(file);
            return true;
        }

        /** What takes the place of the batch's row. */
        List<Edit> outcome(Edit.Put running) {
            List<Edit> all = new ArrayList<>(edits);
            failed.forEach(file -> all.add(new Edit.Put(UnfinishedDeletions.unansweredKey(hash(file)), new byte[0])));
            all.add(new Edit.Delete(running.key()));
            return all;
        }

        /** The paths of those that may yet reach storage. */
        Set<Long> inDoubt() {
            return failed.stream()
                    .flatMap(file -> Stream.of(file, Locations.directoryOf(file)))
                    .map(DeletionLocks::hash)
                    .collect(Collectors.toSet());
        }
    }

    private static List<Lock> moved(List<Lock> locks, LongUnaryOperator until) {
        return locks.stream()
                .map(lock -> new Lock(lock.path, until.applyAsLong(lock.untilMillis)))
                .toList();
    }

    private boolean replace(List<Lock> from, List<Lock> to, List<Edit> others) {
        Command command = new Command(
                null,
                from.stream().map(Lock::isUnchanged).toList(),
                Stream.concat(to.stream().map(Lock::edit), others.stream()).toList());
        return Parallel.await(ledger.propose(command)) instanceof Verdict.Applied;
    }

    private long currentMillis() {
        Parallel.await(ledger.sync());
        return ledger.now();
    }

    private Lock read(long path) {
        byte[] row = ledger.rows().get(key(path));
        return new Lock(path, row == null ? 0 : new Unpacker(row).fixed());
    }

    /** A commit names a deletion vector by its file and its offset there. */
    static long hash(String path) {
        String file = path.contains("#") ? VECTOR_OFFSET.matcher(path).replaceFirst("") : path;
        return Hashing.murmur3_128()
                .hashString(Locations.canonical(file), UTF_8)
                .asLong();
    }

    private static byte[] key(long path) {
        return prefix().fixed(path).pack();
    }

    private static Packer prefix() {
        return new Packer().tag('D');
    }
}
