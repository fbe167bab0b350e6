package io.waybill.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.waybill.client.History.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.SerializableSupplier;
import org.jspecify.annotations.Nullable;

/** One version of a table, pieced together from the catalog's changes. Each reader pays only for as much as it needs. */
final class Version {
    static final Version NONE =
            new Version(null, null, JsonNodeFactory.instance.objectNode(), Schemas.NONE, History.EMPTY, 0);

    /** A shorter history costs less to send along than a second request would. */
    static final int LONG_HISTORY = 500;

    private static final String UPDATED = "last-updated-ms";
    private static final List<String> REFS = List.of("refs", "current-snapshot-id");
    private static final List<String> COUNTERS = List.of("last-sequence-number", UPDATED, "next-row-id");

    /** A definition is parsed once for all the versions and table objects that have it. */
    private static final LoadingCache<String, TableMetadata> DEFINITIONS =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build(TableMetadataParser::fromJson);

    private final @Nullable String token;
    private final @Nullable String file;
    private final ObjectNode head;
    private final Schemas schemas;
    private final History history;
    private final int snapshotCount;
    private boolean hasWindow;
    private @Nullable String windowFile;
    private @Nullable HistoryPages pages;
    private Supplier<TableMetadata> definition = new Lazy<>(this::parseDefinition);
    private Supplier<Map<String, SnapshotRef>> refs = new Lazy<>(this::parseRefs);
    private Supplier<TableMetadata> metadata = new Lazy<>(this::parseAll);
    private final Supplier<TableMetadata> sideLists = new Lazy<>(this::parseSideLists);
    private final Supplier<TableMetadata> recentMetadata = new Lazy<>(this::parseRecent);
    private Supplier<Map<Integer, Schema>> allSchemas = new Lazy<>(this::parseSchemas);

    private Version(
            @Nullable String token,
            @Nullable String file,
            ObjectNode head,
            Schemas schemas,
            History history,
            int snapshotCount) {
        this.schemas = schemas;
        this.token = token;
        this.file = file;
        this.head = head;
        this.history = history;
        this.snapshotCount = snapshotCount;
    }

    /** Whether metadata that came by the standard protocol is that of a table with a window. */
    static boolean isWindow(TableMetadata metadata) {
        return metadata.properties().containsKey("waybill.history.partial");
    }

    /** Whether it has a window, or properties that the table lacks and that this client may not be meant to see. */
    static boolean isForStockClients(TableMetadata metadata) {
        return isWindow(metadata) || metadata.properties().containsKey("waybill.shown");
    }

    /** A version that came by the standard protocol. It has no token, so the next load is a full one. */
    static Version of(TableMetadata metadata) {
        Version version = new Version(null, metadata.metadataFileLocation(), NONE.head, Schemas.NONE, History.EMPTY, 0);
        version.definition = version.metadata = () -> metadata;
        version.refs = metadata::refs;
        version.allSchemas = metadata::schemasById;
        return version;
    }

    /**
     * Iceberg tells by identity that nothing changed.
     *
     * @param rest fetches the history, if the changes defer it
     */
    Version with(Changes changes, LateHistory rest) {
        String newFile = changes.file();
        boolean bringsMore =
                (newFile != null && !newFile.equals(file)) || (!history.isAtHand() && !changes.isDeferred());
        return changes.token().equals(token) && !bringsMore && changes.hasWindow() == hasWindow
                ? this
                : replacedBy(changes, rest);
    }

    Version replacedBy(Changes changes, LateHistory rest) {
        boolean redefined = changes.head.has("format-version");
        Version next = new Version(
                changes.token(),
                changes.file(),
                redefined
                        ? changes.head
                        : copyOfHead().remove(REFS).remove(COUNTERS).setAll(changes.head),
                redefined ? Schemas.of(changes, rest) : schemas,
                history.with(changes, rest),
                changes.size(History.SNAPSHOTS));
        next.hasWindow = changes.hasWindow();
        next.windowFile = changes.windowFile();
        next.pages = rest.pages();
        if (!redefined) {
            next.definition = definition;
        }
        return next;
    }

    /** The current schema, specs, properties and the like, with no snapshots. */
    TableMetadata definition() {
        return definition.get();
    }

    /** Whole, though the other snapshots are parsed on demand, as Iceberg does it for {@code snapshots=refs}. */
    TableMetadata metadata() {
        return metadata.get();
    }

    /** Without logs or earlier schemas, and with only the snapshots that refs name or that a deferred answer brought. */
    TableMetadata recentMetadata() {
        return recentMetadata.get();
    }

    /** Has the statistics files, or those that are retained if some of the history is lost. */
    TableMetadata withStatistics() {
        try {
            return isPaged() ? sideLists.get() : metadata();
        } catch (LateHistory.LostException lost) {
            return parse(schemas.onlyCurrent(), lost.retainedStatistics(), history.recent(namedIds()));
        }
    }

