package io.waybill.tables.cleanup;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonNode;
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
        List<String> lists = Stream.concat(catalogs.stream(), writers.stream()).toList();
        return warehouse
                .parallel()
                .map(lists, list -> MissingFiles.isGone(list, warehouse))
                .contains(true);
    }
}
