package io.waybill.tables.commit.fileguard;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.UnavailableException;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Listed;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.SnapshotInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one {@link Census}, in memory that does not grow with the table. */
public final class CensusTaker {
    /** So many are read in about a second. */
    public static final int FEW_FILES = 10_000;

    private static final long MANIFEST_BYTES_AT_ONCE = 16 << 20;
    private static final int MAX_FILES_AT_ONCE = 250_000;
    private static final int FILES_PER_PIECE = 1000;
    private static final int LEAST_BYTES_PER_ENTRY = 16;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
    private static final int FILES_PER_NOTE = 256;
    private static final int NOTES_PER_COMMAND = 256;
    private static final int BYTES_PER_FILE = 32;

    private final Draft table;
    private final long id;
    private final Manifests manifests;
    private final Ledger ledger;
    private final Semaphore large;
    private final List<Integer> parts = new ArrayList<>();
    private final List<Edit.Note> last = new ArrayList<>();
    private final List<ImmutableLongArray> unstored = new ArrayList<>();

    /** A part has twice as many, so the two take at most three eighths of a node's working memory. */
    private final int filesAtOnce = Math.clamp(Reservation.limit() / 8 / BYTES_PER_FILE, 1, MAX_FILES_AT_ONCE);

    private volatile @Nullable String lost;

    /**
     * @param id a random number
     * @param large has a permit for each large table that the node may read at once
     */
    public CensusTaker(Draft table, long id, Manifests manifests, Ledger ledger, Semaphore large) {
        this.table = table;
        this.id = id;
        this.manifests = manifests;
        this.ledger = ledger;
        this.large = large;
    }

    /**
     * Returns its last notes, for the caller to store in one command. Those are all that a small table has. There are none if the
     * table no longer has the snapshot.
     */
    public List<Edit.Note> take(long snapshotId) {
        Lineage lineage = table.lineage();
        Lineage.Landed landed = lineage.landed(snapshotId);
        if (landed == null || !landed.retained()) {
            return List.of();
        }
        SnapshotInfo snapshot = lineage.snapshot(snapshotId);
        if (snapshot != null) {
            requireInside(snapshot.manifestList());
        }
        boolean childless =
                landed.serial() == table.lastSerial() || lineage.ancestry().endsItsLine(landed.place());
        Census earlier = Census.find(lineage, snapshotId, table.nowMillis(), true);
        if (earlier != null && earlier.counts(snapshotId)) {
            copy(earlier);
        } else {
            read(listOf(snapshotId));
        }
        long stamp = landed.receipt().stamp();
        boolean whole = lost == null;
        Census census =
                new Census(id, snapshotId, stamp, table.lastSerial(), childless, table.nowMillis(), whole, parts);
        last.add(census.listing(lineage, table.nowMillis()));
        return last;
    }

    /** A snapshot's files never change, so a table at rest costs storage nothing. */
    private void copy(Census earlier) {
        for (int notes : earlier.parts()) {
            int part = parts.size();
            for (List<Integer> some :
                    Lists.partition(IntStream.range(0, notes).boxed().toList(), NOTES_PER_COMMAND)) {
                store(some.stream()
                        .map(note -> new Edit.Note(
                                Census.key(table.tableId(), id, part, note), earlier.note(table.lineage(), part, note)))
                        .toList());
            }
            parts.add(notes);
        }
    }

    private void read(List<Manifest> list) {
        if (filesIn(list) <= FEW_FILES) {
            count(list);
        } else if (Uninterruptibles.tryAcquireUninterruptibly(large, LONGEST_WAIT)) {
            try {
                count(list);
            } finally {
                large.release();
            }
        } else {
            throw new UnavailableException("The node is reading the manifests of other large tables");
        }
    }

    /** A list or manifest that was missing or damaged. */
    public @Nullable String lost() {
        return lost;
    }

    /** Refuses while a file that an earlier census {@linkplain #lost lacked} would leave this one partial too. */
    public void requireBack(long snapshotId, String file) {
        listOf(snapshotId).stream()
                .filter(manifest -> manifest.path().equals(file))
                .forEach(manifest -> orNone(file, () -> manifests.select(manifest, _ -> null)));
        if (file.equals(lost)) {
            throw new UnavailableException("The catalog cannot tell which files the table has, since " + file
                    + " is missing or damaged. Put it back, or roll the branch back, or replace the table");
        }
    }

    private List<Manifest> listOf(long snapshotId) {
        SnapshotInfo snapshot = table.lineage().snapshot(snapshotId);
        return orNone(
                snapshot == null ? "the manifest list" : snapshot.manifestList(),
                () -> Listed.manifestsOf(manifests.parents().get(table.lineage(), snapshotId)));
    }

