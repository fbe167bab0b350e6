package io.waybill.tables.commit.compat;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;
import static org.apache.iceberg.ManifestContent.DATA;
import static org.apache.iceberg.ManifestContent.DELETES;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.waybill.protocol.FileNames;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.jspecify.annotations.Nullable;

/**
 * Looks for files that expiring snapshots mark as deleted, though a snapshot that stays has them: files that were added
 * again, and Puffin files that hold other vectors. It goes by manifests, so it does not matter who wrote the table
 * or when.
 */
final class LiveRemovals {
    /** The most lists that one step reads. */
    static final int MAX_SNAPSHOTS = 256;

    private static final int MAX_MANIFESTS = 1000;
    private static final long MAX_MANIFEST_BYTES = 32 << 20;
    private static final int MAX_REMOVED_FILES = 100_000;
    private static final int BYTES_PER_PATH = 100;

    private final Manifests manifests;
    private final Parallel parallel;

    // By location, what a list or a manifest marks as deleted. Two guards ask for much the same.
    private final Map<String, List<Manifest>> markingByList = new ConcurrentHashMap<>();
    private final Map<String, List<String>> markedByManifest = new ConcurrentHashMap<>();

    private static final class CannotTell extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    LiveRemovals(Manifests manifests) {
        this.manifests = manifests;
        this.parallel = manifests.warehouse().parallel();
    }

    /** Has later questions go to storage again, where a rival's clean-up may have deleted files by then. */
    void forget() {
        markingByList.clear();
        markedByManifest.clear();
    }

    /**
     * The oldest remover that may have marked such a file. What cannot be read, or only at length, is taken to have one.
     *
     * @param isDead whether a data file is known not to have come back
     * @param ends the oldest snapshot that stays, and the heads
     * @param laterRemovers those between. A data file that came back is in a head unless one of them removed it again
     */
    Optional<SnapshotInfo> firstToHarm(
            List<SnapshotInfo> removers,
            Predicate<String> isDead,
            List<SnapshotInfo> ends,
            Supplier<List<SnapshotInfo>> laterRemovers) {
        try {
            return search(removers, markingManifests(removers), isDead, ends, laterRemovers);
        } catch (CannotTell _) {
            int first = parallel.map(removers, it -> exists(it.manifestList())).indexOf(true);
            return first < 0 ? Optional.empty() : Optional.of(removers.get(first));
        }
    }

    /**
     * The same question of removers that have expired. Their lists may be gone, but the library also acts on those of their
     * manifests that the snapshots after them carry.
     */
    boolean mayHarm(List<SnapshotInfo> expired, List<SnapshotInfo> ends, Supplier<List<SnapshotInfo>> laterRemovers) {
        try {
            List<Manifest> marking = markingManifests(
                    Stream.concat(expired.stream(), ends.stream().limit(1)).toList(), expired);
            return search(expired, marking, _ -> false, ends, laterRemovers).isPresent();
        } catch (CannotTell _) {
            return true;
        }
    }

    private Optional<SnapshotInfo> search(
            List<SnapshotInfo> removers,
            List<Manifest> marking,
            Predicate<String> isDead,
            List<SnapshotInfo> ends,
            Supplier<List<SnapshotInfo>> laterRemovers) {
        Map<String, Integer> data = markedIn(only(DATA, marking), removers);
        Map<String, Integer> deletes = markedIn(only(DELETES, marking), removers);
        data.keySet().removeIf(isDead);
        if (data.isEmpty() && deletes.isEmpty()) {
            return Optional.empty();
        }
        List<Manifest> live = listedBy(ends, Manifest::hasLiveFiles);
        List<Manifest> later = data.isEmpty() ? List.of() : markingManifests(laterRemovers.get());
        return Streams.concat(
                        find(data, only(DATA, live), FileEntry::isLive),
                        find(data, only(DATA, later), it -> !it.isLive()),
                        find(deletes, only(DELETES, live), FileEntry::isLive))
                .min(Integer::compare)
                .map(removers::get);
    }

