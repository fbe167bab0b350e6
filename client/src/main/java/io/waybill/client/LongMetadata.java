package io.waybill.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.protocol.Placeholders;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.AbstractMap;
import java.util.AbstractSequentialList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.common.DynFields;
import org.jspecify.annotations.Nullable;

/** What stands in for the metadata, and the metadata file, of a table whose history is too long to fetch unasked. */
final class LongMetadata {
    private static final ObjectMapper JSON = new ObjectMapper();

    private static final String INDEX = "snapshotsById";

    private LongMetadata() {}

    /**
     * Lets metadata find any snapshot by its id, and so walk through ancestors, without having them all. Iceberg would load all
     * at the first that it lacks, and a subclass would need its class loader, so this replaces its index.
     */
    static TableMetadata findingBy(TableMetadata metadata, LongFunction<@Nullable Snapshot> finder) {
        set(metadata, INDEX, new Index(indexOf(metadata), finder, Stream::empty));
        return metadata;
    }

    /**
     * The same for metadata that lists few snapshots, and that Iceberg's builder is going to change.
     *
     * @param inUse those that it also lists, since the change may set a ref to them
     */
    static TableMetadata forChange(
            TableMetadata metadata, LongFunction<@Nullable Snapshot> finder, Supplier<Stream<Snapshot>> inUse) {
        // The first call of this would replace the index.
        var unused = metadata.snapshots();
        if (!(indexOf(metadata) instanceof Index)) {
            Index index = new Index(indexOf(metadata), finder, inUse);
            set(metadata, INDEX, index);
            set(metadata, "snapshots", new Listed(index));
        }
        return metadata;
    }

    /**
     * Gives metadata lists that are fetched on first use. Iceberg's builder can do that only for snapshots, and engines
     * ask for a table's metadata in every query, so the other lists are put into its fields.
     *
     * @param rest has the metadata log and the statistics
     */
    static TableMetadata withLists(TableMetadata bare, List<HistoryEntry> log, Supplier<TableMetadata> rest) {
        set(bare, "snapshotLog", log);
        set(bare, "previousFiles", lazily(rest, TableMetadata::previousFiles));
        set(bare, "statisticsFiles", lazily(rest, TableMetadata::statisticsFiles));
        set(bare, "partitionStatisticsFiles", lazily(rest, TableMetadata::partitionStatisticsFiles));
        return bare;
    }

    /** Fetches its snapshots and statistics now. Spark's expiry looks at the earlier version only when they have gone. */
    static TableMetadata fetched(TableMetadata metadata) {
        var unused = metadata.snapshots().size()
                + metadata.statisticsFiles().size()
                + metadata.partitionStatisticsFiles().size();
        return metadata;
    }

    /**
     * The content of the file by which an engine ships the table to its workers, who need no history. A clean-up that
     * went by it would delete the files of all other snapshots, and an incremental scan would miss their rows. So it has
     * {@link Placeholders}, whose manifest list does not exist. Whoever needs its history fails with that name.
     *
     * @param bare with only the snapshots that refs point to
     */
    static TableMetadata forWorkers(TableMetadata bare) {
        ObjectNode json = tree(TableMetadataParser.toJson(bare));
        json.withObjectProperty("properties").put(TableProperties.GC_ENABLED, "false");
        Set<Long> named = bare.snapshots().stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
        // A parent gets its child's time, since its own would cost a request.
        Map<Long, Placeholders.Hidden> parents = new LinkedHashMap<>();
        for (Snapshot child : bare.snapshots()) {
            Long id = child.parentId();
            if (id != null && !named.contains(id)) {
                parents.put(id, new Placeholders.Hidden(id, 0, child.timestampMillis()));
            }
        }
        json.withArrayProperty(History.SNAPSHOTS)
                .addAll(Placeholders.of(parents.values(), bare, MetadataFiles.pathIn(bare, Placeholders.LIST_IN_COPY)));
        return TableMetadataParser.fromJson(json.toString());
    }

    private static ObjectNode tree(String json) {
        try {
            return (ObjectNode) JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <T> List<T> lazily(Supplier<TableMetadata> rest, Function<TableMetadata, List<T>> list) {
        return new LazyList<>(() -> list.apply(rest.get()).stream());
    }

    private static void set(TableMetadata metadata, String name, Object value) {
        field(name).set(metadata, value);
    }

    private static Map<Long, Snapshot> indexOf(TableMetadata metadata) {
        return LongMetadata.<Map<Long, Snapshot>>field(INDEX).get(metadata);
    }

    private static <T> DynFields.UnboundField<T> field(String name) {
        return DynFields.builder().hiddenImpl(TableMetadata.class, name).build();
    }

    /** An index's entries, as they are whenever it is read. */
    private static final class Listed extends AbstractSequentialList<Snapshot> implements Serializable {
        private static final long serialVersionUID = 1;

        private final transient Index index;

        Listed(Index index) {
            this.index = index;
        }

        @Override
        public ListIterator<Snapshot> listIterator(int position) {
            return index.entrySet().stream().map(Map.Entry::getValue).toList().listIterator(position);
        }

        @Override
        public int size() {
            return index.size();
        }

        private Object writeReplace() {
            return new ArrayList<>(this);
        }
    }

    /** Its entries are only those that Iceberg's builder needs, since that copies them all. */
    private static final class Index extends AbstractMap<Long, Snapshot> implements Serializable {
        private static final long serialVersionUID = 1;

        private final transient Map<Long, Snapshot> own;
        private final transient LongFunction<@Nullable Snapshot> finder;
        private final transient Supplier<Stream<Snapshot>> inUse;

        Index(Map<Long, Snapshot> own, LongFunction<@Nullable Snapshot> finder, Supplier<Stream<Snapshot>> inUse) {
            this.own = own;
            this.finder = finder;
            this.inUse = inUse;
        }

        /** Iceberg asks this only to learn whether loading all snapshots could tell it more. */
        @Override
        public boolean containsKey(Object id) {
            return true;
        }

        @Override
        public @Nullable Snapshot get(Object id) {
            return own.containsKey(id) ? own.get(id) : finder.apply((Long) id);
        }

        @Override
        public Set<Map.Entry<Long, Snapshot>> entrySet() {
            Map<Long, Snapshot> all = new LinkedHashMap<>(own);
            inUse.get().forEach(snapshot -> all.putIfAbsent(snapshot.snapshotId(), snapshot));
            return all.entrySet();
        }

        private Object writeReplace() {
            return own;
        }
    }
}