    /** Whether the whole {@link #metadata} is costly. */
    boolean isLarge() {
        return snapshotCount > LONG_HISTORY || schemas.areMany();
    }

    boolean hasWindow() {
        return hasWindow;
    }

    /** Whether its history is long and has a window, so that it is fetched only as far as it is read. */
    boolean isPaged() {
        return pages != null;
    }

    Map<Integer, Schema> allSchemas() {
        return allSchemas.get();
    }

    Map<String, SnapshotRef> refs() {
        return refs.get();
    }

    /** One that a ref points to needs no history. */
    @Nullable
    Snapshot snapshot(long id) {
        boolean named = token != null && refs().values().stream().anyMatch(ref -> ref.snapshotId() == id);
        if (named) {
            return history.snapshots(Set.of(id)).get(0).snapshot();
        }
        return pages == null ? metadata().snapshot(id) : snapshotIn(pages.snapshot(id));
    }

    /** Whether a snapshot that it lacks may be one that has expired since it was loaded. */
    boolean mayLackExpired() {
        return pages != null && pages.lacksSome();
    }

    Iterable<Snapshot> snapshots() {
        return isPaged() ? pagedSnapshots() : metadata().snapshots();
    }

    /** The snapshot that main was at. */
    @Nullable
    Snapshot mainAt(long timeMillis, Supplier<List<HistoryEntry>> log) {
        return pages != null
                ? snapshotIn(pages.mainAt(timeMillis))
                : log.get().stream()
                        .filter(entry -> entry.timestampMillis() <= timeMillis)
                        .reduce((earlier, later) -> later)
                        .map(entry -> snapshot(entry.snapshotId()))
                        .orElse(null);
    }

    /** What a copy of its metadata file holds. */
    TableMetadata copy() {
        return isPaged() ? LongMetadata.forWorkers(parseHeads()) : metadata();
    }

    /** Its metadata with the location of a copy. */
    TableMetadata metadataAt(String copy) {
        return hasWindow
                ? parseAll(copy)
                : TableMetadata.buildFrom(metadata()).withMetadataLocation(copy).build();
    }

    @Nullable
    String token() {
        return token;
    }

    @Nullable
    String uuid() {
        return token == null ? metadata().uuid() : head.path("table-uuid").textValue();
    }

    /** Whether a load can build on it. */
    boolean hasHistory() {
        return token != null && history.isAtHand() && !(hasWindow && snapshotCount > LONG_HISTORY);
    }

    boolean hasFile() {
        return file != null;
    }

    /** Whether the two are known to differ in nothing but their metadata files. It fetches nothing. */
    boolean hasSameContent(Version other) {
        return hasHistory()
                && other.hasHistory()
                && copyOfHead().without(UPDATED).equals(other.copyOfHead().without(UPDATED))
                && schemas.count() == other.schemas.count()
                && history.hasSameEntries(other.history);
    }

    boolean hasSameDefinition(Version other) {
        return definitionJson().equals(other.definitionJson());
    }

    /** Whether the other has the same definition and refs, except for where those point. */
    boolean differsOnlyInWrites(Version other) {
        return hasSameDefinition(other) && unplacedRefs().equals(other.unplacedRefs());
    }

    private Map<String, SnapshotRef> unplacedRefs() {
        Map<String, SnapshotRef> unplaced = new HashMap<>(refs());
        unplaced.replaceAll((name, ref) -> SnapshotRef.builderFrom(ref, 0).build());
        return unplaced;
    }

    /** Whether it is likely to be the better start for a load. */
    boolean isAfter(Version other) {
        return head.path(UPDATED).asLong() > other.head.path(UPDATED).asLong();
    }

    /** A rough size on the heap, parsed form included. */
    int bytes() {
        long columns = head.path("last-column-id").asLong() * schemas.count();
        return (int) Math.min(
                8_000 + 1_000 * columns + 2_000L * (isPaged() ? LONG_HISTORY : snapshotCount), Integer.MAX_VALUE);
    }

    private TableMetadata parseDefinition() {
        return DEFINITIONS.get(definitionJson());
    }

    private String definitionJson() {
        ObjectNode json = headWith(schemas.onlyCurrent()).remove(REFS).remove(COUNTERS);
        COUNTERS.forEach(counter -> json.put(counter, 0));
        return json.toString();
    }

    private Map<Integer, Schema> parseSchemas() {
        return TableMetadataParser.fromJson(headWith(schemas.all()).remove(REFS).toString())
                .schemasById();
    }

    private Map<String, SnapshotRef> parseRefs() {
        Map<String, SnapshotRef> parsed = new HashMap<>();
        head.path("refs")
                .properties()
                .forEach(ref -> parsed.put(
                        ref.getKey(), SnapshotRefParser.fromJson(ref.getValue().toString())));
        return Collections.unmodifiableMap(parsed);
    }

