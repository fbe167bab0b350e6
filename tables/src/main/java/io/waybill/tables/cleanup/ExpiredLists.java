package io.waybill.tables.cleanup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Suppliers;
import com.google.common.collect.EvictingQueue;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.MetadataFiles;
import io.waybill.tables.state.TableState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/** Keeps a replay from showing an earlier version of a table whose manifest lists or statistics have been deleted since. */
public final class ExpiredLists {
    private static final int LISTS_TO_TRY = 16;

    private ExpiredLists() {}

    /** A snapshot and its list or its statistics file. Overload breeds replays, so the rest of it is skipped and not built into a tree. */
    private record Named(long id, String file) {
        static Named read(JsonParser json) throws IOException {
            long id = 0;
            String file = "";
            while (json.nextValue() != JsonToken.END_OBJECT) {
                switch (json.currentName()) {
                    case "snapshot-id" -> id = json.getValueAsLong();
                    case "manifest-list", "statistics-path" -> file = json.getText();
                    default -> {}
                }
                json.skipChildren();
            }
            return new Named(id, file);
        }
    }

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

    /**
     * Whether an earlier metadata file names a manifest list that has been deleted. Only snapshots that have left the
     * table can have lost theirs, and it tries the oldest and the newest few of them. It does so for the catalog's
     * lists and for the writers' apart, since they are deleted at different times. It treats statistics files alike.
     */
    public static boolean areNamedBy(
            byte[] metadataFile, TableState now, LongPredicate isRetained, Warehouse warehouse) {
        Supplier<Set<String>> kept = Suppliers.memoize(() -> Set.copyOf(now.looseFiles()));
        Ends catalogs = new Ends();
        Ends writers = new Ends();
        Ends statistics = new Ends();
        try (JsonParser json = JsonUtil.mapper().createParser(MetadataFiles.open(metadataFile))) {
            json.nextToken();
            while (json.nextValue() != null) {
                String field = String.valueOf(json.currentName());
                boolean hasSnapshots = field.equals("snapshots");
                boolean namesFiles = json.isExpectedStartArrayToken() && (hasSnapshots || field.endsWith("statistics"));
                while (namesFiles && json.nextToken() == JsonToken.START_OBJECT) {
                    Named entry = Named.read(json);
                    if (!hasSnapshots && !kept.get().contains(entry.file)) {
                        statistics.add(entry.file);
                    } else if (hasSnapshots && !isRetained.test(entry.id)) {
                        (Manifests.isCatalogs(entry.file) ? catalogs : writers).add(entry.file);
                    }
                }
                json.skipChildren();
            }
        } catch (IOException _) {
            return true;
        }
        List<String> lists =
                Stream.of(catalogs, writers, statistics).flatMap(Ends::stream).toList();
        return warehouse.parallel().map(lists, warehouse::lacks).contains(true);
    }
}
