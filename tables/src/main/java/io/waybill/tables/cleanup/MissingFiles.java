package io.waybill.tables.cleanup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.EvictingQueue;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.AvroFile;
import io.waybill.tables.manifest.FileEntry;
import io.waybill.tables.manifest.Manifest;
import io.waybill.tables.manifest.ManifestListReader;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.SnapshotInfo;
import io.waybill.tables.state.TableState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Looks for signs that a table's files were deleted behind the catalog's back. */
public final class MissingFiles {
    private static final int LISTS_TO_TRY = 16;
    private static final int SAMPLES = 4;

    private MissingFiles() {}

    /** The first and the last few of many lists. */
    private static final class Ends {
        private final List<String> first = new ArrayList<>();
        private final Queue<String> last = EvictingQueue.create(LISTS_TO_TRY);

        void add(String list) {
            (first.size() < LISTS_TO_TRY ? first : last).add(list);
        }

        Stream<String> stream() {
            return Stream.concat(first.stream(), last.stream());
        }
    }

    /** Tries each ref's list, manifests and live files. What only an archived file names is taken to exist. */
    public static @Nullable String first(TableState table, Warehouse warehouse) {
        List<SnapshotInfo> heads = table.heads();
        String missing = firstOf(heads.stream().map(SnapshotInfo::manifestList).toList(), warehouse);
        if (missing != null) {
            return missing;
        }
        Map<String, Manifest> manifests = new ConcurrentSkipListMap<>();
        warehouse
                .parallel()
                .forEach(
                        heads,
                        head -> readableManifestsOf(head, warehouse)
                                .forEach(manifest -> manifests.put(manifest.path(), manifest)));
        missing = firstOf(List.copyOf(manifests.keySet()), warehouse);
        return missing != null || !warehouse.checksDataFiles()
                ? missing
                : LiveFileSearch.outsideArchives(warehouse).firstMissing(manifests.values());
    }

    /**
     * One of a snapshot's live files if it seems to have lost them all, as in a purge. That is judged by a few files of
     * each of its newest manifests, so a whole snapshot of any size costs one manifest.
     */
    public static @Nullable String ifDataIsGone(SnapshotInfo snapshot, Warehouse warehouse) {
        if (!warehouse.checksDataFiles()) {
            return null;
        }
        List<Manifest> newest = Reservation.apart(() -> Refusal.orNone(() -> readableManifestsOf(snapshot, warehouse)
                .filter(manifest -> manifest.isData() && manifest.hasLiveFiles())
                .sorted(Comparator.comparingLong(Manifest::sequenceNumber).reversed())
                .limit(SAMPLES)
                .toList()));
        String missing = null;
        for (Manifest manifest : newest) {
            List<String> files = Refusal.orNone(() -> noneIfArchived(() -> someLiveFilesOf(manifest, warehouse)));
            if (files.isEmpty() || files.stream().anyMatch(file -> !isGone(file, warehouse))) {
                return null;
            }
            missing = files.getFirst();
        }
        return missing;
    }

    private static List<String> someLiveFilesOf(Manifest manifest, Warehouse warehouse) {
        return Reservation.apart(() -> {
            List<String> files = new ArrayList<>();
            FileEntry.forEach(manifest, AvroFile.fetch(manifest.path(), warehouse), entry -> {
                if (entry.isLive() && files.size() < SAMPLES) {
                    files.add(entry.path());
                }
            });
            return files;
        });
    }

    /**
     * Whether an earlier metadata file names a manifest list that has been deleted. Only snapshots that have left the
     * table can have lost theirs, and it tries the oldest and the newest few of them. It does so for the catalog's
     * lists and for the writers' apart, since they are deleted at different times.
     */
    public static boolean amongExpired(byte[] metadataFile, LongPredicate isRetained, Warehouse warehouse) {
        Ends catalogs = new Ends();
        Ends writers = new Ends();
        try (JsonParser snapshots = new FilteringParserDelegate(
                JsonUtil.mapper().createParser(MetadataFiles.open(metadataFile)),
                new JsonPointerBasedFilter("/snapshots"),
                TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
                false)) {
            snapshots.nextToken();
            while (snapshots.nextToken() == JsonToken.START_OBJECT) {
                JsonNode snapshot = JsonUtil.mapper().readTree(snapshots);
                if (!isRetained.test(snapshot.path("snapshot-id").asLong())) {
                    String list = snapshot.path("manifest-list").asText();
                    (Manifests.isCatalogs(list) ? catalogs : writers).add(list);
                }
            }
        } catch (IOException _) {
            return true;
        }
        return firstOf(Stream.concat(catalogs.stream(), writers.stream()).toList(), warehouse) != null;
    }

    /** A registered table may have manifests outside the warehouse, where the catalog does not look. */
    private static Stream<Manifest> readableManifestsOf(SnapshotInfo snapshot, Warehouse warehouse) {
        String location = snapshot.manifestList();
        return snapshot.keyId() != null
                ? Stream.empty()
                : noneIfArchived(() -> ManifestListReader.read(location, warehouse.read(location))).stream()
                        .filter(manifest -> warehouse.contains(manifest.path()));
    }

    /** No retry reaches a file in an archive. */
    static <T> List<T> noneIfArchived(Supplier<List<T>> read) {
        try {
            return read.get();
        } catch (StorageException e) {
            if (!e.isArchived()) {
                throw e;
            }
            return List.of();
        }
    }

    static @Nullable String firstOf(List<String> files, Warehouse warehouse) {
        int index =
                warehouse.parallel().map(files, file -> isGone(file, warehouse)).indexOf(true);
        return index < 0 ? null : files.get(index);
    }

    private static boolean isGone(String file, Warehouse warehouse) {
        return warehouse.contains(file) && !warehouse.exists(file);
    }
}
