package io.waybill.tables.cleanup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.SetMultimap;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.tables.cleanup.Differences.Level;
import io.waybill.tables.cleanup.Differences.Link;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Root;
import io.waybill.tables.state.Roots;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Uncollected;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One look by the collector at one table. It finds the files that the <em>due</em> snapshots reach, which expired no later
 * than some version, and strikes out those that any other snapshot reaches, retained or expired. Only a
 * {@link Disposal} deletes them.
 *
 * <p>A due snapshot that cannot be read only leaves files. Any other that cannot be read ends the look with a {@link Refusal}.
 */
public final class Look {
    /** A larger difference is read again at each look, so that a batch of them makes a command of at most 8 MB. */
    private static final int MAX_REMEMBERED_FILES = 32_000;

    /** About how many an expired snapshot frees, with its list. */
    private static final int FILES_PER_SNAPSHOT = 4;

    private final CollectorRows rows;
    private final Warehouse warehouse;
    private final Roots roots;
    private final Map<Long, Candidate> candidates = new ConcurrentHashMap<>();
    private final List<Uncollected> taken = new ArrayList<>();
    private final long dueThrough;
    private final boolean isWhole;

    /** The newest version whose files have all been struck out. */
    private Head struck = Head.NONE;

    /** The newest retained snapshot whose files have been, so that later ones need not be read whole. */
    private @Nullable Root newest;

    private record Candidate(Level level, String file) {}

    /**
     * @param dueThrough the version by which the due snapshots had expired
     * @param maxFiles at about so many candidates it leaves the newer due snapshots to another look. It bounds
     *     the rows that it holds at once too
     */
    public Look(CollectorRows rows, Warehouse warehouse, long dueThrough, int maxFiles) {
        this.rows = rows;
        this.warehouse = warehouse;
        this.dueThrough = dueThrough;
        this.roots = new Roots(rows.ledger(), rows.tableId(), Math.ceilDiv(maxFiles, FILES_PER_SNAPSHOT));
        this.isWhole = gather(maxFiles);
        strikeKept();
    }

    /**
     * Whether enough snapshots are due to pay for a look, which reads a row for each retained snapshot and every manifest
     * of the newest.
     */
    public static boolean isWorthwhile(TableState table, long dueThrough, Rows rows, Warehouse warehouse) {
        LongPredicate areDue = count -> Uncollected.areAtLeast(count, 0, dueThrough, rows, table.id());
        return areDue.test(table.list(ListKind.SNAPSHOTS).size() / 4)
                && table.heads().stream()
                        .max(Comparator.comparingLong(SnapshotInfo::timestampMillis))
                        .map(head -> areDue.test(ManifestListReader.read(AvroFile.fetch(head.manifestList(), warehouse))
                                .size()))
                        .orElse(true);
    }

    /** The version of the table as of which nothing else reaches its files. */
    public long version() {
        return struck.version();
    }

    /** Whether it has taken every due snapshot. */
    public boolean isWhole() {
        return isWhole;
    }

    /** The files that only due snapshots reach, inside some directories, in the order in which they may go. */
    public List<String> filesIn(List<String> directories) {
        return Stream.of(Level.values())
                .flatMap(level -> unreached(filesAt(level), directories).stream())
                .toList();
    }

    List<String> filesAt(Level level) {
        return candidates.values().stream()
                .filter(it -> it.level == level)
                .map(Candidate::file)
                .sorted()
                .toList();
    }

    /** Those of some files that are inside the directories, and have not been struck out. */
    List<String> unreached(List<String> files, List<String> directories) {
        return files.stream()
                .filter(file -> candidates.containsKey(DeletionLocks.hash(file)))
                .filter(file -> directories.stream().anyMatch(directory -> Locations.isUnder(directory, file)))
                .toList();
    }

    /**
     * Strikes out what has landed since it last read the rows. Returns false if its snapshots' rows have gone, since others may
     * then have landed and expired without leaving one.
     */
    public boolean catchUp() {
        strikeKept();
        return taken.isEmpty() || rows.has(taken.getFirst());
    }

    void finish() {
        rows.forget(taken);
    }

