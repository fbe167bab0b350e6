package io.waybill.tables.cleanup;

import com.google.common.collect.Lists;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Unpacker;
import io.waybill.ledger.Verdict;
import io.waybill.tables.Hash;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a deletion apart from a change that brings in the same path. A {@link LockedBatch} enters the row of each of its files'
 * {@link Area}s through the log, before its deleter asks again who names them, and those rows are conditions of each such
 * change. So the change either lands in time to be seen, or is built on the lock. It is then refused if it names a file of a
 * batch that had not ended when it began. Of earlier batches, storage has told it.
 *
 * <p>If a deletion gets no answer, or its deleter outlives the lease, its file is among the {@link UnfinishedDeletions}, and
 * gets a {@link PathLock} no later than its batch ends or is forgotten.
 */
public record DeletionLocks(Ledger ledger) {
    /** Deletions start only early in the lease. The rest of it is for the last of them to reach storage. */
    private static final long LEASE_MILLIS = Duration.ofMinutes(30).toMillis();
    /** How long a batch is remembered after its end. */
    private static final long REMEMBERED_MILLIS = Duration.ofMinutes(15).toMillis();
    /** A change that began less long ago can have missed no batch that is forgotten. */
    private static final long LONGEST_CHANGE_MILLIS = Duration.ofMinutes(10).toMillis();
    /** A commit that found the file before it went can land for as long as its key is accepted. */
    private static final long KEPT_MILLIS = Ledger.KEY_LIFETIME.plusHours(1).toMillis();

    private static final long PAUSE_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final int MAX_TRIES = 5;
    private static final int LOCKS_PER_SCAN = 50_000;
    private static final int LOCKS_PER_COMMAND = 1000;
    private static final Pattern VECTOR_OFFSET = Pattern.compile("#\\d+$");

    /**
     * Gives a change its conditions, and fails it if one of its files may have gone since it looked.
     *
     * @param paths files, and directories with a closing slash, which stand for all the files in them
     * @param beganMillis the ledger's time before the change first asked storage for anything
     */
    public void admit(Collection<String> paths, long beganMillis, Consumer<Condition> conditions) {
        UnfinishedDeletions unfinished = null;
        Map<Long, List<LockedBatch>> byArea = new HashMap<>();
        Map<String, List<LockedBatch>> byDirectory = new HashMap<>();
        for (String path : paths) {
            long hash = hash(path);
            String directory = Locations.directoryOf(path);
            List<LockedBatch> batches = byDirectory.get(directory);
            if (batches == null) {
                batches = byArea.computeIfAbsent(
                        Area.hashOf(directory), area -> batchesSince(area, path, beganMillis, conditions));
                byDirectory.put(directory, batches);
            }
            for (LockedBatch batch : batches) {
                boolean isRecent = batch.untilMillis() >= beganMillis;
                if (path.endsWith("/") ? isRecent : batch.mayHave(hash, ledger.rows())) {
                    throw isRecent ? beingDeleted(path) : UnfinishedDeletions.refusalOf(path);
                }
            }
            // This is read after the batches, since one that ends or is forgotten meanwhile leaves its doubts here.
            PathLock lock = PathLock.read(ledger.rows(), hash);
            if (lock.untilMillis() >= beganMillis) {
                throw beingDeleted(path);
            }
            if (lock.untilMillis() != 0) {
                unfinished = unfinished == null ? unfinished() : unfinished;
                unfinished.refuse(path);
                conditions.accept(lock.isUnchanged());
            }
        }
    }

    private List<LockedBatch> batchesSince(
            long areaHash, String path, long beganMillis, Consumer<Condition> conditions) {
        Area area = Area.read(ledger.rows(), areaHash);
        conditions.accept(area.isUnchanged());
        if (area.changedMillis() == 0) {
            return List.of();
        }
        List<LockedBatch> batches = area.batches(ledger.rows());
        if (beganMillis < ledger.now() - LONGEST_CHANGE_MILLIS) {
            throw beingDeleted(path);
        }
        return batches.stream()
                .filter(batch -> batch.isOpen() || batch.untilMillis() >= beganMillis)
                .toList();
    }