    /**
     * The data files that some snapshots have and the heads lack, from the first snapshot on and as far as the limits allow. If
     * the heads are past the limits, some of their files count too.
     */
    Set<String> dataFilesOnlyIn(List<SnapshotInfo> snapshots, List<SnapshotInfo> heads) {
        List<Manifest> listed = liveDataManifests(snapshots);
        List<Manifest> kept = listed.isEmpty() ? List.of() : liveDataManifests(heads);
        Set<String> files = new HashSet<>();
        liveFilesOfFirst(without(listed, kept), _ -> true).forEach(file -> {
            if (files.add(file)) {
                Reservation.take(BYTES_PER_PATH + file.length());
            }
        });
        if (!files.isEmpty()) {
            liveFilesOfFirst(without(kept, listed), files::contains).forEach(files::remove);
        }
        return files;
    }

    private List<Manifest> liveDataManifests(List<SnapshotInfo> snapshots) {
        try {
            return only(DATA, listedBy(snapshots, Manifest::hasLiveFiles));
        } catch (CannotTell _) {
            return List.of();
        }
    }

    private Stream<String> liveFilesOfFirst(List<Manifest> listed, Predicate<String> wanted) {
        List<Manifest> first = new ArrayList<>();
        long bytes = 0;
        long files = 0;
        for (Manifest manifest : listed) {
            bytes += manifest.length();
            files += manifest.hasCounts() ? manifest.liveFiles() : 0;
            if (first.size() == MAX_MANIFESTS || bytes > MAX_MANIFEST_BYTES || files > MAX_REMOVED_FILES) {
                break;
            }
            first.add(manifest);
        }
        try {
            return select(first, _ -> it -> it.isLive() && wanted.test(it.path()) ? it.path() : null);
        } catch (CannotTell _) {
            return Stream.empty();
        }
    }

    private static List<Manifest> without(List<Manifest> listed, List<Manifest> others) {
        Set<String> paths = others.stream().map(Manifest::path).collect(toSet());
        return listed.stream().filter(it -> !paths.contains(it.path())).toList();
    }

    /** None if they are past the limits. */
    Set<String> dataFilesRemovedBy(List<SnapshotInfo> removers) {
        try {
            return markedIn(only(DATA, markingManifests(removers)), removers).keySet();
        } catch (CannotTell _) {
            return Set.of();
        }
    }

    /** A data file of the heads that is one of these, spelled otherwise. None if the heads are past the limits. */
    Optional<String> liveUnderAnotherName(List<String> files, List<SnapshotInfo> heads) {
        if (files.isEmpty()) {
            return Optional.empty();
        }
        ListMultimap<String, String> names = Multimaps.index(files, FileNames::identity);
        Predicate<String> isRespelled =
                path -> !names.get(FileNames.identity(path)).stream().allMatch(path::equals);
        try {
            return this.<String>select(
                            only(DATA, listedBy(heads, Manifest::hasLiveFiles)),
                            _ -> it -> it.isLive() && isRespelled.test(it.path()) ? it.path() : null)
                    .findFirst();
        } catch (CannotTell _) {
            return Optional.empty();
        }
    }

    /** Each path with the index of its first remover. An entry's own snapshot id may be wrong, as PyIceberg's are. */
    private Map<String, Integer> markedIn(List<Manifest> marking, List<SnapshotInfo> removers) {
        List<Long> ids = removers.stream().map(SnapshotInfo::id).toList();
        requireAtMost(
                MAX_REMOVED_FILES,
                marking.stream()
                        .mapToLong(it -> requireNonNullElse(it.deletedFilesCount(), 0))
                        .sum());
        Map<String, Integer> removed = new HashMap<>();
        requireWithinLimits(marking);
        List<List<String>> paths = parallel.map(
                marking,
                manifest -> once(markedByManifest, manifest.path(), () -> {
                    List<String> files = read(
                            manifest.path(), () -> manifests.select(manifest, it -> it.isLive() ? null : it.path()));
                    files.forEach(file -> Reservation.take(BYTES_PER_PATH + file.length()));
                    return files;
                }));
        for (int i = 0; i < paths.size(); i++) {
            int remover = ids.indexOf(marking.get(i).snapshotId());
            paths.get(i).forEach(file -> removed.merge(file, remover, Math::min));
        }
        return removed;
    }

