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
 * than some version, and strikes out those that any other snapshot reaches, retained or expired. It deletes nothing.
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
    private final Map<Long, Uncollected> due = new HashMap<>();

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
        Roots roots = newRoots();
        roots.expired().stream()
                .filter(it -> it.version() <= dueThrough)
                .forEach(it -> due.put(it.root().serial(), it));
        List<Root> all = snapshotsOf(roots).toList();
        gather(
                Differences.chain(all).stream()
                        .filter(link -> isDue(link.snapshot()))
                        .toList(),
                maxFiles);
        List<Link> kept =
                Differences.chain(all.stream().filter(it -> !isDue(it)).toList());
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
        return taken.size() == due.size();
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

    private void gather(List<Link> links, int maxFiles) {
        for (List<Link> batch : Differences.batches(links)) {
            if (candidates.size() >= maxFiles) {
                return;
            }
            Differences.ofWhatIsLeft(warehouse).read(batch, (_, level, file) -> add(level, file));
            for (Link link : batch) {
                taken.add(Objects.requireNonNull(due.get(link.snapshot().serial())));
                taken.getLast().statistics().forEach(file -> add(Level.CONTENT, file));
                add(Level.LIST, link.snapshot().list());
            }
        }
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

    /** Strikes out the files that the rows themselves name, unless they name them for a due snapshot. */
    private void strikeNamedBy(Roots roots) {
        roots.looseFiles().forEach(this::strike);
        snapshotsOf(roots).filter(it -> !isDue(it)).forEach(it -> strike(it.list()));
        roots.expired().stream()
                .filter(it -> !isDue(it.root()))
                .forEach(it -> it.statistics().forEach(this::strike));
        version = roots.version();
    }

    private Roots newRoots() {
        return rows.ledger().read(all -> Roots.after(version, all, rows.tableId()));
    }

    private static Stream<Root> snapshotsOf(Roots roots) {
        return Stream.concat(roots.retained().stream(), roots.expired().stream().map(Uncollected::root));
    }

    private boolean isDue(Root snapshot) {
        return due.containsKey(snapshot.serial());
    }

    private void add(Level level, String file) {
        candidates.putIfAbsent(DeletionLocks.hash(file), new Candidate(level, file));
    }

    private void strike(String file) {
        candidates.remove(DeletionLocks.hash(file));
    }
}