    private static UnavailableException beingDeleted(String path) {
        return new UnavailableException("The catalog is deleting at " + path + ", or has just done so. Try again");
    }

    /** If a deletion in a directory has got in the way of a change, asks that the next wait until it has been tried again. */
    public void askForPause(String directory, long beganMillis) {
        try {
            admit(List.of(directory), beganMillis, _ -> {});
        } catch (UnavailableException _) {
            long until = ledger.now() + PAUSE_MILLIS + 2 * (ledger.now() - beganMillis);
            var _ = propose(
                    List.of(),
                    List.of(new Edit.Note(
                            PathLock.key(hash(directory)),
                            new Packer().fixed(until).pack())));
        }
    }

    public boolean isPaused(String directory) {
        byte[] note = ledger.rows().note(PathLock.key(hash(directory)));
        return note != null && new Unpacker(note).fixed() > ledger.now();
    }

    /** A batch that is missing here, since its lease has yet to run out, is covered by its lock. */
    public UnfinishedDeletions unfinished() {
        return new UnfinishedDeletions(ledger.rows(), ledger.now());
    }

    /**
     * Locks some files, and runs work that may delete them.
     *
     * @param neighbours further paths, whose areas no register may enter meanwhile
     * @param work must ask again which tables name the files, delete only through its argument, and leave nothing running
     */
    void during(List<String> files, Collection<String> neighbours, PacedStorage storage, Consumer<Deletions> work) {
        List<Long> areas = Stream.concat(files.stream(), neighbours.stream())
                .map(Locations::directoryOf)
                .distinct()
                .map(Area::hashOf)
                .distinct()
                .toList();
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            long start = currentMillis();
            // Before the lock, so that an archive which has the lock ends no earlier.
            long horizon = BackupHolds.horizon(ledger);
            LockedBatch batch =
                    new LockedBatch(hash(start + " " + tries + " " + files.getFirst()), start + LEASE_MILLIS, true);
            Edit.Put running = UnfinishedDeletions.row(batch.untilMillis(), batch.id(), files);
            List<Condition> conditions = Lists.newArrayList(batch.isNew());
            List<Edit> edits = new ArrayList<>(batch.creation(files));
            edits.add(running);
            for (long hash : areas) {
                Area area = Area.read(ledger.rows(), hash);
                conditions.add(area.isUnchanged());
                edits.add(area.adding(batch, start, ledger.rows()));
            }
            if (propose(conditions, edits)) {
                Deletions deletions = new Deletions(ledger, storage, start);
                boolean isNoted = false;
                try {
                    // A restore to the archive's end must not bring back a table that names these files.
                    Parallel.await(ledger.archived());
                    Parallel.await(ledger.noteDeletions(horizon));
                    isNoted = true;
                    work.accept(deletions);
                } finally {
                    release(batch, files, deletions, new Edit.Delete(running.key()));
                    if (isNoted) {
                        var _ = ledger.noteDeletions(horizon);
                    }
                }
                return;
            }
        }
        throw new UnavailableException("Another node is deleting in the same place");
    }

    /** A deletion that has failed may still be on its way, so its file and its directory stay locked for another lease. */
    private void release(LockedBatch batch, List<String> files, Deletions deletions, Edit notRunning) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            long end = currentMillis();
            List<Condition> conditions = new ArrayList<>();
            List<Edit> edits = new ArrayList<>(deletions.outcome());
            edits.add(notRunning);
            Map<Long, Long> lockedUntil = new HashMap<>();
            if (batch.isUnchanged().holds(ledger.rows())) {
                conditions.add(batch.isUnchanged());
                edits.add(batch.endingAt(end));
            } else {
                withDirectories(files).forEach(path -> lockedUntil.put(path, end));
            }
            withDirectories(deletions.failed()).forEach(path -> lockedUntil.put(path, end + LEASE_MILLIS));
            deletions.unanswered().forEach(file -> lockedUntil.putIfAbsent(hash(file), end));
            lockedUntil.forEach((path, until) -> extend(path, until, conditions, edits));
            if (propose(conditions, edits)) {
                return;
            }
        }
    }

    /** Removes some of the locks that no change can need any more. Returns where the next call goes on, 0 at first. */
    public long forgetOld(long from) {
        record Row(byte[] key, long hash, long millis) {
            boolean isBatch() {
                return key.length > 1 + Long.BYTES && key[1 + Long.BYTES] == LockedBatch.KIND;
            }
        }
        List<Row> seen = new ArrayList<>();
        ledger.rows().scan(PathLock.key(from), PathLock.prefix().packEnd(), (key, row) -> {
            seen.add(new Row(key, ByteBuffer.wrap(key).getLong(1), new Unpacker(row).fixed()));
            return seen.size() < LOCKS_PER_SCAN;
        });
        long now = ledger.now();
        seen.stream().filter(Row::isBatch).forEach(row -> forgetIfOld(row.hash, now));
        UnfinishedDeletions unfinished = unfinished();
        List<Row> old = seen.stream()
                .filter(row -> !row.isBatch() && row.millis < now - KEPT_MILLIS)
                .filter(row -> !hasBatches(row.hash) && !unfinished.contains(row.hash))
                .toList();
        for (List<Row> some : Lists.partition(old, LOCKS_PER_COMMAND)) {
            var _ = propose(
                    some.stream()
                            .map(row -> PathLock.hasTime(row.key, row.millis))
                            .toList(),
                    some.stream().<Edit>map(row -> new Edit.Delete(row.key)).toList());
        }
        return seen.size() < LOCKS_PER_SCAN ? 0 : seen.getLast().hash;
    }

    /** An area's row must outlast its batches, however late those are forgotten, since changes find them only there. */
    private boolean hasBatches(long area) {
        return !Area.read(ledger.rows(), area).batches(ledger.rows()).isEmpty();
    }

    /** One that was never released leaves a lock on each of its files, which sends changes to the unfinished deletions. */
    private void forgetIfOld(long batchId, long nowMillis) {
        LockedBatch batch = LockedBatch.read(ledger.rows(), batchId);
        if (batch != null && batch.untilMillis() < nowMillis - REMEMBERED_MILLIS) {
            List<Condition> conditions = Lists.newArrayList(batch.isUnchanged());
            List<Edit> edits = new ArrayList<>(batch.removal());
            if (batch.isOpen()) {
                batch.files(ledger.rows()).forEach(file -> extend(file, batch.untilMillis(), conditions, edits));
            }
            var _ = propose(conditions, edits);
        }
    }

    private void extend(long path, long untilMillis, List<Condition> conditions, List<Edit> edits) {
        PathLock lock = PathLock.read(ledger.rows(), path);
        conditions.add(lock.isUnchanged());
        edits.add(lock.extendedTo(untilMillis));
    }

    private static Stream<Long> withDirectories(Collection<String> files) {
        return files.stream()
                .flatMap(file -> Stream.of(file, Locations.directoryOf(file)))
                .map(DeletionLocks::hash);
    }

    private boolean propose(List<Condition> conditions, List<Edit> edits) {
        return Parallel.await(ledger.propose(new Command(null, conditions, edits))) instanceof Verdict.Applied;
    }

    private long currentMillis() {
        Parallel.await(ledger.sync());
        return ledger.now();
    }

    static long hash(String path) {
        return Hash.of(Locations.canonical(fileOf(path))).first();
    }

    /** A commit names a deletion vector by its file and its offset there. */
    static String fileOf(String path) {
        return path.contains("#") ? VECTOR_OFFSET.matcher(path).replaceFirst("") : path;
    }
}
