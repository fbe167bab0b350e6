package io.waybill.tables.cleanup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.EvictingQueue;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.manifest.Manifests;
import io.waybill.tables.state.MetadataFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/** Keeps a replay from showing an earlier version of a table whose manifest lists have been deleted since. */
public final class ExpiredLists {
    private static final int LISTS_TO_TRY = 16;

    private ExpiredLists() {}

    /** A snapshot and its list. Overload breeds replays, so the rest of it is skipped and not built into a tree. */
    private record Named(long id, String list) {
        static Named read(JsonParser json) throws IOException {
            long id = 0;
            String list = "";
            while (json.nextValue() != JsonToken.END_OBJECT) {
                switch (json.currentName()) {
                    case "snapshot-id" -> id = json.getValueAsLong();
                    case "manifest-list" -> list = json.getText();
                    default -> {}
                }
                json.skipChildren();
            }
            return new Named(id, list);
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
     * lists and for the writers' apart, since they are deleted at different times.
     */
    public static boolean areNamedBy(byte[] metadataFile, LongPredicate isRetained, Warehouse warehouse) {
        Ends catalogs = new Ends();
        Ends writers = new Ends();
        try (JsonParser json = JsonUtil.mapper().createParser(MetadataFiles.open(metadataFile))) {
            json.nextToken();
            while (json.nextValue() != null && !"snapshots".equals(json.currentName())) {
                json.skipChildren();
            }
            while (json.nextToken() == JsonToken.START_OBJECT) {
                Named snapshot = Named.read(json);
                if (!isRetained.test(snapshot.id)) {
                    (Manifests.isCatalogs(snapshot.list) ? catalogs : writers).add(snapshot.list);
                }
            }
        } catch (IOException _) {
            return true;
        }
        List<String> lists = Stream.concat(catalogs.stream(), writers.stream()).toList();
        return warehouse
                .parallel()
                .map(lists, list -> MissingFiles.isGone(list, warehouse))
                .contains(true);
    }
}
