package io.waybill.tables.cleanup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Rows;
import io.waybill.tables.cleanup.Differences.Level;
import io.waybill.tables.cleanup.Differences.Link;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Root;
import io.waybill.tables.state.Roots;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import io.waybill.tables.state.Uncollected;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private final CollectorRows rows;
    private final Warehouse warehouse;
    private final Map<Long, Candidate> candidates = new ConcurrentHashMap<>();
    private final List<Uncollected> taken = new ArrayList<>();
    private final long dueThrough;
    private final boolean isWhole;

    /** The newest version whose files have been struck out, and its newest snapshot that is not due. */
    private long version;

    private @Nullable Root newest;

    private record Candidate(Level level, String file) {}

    /**
     * @param dueThrough the version by which the due snapshots had expired
     * @param maxFiles at about so many candidates it leaves the newer due snapshots to another look
     */
    public Look(CollectorRows rows, Warehouse warehouse, long dueThrough, int maxFiles) {
        this.rows = rows;
        this.warehouse = warehouse;
        this.dueThrough = dueThrough;
        Roots roots = newRoots();
        isWhole = gather(roots, maxFiles);
        List<Link> kept = Differences.chain(keptIn(roots));
        strikeChain(kept);
        strikeNamedBy(roots);
        newest = kept.isEmpty() ? null : kept.getLast().snapshot();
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
        return version;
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
    boolean catchUp() {
        Roots roots = newRoots();
        if (!rows.has(taken.getFirst())) {
            return false;
        }
        List<Link> links = new ArrayList<>();
        Root struck = newest;
        for (Root snapshot : keptIn(roots)) {
            if (struck == null || snapshot.serial() > struck.serial()) {
                // The chain runs backwards here, since it is the earlier snapshot whose files are all struck out.
                links.add(new Link(snapshot, struck));
                struck = snapshot;
            }
        }
        Differences.batches(links)
                .forEach(batch -> Differences.exact(warehouse).read(batch, (_, _, file) -> strike(file)));
        strikeNamedBy(roots);
        newest = struck;
        return true;
    }

    void finish() {
        rows.forget(taken);
    }

    /** Takes what is due, oldest first, and makes its files candidates. Returns whether it took all. */
    private boolean gather(Roots roots, int maxFiles) {
        Map<Root, Uncollected> due = new HashMap<>();
        for (Uncollected removed : roots.removed().stream().filter(this::isDue).toList()) {
            if (removed.snapshot() == null) {
                take(removed, Level.CONTENT);
            } else {
                due.put(removed.snapshot(), removed);
            }
        }
        List<Root> all =
                Stream.concat(keptIn(roots).stream(), due.keySet().stream()).toList();
        List<Link> links = Differences.chain(all).stream()
                .filter(link -> due.containsKey(link.snapshot()))
                .toList();
        for (List<Link> batch : Differences.batches(links)) {
            if (candidates.size() >= maxFiles) {
                return false;
            }
            Differences.ofWhatIsLeft(warehouse).read(batch, (_, level, file) -> add(level, file));
            batch.forEach(link -> take(Objects.requireNonNull(due.get(link.snapshot())), Level.LIST));
        }
        return true;
    }

    private void take(Uncollected due, Level level) {
        taken.add(due);
        add(level, due.file());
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

    /** Strikes out the files that the rows themselves name, apart from the rows that are due. */
    private void strikeNamedBy(Roots roots) {
        roots.looseFiles().forEach(this::strike);
        roots.retained().forEach(it -> strike(it.list()));
        roots.removed().stream().filter(it -> !isDue(it)).forEach(it -> strike(it.file()));
        version = roots.version();
    }

    private Roots newRoots() {
        return rows.ledger().read(all -> Roots.after(version, all, rows.tableId()));
    }

    /** The snapshots that are not due, in the order of landing. */
    private List<Root> keptIn(Roots roots) {
        Stream<Root> waiting =
                roots.removed().stream().filter(it -> !isDue(it)).flatMap(it -> Stream.ofNullable(it.snapshot()));
        return Stream.concat(roots.retained().stream(), waiting)
                .sorted(Comparator.comparingLong(Root::serial))
                .toList();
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
