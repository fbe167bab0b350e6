package io.waybill.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.waybill.client.transport.Answer;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/**
 * What a load deferred. The catalog has only what is left of it, and only under the table's name. The version's metadata
 * file has all of it, if there is one.
 */
final class LateHistory {
    static final String LOST =
            "Part of the history of this table object's version has expired before it was fetched. Refresh the table";

    /** The version can no longer be shown whole. */
    static final class LostException extends IllegalStateException {
        private final transient Supplier<Retained> retained;

        private LostException(Supplier<Retained> retained) {
            super(LOST);
            this.retained = retained;
        }

        @Nullable
        Snapshot retainedSnapshot(long id) {
            History.Entry entry = retained.get().snapshots.get(id);
            return entry == null ? null : entry.snapshot();
        }

        /** Expiry leaves an unbroken end of the log, so a look-up by time finds the right snapshot or none. */
        List<HistoryEntry> retainedLog() {
            return retained.get().log;
        }

        Map<String, List<History.Entry>> retainedStatistics() {
            return retained.get().statistics;
        }
    }

    /** What the catalog still has of the version's history. */
    private record Retained(
            Map<Long, History.Entry> snapshots, List<HistoryEntry> log, Map<String, List<History.Entry>> statistics) {
        static Retained of(Map<String, List<History.Entry>> lists) {
            return new Retained(
                    lists.getOrDefault(History.SNAPSHOTS, List.of()).stream()
                            .collect(Collectors.toMap(entry -> entry.snapshotId, entry -> entry)),
                    lists.getOrDefault(History.SNAPSHOT_LOG, List.of()).stream()
                            .map(Logged::of)
                            .toList(),
                    History.STATISTICS.stream()
                            .collect(Collectors.toMap(name -> name, name -> lists.getOrDefault(name, List.of()))));
        }
    }

    record Logged(long timestampMillis, long snapshotId) implements HistoryEntry {
        /** Not Iceberg's own, whose Jackson is another in an engine's runtime jar. */
        private static final ObjectMapper JSON = new ObjectMapper();

        static HistoryEntry of(History.Entry entry) {
            try {
                return new Logged(
                        JSON.readTree(entry.json).required("timestamp-ms").asLong(), entry.snapshotId);
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final Map<String, Integer> sizes;
    private final @Nullable String file;
    private final FileIO io;
    private final @Nullable HistoryPages pages;
    private final Supplier<Changes> fetched;
    private final Supplier<Map<String, List<History.Entry>>> fetchedLists;
    private final Supplier<Retained> retained;

    /** @param get requests a path below the table's */
    LateHistory(Changes deferring, Function<String, Answer> get, FileIO io) {
        boolean isPaged = deferring.isDeferred()
                && deferring.hasWindow()
                && deferring.size(History.SNAPSHOTS) > Version.LONG_HISTORY;
        // Of a paged history, only the schemas come in one piece.
        String path = "changes?until=" + RESTUtil.encodeString(deferring.token()) + (isPaged ? "&newest=1" : "");
        this.pages = isPaged ? new HistoryPages(deferring, get) : null;
        this.sizes = deferring.sizes();
        this.file = deferring.file();
        this.io = io;
        fetched = new Lazy<>(() -> {
            try {
                return new Changes(get.apply(path));
            } catch (NoSuchTableException gone) {
                return fromFile(gone);
            }
        });
        fetchedLists = new Lazy<>(() -> fetched.get().lists());
        retained = new Lazy<>(() -> Retained.of(fetchedLists.get()));
    }

    /** Null unless its lists are fetched by range. */
    @Nullable
    HistoryPages pages() {
        return pages;
    }

    /** By id, with any that were added since. */
    Map<Integer, String> schemas() {
        return fetched.get().schemas;
    }

    Map<String, List<History.Entry>> lists() {
        Map<String, List<History.Entry>> lists = fetchedLists.get();
        // Each later commit pushes an entry out of the log of metadata files, and its file may go with it.
        boolean whole = sizes.keySet().stream()
                .filter(list -> !list.equals(Schemas.FIELD) && !list.equals(History.METADATA_LOG))
                .allMatch(list -> lists.getOrDefault(list, List.of()).size() >= sizes.getOrDefault(list, 0));
        return whole ? lists : fromFile(new LostException(retained)).lists();
    }

    private Changes fromFile(RuntimeException otherwise) {
        if (file == null) {
            throw otherwise;
        }
        try {
            return Changes.ofFile(TableMetadataParser.toJson(TableMetadataParser.read(io, file)), sizes.keySet());
        } catch (RuntimeException e) {
            otherwise.addSuppressed(e);
            throw otherwise;
        }
    }
}