    private void count(List<Manifest> list) {
        for (List<Manifest> batch : batches(list)) {
            if (filesIn(batch) > filesAtOnce) {
                batch.forEach(this::countInPieces);
            } else {
                // Before they are read, and by the list's word, which is put right afterwards.
                long expected = BYTES_PER_FILE * filesIn(batch);
                Reservation.take(expected);
                List<ImmutableLongArray> read = manifests.warehouse().parallel().map(batch, this::liveFiles);
                Reservation.giveBack(expected);
                add(read);
            }
        }
        storePart();
    }

    private void countInPieces(Manifest manifest) {
        List<Long> piece = new ArrayList<>();
        Runnable flush = () -> {
            ImmutableLongArray hashes = ImmutableLongArray.copyOf(piece);
            piece.clear();
            add(List.of(hashes));
        };
        var _ = orNone(manifest.path(), () -> {
            manifests.forEachEntry(manifest, entry -> {
                if (entry.isLive() && piece.add(hashOf(entry)) && piece.size() == FILES_PER_PIECE) {
                    flush.run();
                }
            });
            return List.of();
        });
        flush.run();
    }

    private void add(List<ImmutableLongArray> read) {
        read.forEach(hashes -> Reservation.take((long) BYTES_PER_FILE * hashes.length()));
        unstored.addAll(read);
        if (unstoredFiles() >= 2 * filesAtOnce) {
            storePart();
        }
    }

    private List<List<Manifest>> batches(List<Manifest> list) {
        List<List<Manifest>> batches = new ArrayList<>();
        long bytes = MANIFEST_BYTES_AT_ONCE;
        long files = 0;
        for (Manifest manifest : list) {
            if (manifest.hasLiveFiles()) {
                requireInside(manifest.path());
                long length = Math.clamp(manifest.length(), 1024, MANIFEST_BYTES_AT_ONCE);
                if (bytes + length > MANIFEST_BYTES_AT_ONCE || files + filesIn(manifest) > filesAtOnce) {
                    batches.add(new ArrayList<>());
                    bytes = 0;
                    files = 0;
                }
                batches.getLast().add(manifest);
                bytes += length;
                files += filesIn(manifest);
            }
        }
        return batches;
    }

    private void requireInside(String file) {
        if (!manifests.warehouse().contains(file)) {
            throw new UnavailableException("The catalog cannot tell which files the table has. Add the location of "
                    + file + " to every node's warehouse setting");
        }
    }

    private static long filesIn(List<Manifest> list) {
        return list.stream().mapToLong(CensusTaker::filesIn).sum();
    }

    private static long filesIn(Manifest manifest) {
        return Math.max(0, manifest.hasCounts() ? manifest.liveFiles() : manifest.length() / LEAST_BYTES_PER_ENTRY);
    }

    private ImmutableLongArray liveFiles(Manifest manifest) {
        return Reservation.apart(() -> ImmutableLongArray.copyOf(orNone(
                manifest.path(),
                () -> manifests.<Long>select(manifest, entry -> entry.isLive() ? hashOf(entry) : null))));
    }

    private static long hashOf(FileEntry entry) {
        return FileId.of(entry.identity()).high();
    }

    private <T> List<T> orNone(String file, Supplier<List<T>> read) {
        try {
            return read.get();
        } catch (Refusal _) {
            lost = file;
            return List.of();
        }
    }

    private int unstoredFiles() {
        return unstored.stream().mapToInt(ImmutableLongArray::length).sum();
    }

    private void storePart() {
        int files = unstoredFiles();
        if (files == 0) {
            return;
        }
        List<Packer> notes = Stream.generate(Packer::new)
                .limit(Math.ceilDiv(files, FILES_PER_NOTE))
                .toList();
        unstored.forEach(hashes -> hashes.forEach(
                hash -> notes.get(Census.noteOf(hash, notes.size())).fixed(hash)));
        List<Edit.Note> edits = IntStream.range(0, notes.size())
                .mapToObj(note -> new Edit.Note(
                        Census.key(table.tableId(), id, parts.size(), note),
                        notes.get(note).pack()))
                .toList();
        Lists.partition(edits, NOTES_PER_COMMAND).forEach(this::store);
        parts.add(notes.size());
        unstored.clear();
        Reservation.giveBack((long) BYTES_PER_FILE * files);
    }

    /** Without a condition: what a snapshot has never changes, and notes lapse by themselves. */
    private void store(List<Edit.Note> notes) {
        if (!last.isEmpty()) {
            Parallel.await(ledger.propose(new Command(null, List.of(), List.copyOf(last))));
            last.clear();
        }
        last.addAll(notes);
    }
}