    private TableMetadata parseAll() {
        return parseAll(file);
    }

    private TableMetadata parseAll(@Nullable String location) {
        if (!isPaged()) {
            return parse(location, schemas.all(), withWindowFile(history.lists()), parsed(history.snapshots()));
        }
        List<Snapshot> all = pagedSnapshots();
        TableMetadata bare = parse(location, schemas.all(), Map.of(), () -> all);
        List<HistoryEntry> log =
                new LazyList<>(() -> paged(History.SNAPSHOT_LOG).map(LateHistory.Logged::of));
        return LongMetadata.findingBy(LongMetadata.withLists(bare, log, sideLists), this::snapshot);
    }

    /** Pages lack what has expired since, which may be snapshots that this version's refs name. */
    private List<Snapshot> pagedSnapshots() {
        return new LazyList<>(() -> {
            Set<Long> unseen = new HashSet<>(namedIds());
            Iterator<Entry> listed = paged(History.SNAPSHOTS).iterator();
            Supplier<@Nullable Entry> next = () -> {
                Entry entry = listed.hasNext()
                        ? listed.next()
                        : history.snapshots(unseen).stream().findFirst().orElse(null);
                Optional.ofNullable(entry).ifPresent(it -> unseen.remove(it.snapshotId));
                return entry;
            };
            return Stream.iterate(next.get(), Objects::nonNull, last -> next.get())
                    .map(Entry::snapshot);
        });
    }

    private Stream<Entry> paged(String list) {
        return Objects.requireNonNull(pages).stream(list);
    }

    /** A window's file is not the metadata's location. It goes into the log, or an orphan-file removal would delete it. */
    private Map<String, List<Entry>> withWindowFile(Map<String, List<Entry>> lists) {
        if (windowFile == null) {
            return lists;
        }
        List<Entry> log = new ArrayList<>(lists.getOrDefault(History.METADATA_LOG, List.of()));
        ObjectNode own = head.objectNode().put("metadata-file", windowFile).set("timestamp-ms", head.get(UPDATED));
        log.add(new Entry(0, own.toString()));
        Map<String, List<Entry>> all = new HashMap<>(lists);
        all.put(History.METADATA_LOG, log);
        return all;
    }

    /** A new object with every schema, and only the snapshots that refs name. */
    TableMetadata parseHeads() {
        return parse(schemas.all(), Map.of(), history.snapshots(namedIds()));
    }

    /** The same with a paged history's statistics and log of metadata files. */
    TableMetadata parseSideLists() {
        Map<String, List<Entry>> lists = Stream.concat(History.STATISTICS.stream(), Stream.of(History.METADATA_LOG))
                .collect(Collectors.toMap(list -> list, list -> paged(list).toList()));
        return parse(schemas.all(), withWindowFile(lists), history.snapshots(namedIds()));
    }

    /** A new object like {@link #recentMetadata}. */
    TableMetadata parseRecent() {
        return parse(schemas.onlyCurrent(), Map.of(), history.recent(namedIds()));
    }

    private TableMetadata parse(String schemaArray, Map<String, List<Entry>> lists, List<Entry> snapshots) {
        return parse(file, schemaArray, lists, parsed(snapshots));
    }

    private static SerializableSupplier<List<Snapshot>> parsed(List<Entry> snapshots) {
        return () -> snapshots.stream().map(Entry::snapshot).toList();
    }

    private static @Nullable Snapshot snapshotIn(@Nullable Entry entry) {
        return entry == null ? null : entry.snapshot();
    }

    private TableMetadata parse(
            @Nullable String location,
            String schemaArray,
            Map<String, List<Entry>> lists,
            SerializableSupplier<List<Snapshot>> snapshots) {
        Map<String, List<Entry>> shown = new HashMap<>(lists);
        shown.put(History.SNAPSHOTS, history.snapshots(namedIds()));
        ObjectNode json = headWith(schemaArray);
        shown.forEach((name, entries) -> {
            ArrayNode array = json.putArray(name);
            entries.forEach(entry -> array.addRawValue(new RawValue(entry.json)));
        });
        return TableMetadata.buildFrom(TableMetadataParser.fromJson(json.toString()))
                .withMetadataLocation(location)
                .setSnapshotsSupplier(snapshots)
                .build();
    }

    private Set<Long> namedIds() {
        return refs().values().stream().map(SnapshotRef::snapshotId).collect(Collectors.toSet());
    }

    private ObjectNode headWith(String schemaArray) {
        return copyOfHead().putRawValue(Schemas.FIELD, new RawValue(schemaArray));
    }

    private ObjectNode copyOfHead() {
        return head.objectNode().setAll(head);
    }
}