    /** Takes what is due, oldest first, and makes its files candidates. Returns whether it took all. */
    private boolean gather(int maxFiles) {
        List<Uncollected> oldest =
                roots.removed(0).limit(2).flatMap(List::stream).toList();
        List<Uncollected> due =
                oldest.stream().filter(this::isDue).limit(roots.pageSize()).toList();
        Map<Root, Uncollected> untaken = new HashMap<>();
        for (Uncollected removed : due) {
            if (removed.snapshot() == null) {
                take(removed, Level.CONTENT);
            } else {
                untaken.put(removed.snapshot(), removed);
            }
        }
        List<Root> later = snapshotsIn(oldest.subList(due.size(), oldest.size()));
        List<Link> chain =
                Differences.chain(untaken.keySet(), later.isEmpty() ? roots.oldestRetained() : later.getFirst());
        Differences differences = Differences.ofWhatIsLeft(warehouse);
        Set<Root> heirsLeft = new LinkedHashSet<>();
        for (List<Link> batch : Differences.batches(chain)) {
            differences.read(batch, (_, level, file) -> add(level, file));
            for (Link link : batch) {
                take(Objects.requireNonNull(untaken.remove(link.snapshot())), Level.LIST);
                heirsLeft.remove(link.snapshot());
                Stream.ofNullable(link.heir()).forEach(heirsLeft::add);
            }
            if (candidates.size() >= maxFiles) {
                break;
            }
        }
        if (taken.size() == oldest.stream().filter(this::isDue).count()) {
            return true;
        }
        // The next look finds the files that were left to a due heir only through that heir's manifests.
        heirsLeft.forEach(heir -> differences.listOf(heir).forEach(manifest -> strike(manifest.path())));
        return false;
    }

    private void take(Uncollected due, Level level) {
        taken.add(due);
        add(level, due.file());
    }

    /** Strikes out the files of all that is not due, as far as it has not done so before. */
    private void strikeKept() {
        Roots.Current table = roots.current();
        table.looseFiles().forEach(this::strike);
        newest = strikeSnapshots(roots.retained(struck.version(), table.head().version()), newest);
        Stream<List<Root>> waiting = roots.removed(Math.max(dueThrough, struck.version()))
                .map(page -> {
                    page.forEach(removed -> strike(removed.file()));
                    return snapshotsIn(page).stream()
                            .filter(it -> it.serial() > struck.snapshotsAdded())
                            .toList();
                });
        // They differ least from the oldest retained snapshot, but that may have landed too late to be struck out.
        Root oldest = roots.oldestRetained();
        var _ = strikeSnapshots(
                waiting, oldest != null && oldest.serial() <= table.head().snapshotsAdded() ? oldest : newest);
        struck = table.head();
    }

    /** Chains each page to the next, and the last to an end that is struck out. Returns the last snapshot, or else the end. */
    private @Nullable Root strikeSnapshots(Stream<List<Root>> pages, @Nullable Root end) {
        PeekingIterator<List<Root>> rest =
                Iterators.peekingIterator(pages.filter(page -> !page.isEmpty()).iterator());
        Root last = end;
        while (rest.hasNext()) {
            List<Root> page = Objects.requireNonNull(rest.next());
            page.forEach(snapshot -> strike(snapshot.list()));
            strikeChain(Differences.chain(
                    page, rest.hasNext() ? Objects.requireNonNull(rest.peek()).getFirst() : end));
            last = page.getLast();
        }
        return last;
    }

    /** Strikes out what a chain's snapshots reach below their lists, and remembers the differences that it had to read. */
    private void strikeChain(List<Link> chain) {
        List<Link> unknown = new ArrayList<>();
        for (Link link : chain) {
            List<Long> remembered = rows.recall(link);
            if (remembered == null) {
                unknown.add(link);
            } else {
                remembered.forEach(candidates::remove);
            }
        }
        Differences.batches(unknown).forEach(this::strikeAndRemember);
    }

    private void strikeAndRemember(List<Link> batch) {
        SetMultimap<Link, Long> found = HashMultimap.create();
        Differences.exact(warehouse).read(batch, (link, _, file) -> {
            long hash = DeletionLocks.hash(file);
            candidates.remove(hash);
            if (link.heir() != null) {
                synchronized (found) {
                    if (found.get(link).size() <= MAX_REMEMBERED_FILES) {
                        found.put(link, hash);
                    }
                }
            }
        });
        List<Edit> edits = new ArrayList<>();
        for (Link link : batch) {
            if (link.heir() != null && found.get(link).size() <= MAX_REMEMBERED_FILES) {
                edits.add(rows.remembering(link.snapshot(), link.heir(), found.get(link)));
            }
        }
        rows.write(edits);
    }

    private static List<Root> snapshotsIn(List<Uncollected> removed) {
        return removed.stream().flatMap(it -> Stream.ofNullable(it.snapshot())).toList();
    }

    private boolean isDue(Uncollected removed) {
        return removed.version() <= dueThrough;
    }

    private void add(Level level, String file) {
        candidates.putIfAbsent(DeletionLocks.hash(file), new Candidate(level, file));
    }

    private void strike(String file) {
        candidates.remove(DeletionLocks.hash(file));
    }
}