    private Stream<Integer> find(Map<String, Integer> removed, List<Manifest> listed, Predicate<FileEntry> counts) {
        return removed.isEmpty()
                ? Stream.empty()
                : select(listed, _ -> it -> counts.test(it) ? removed.get(it.path()) : null);
    }

    private static List<Manifest> only(ManifestContent content, List<Manifest> listed) {
        return listed.stream().filter(it -> it.content() == content).toList();
    }

    /** Those in which some snapshots have themselves marked files as deleted. */
    private List<Manifest> markingManifests(List<SnapshotInfo> snapshots) {
        return markingManifests(snapshots, snapshots);
    }

    private List<Manifest> markingManifests(List<SnapshotInfo> snapshots, List<SnapshotInfo> authors) {
        Set<Long> ids = authors.stream().map(SnapshotInfo::id).collect(toSet());
        return distinctIn(
                snapshots,
                it -> once(markingByList, it.manifestList(), () -> listOf(it, Manifest::hasDeletedFiles)).stream()
                        .filter(manifest -> ids.contains(manifest.snapshotId()))
                        .toList());
    }

    /** It holds no lock of the map while it waits for storage. */
    private static <T> T once(Map<String, T> known, String location, Supplier<T> reader) {
        T value = known.get(location);
        if (value == null) {
            value = reader.get();
            known.put(location, value);
        }
        return value;
    }

    private List<Manifest> listedBy(List<SnapshotInfo> snapshots, Predicate<Manifest> wanted) {
        return distinctIn(snapshots, it -> listOf(it, wanted));
    }

    /** Storage is asked, since the node's cache would hide that an expiry in a transaction has deleted a list. */
    private List<Manifest> listOf(SnapshotInfo snapshot, Predicate<Manifest> wanted) {
        return read(
                snapshot.manifestList(),
                () -> ManifestListReader.read(manifests.fetch(snapshot.manifestList())).stream()
                        .filter(wanted)
                        .toList());
    }

    private List<Manifest> distinctIn(List<SnapshotInfo> snapshots, Function<SnapshotInfo, List<Manifest>> reader) {
        requireAtMost(MAX_SNAPSHOTS, snapshots.size());
        Set<String> seen = new HashSet<>();
        return parallel.map(snapshots, reader).stream()
                .flatMap(List::stream)
                .filter(it -> seen.add(it.path()))
                .toList();
    }

    private <T> Stream<T> select(
            List<Manifest> listed, Function<Manifest, Function<FileEntry, @Nullable T>> selectors) {
        requireWithinLimits(listed);
        return parallel.map(listed, it -> read(it.path(), () -> manifests.select(it, selectors.apply(it)))).stream()
                .flatMap(List::stream);
    }

    /** Nothing if the file is gone, since the library cannot act on it either. */
    private <T> List<T> read(String location, Supplier<List<T>> reader) {
        try {
            return Reservation.apart(reader);
        } catch (Refusal _) {
            if (exists(location)) {
                throw new CannotTell();
            }
            return List.of();
        }
    }

    private boolean exists(String location) {
        return Refusal.orNone(() -> List.of(manifests.warehouse().exists(location)))
                .contains(true);
    }

    private static void requireWithinLimits(List<Manifest> listed) {
        requireAtMost(MAX_MANIFESTS, listed.size());
        requireAtMost(
                MAX_MANIFEST_BYTES, listed.stream().mapToLong(Manifest::length).sum());
    }

    private static void requireAtMost(long limit, long amount) {
        if (amount > limit) {
            throw new CannotTell();
        }
    }
}
