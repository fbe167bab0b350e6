package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.waybill.protocol.Placeholders;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.memory.Content;
import io.waybill.tables.memory.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Renders a table as Iceberg's JSON by joining pieces, so that history is neither rendered nor copied again. */
public final class MetadataJson {
    private static final long BYTES_PER_REF = 55;
    private static final long SMALL_FILE_BYTES = 32 << 10;
    private static final long COPIES_OF_TEXT = 5;
    private static final Segment CLOSE = Segment.plain("}");
    private static final Segment END = Segment.plain("]}");
    private static final Segment LOGGED_MARKER =
            Segment.plain("{\"timestamp-ms\":0,\"snapshot-id\":" + Placeholders.MARKER + "}");

    /** Each also ends the list before it. */
    private static final List<Segment> LIST_STARTS = Stream.of(ListKind.values())
            .map(kind -> Segment.plain((kind.ordinal() == 0 ? "" : "]") + ",\"" + kind.field() + "\":["))
            .toList();

    private MetadataJson() {}

    public static List<Segment> whole(TableState table) {
        table.readHistory();
        return render(table, table::list);
    }

    /**
     * As stock clients and metadata files have it: whole, or its window.
     *
     * @param stopsCleanUps whether it has a {@link PlaceholderSnapshot} even if nothing is hidden
     */
    public static List<Segment> standard(TableState table, boolean stopsCleanUps) {
        if (table.head().window() != null) {
            return renderStandard(table, table.shown(), table.hiddenParents(), stopsCleanUps);
        }
        table.readHistory();
        return renderStandard(table, table::list, List.of(), stopsCleanUps);
    }

    /** The same with only the snapshots that refs point to. */
    public static List<Segment> refsOnly(TableState table, boolean stopsCleanUps) {
        Function<ListKind, HistoryList> shown = table.shown();
        return renderStandard(
                table, kind -> kind == ListKind.SNAPSHOTS ? named(table) : shown.apply(kind), List.of(), stopsCleanUps);
    }

    /** With a {@linkplain Definition#briefFields brief} definition, and no lists but the snapshots from an ordinal on. */
    public static List<Segment> withoutHistory(TableState table, long firstSnapshot) {
        return render(
                table,
                table.definition().briefFields(),
                kind -> kind == ListKind.SNAPSHOTS
                        ? table.list(kind).from(firstSnapshot, table.head().version())
                        : HistoryList.EMPTY);
    }

    /** With no lists, and perhaps with the brief definition. */
    public static List<Segment> head(TableState table, boolean withDefinition) {
        return render(table, withDefinition ? table.definition().briefFields() : List.of(), _ -> HistoryList.EMPTY);
    }

    /** With what is left of the lists that an earlier version had. */
    public static List<Segment> until(TableState table, long version) {
        table.readHistory();
        long end = Entry.firstOrdinalOf(version + 1);
        return render(table, kind -> table.list(kind).before(end));
    }

    /** The snapshots that refs point to, as a JSON array. */
    public static String namedSnapshots(TableState table) {
        Entry last = table.list(ListKind.SNAPSHOTS).lastAtHand();
        SnapshotRef main = table.refs().get(SnapshotRef.MAIN_BRANCH);
        if (last != null && main != null && table.refs().size() == 1 && main.snapshotId() == last.snapshotId()) {
            return "[" + new String(last.json(), UTF_8) + "]";
        }
        return named(table).stream()
                .peek(entry -> Reservation.take(COPIES_OF_TEXT * entry.json().length))
                .map(entry -> new String(entry.json(), UTF_8))
                .collect(Collectors.joining(",", "[", "]"));
    }

    /** With only the last entries of each list, less those that came after a version. */
    public static List<Segment> newest(TableState table, int count, long version) {
        long end = Entry.firstOrdinalOf(version + 1);
        return render(
                table,
                kind -> table.list(kind).newest(count, table.head().version()).before(end));
    }

    /** What was added after a version that this one {@linkplain Head#extendsVersion extends}. */
    public static List<Segment> since(TableState table, long version, boolean withDefinition) {
        long first = Entry.firstOrdinalOf(version + 1);
        return render(
                table,
                withDefinition ? table.definition().fields() : List.of(),
                kind -> table.list(kind).from(first, table.head().version()));
    }

    /** The content of the version's metadata file. */
    public static Content file(TableState table) {
        List<Segment> text = standard(table, false);
        return table.definition().compressesFiles() ? Segment.gzip(text) : Segment.join(text);
    }

    /** Whether that file needs no read, and takes about as long to make and to sign as a thread takes to wake. */
    static boolean hasSmallFile(TableState table) {
        return table.head().window() == null
                && Iterables.all(table.lists().values(), HistoryList::isInMemory)
                && FileLimit.bytes(table.definition(), table::list)
                                + BYTES_PER_REF * table.refs().size()
                        <= SMALL_FILE_BYTES;
    }

    /** The file that {@linkplain LogGaps marks a gap}: the definition, and a placeholder as its only snapshot. */
    static List<Segment> ofGap(Definition definition, String file, long atMillis) {
        Map<String, SnapshotRef> refs = Map.of(
                SnapshotRef.MAIN_BRANCH,
                SnapshotRef.branchBuilder(Placeholders.MARKER).build());
        List<Segment> out = new ArrayList<>();
        out.add(Segment.plain(changingFields(definition, atMillis, 0, 0, refs) + ","));
        out.addAll(definition.showing(ShownProperties.WINDOW).currentFields());
        for (ListKind kind : ListKind.ALL) {
            out.add(LIST_STARTS.get(kind.ordinal()));
            if (kind == ListKind.SNAPSHOTS) {
                JsonNode marker =
                        Placeholders.of(List.of(), definition.metadata(), file).getFirst();
                out.add(Segment.plain(
                        JsonUtil.generate(json -> JsonUtil.mapper().writeTree(json, marker), false)));
            } else if (kind == ListKind.SNAPSHOT_LOG) {
                out.add(LOGGED_MARKER);
            }
        }
        out.add(END);
        return out;
    }

    /** An object with some fields of its own, ending in a comma if there are any, and then the metadata. */
    public static Content gzipInside(String fields, List<Segment> metadata) {
        List<Segment> all = new ArrayList<>(metadata.size() + 2);
        all.add(Segment.plain("{" + fields + "\"metadata\":"));
        all.addAll(metadata);
        all.add(CLOSE);
        return Segment.gzip(all);
    }

    public static String quote(String text) {
        if (!needsEscapes(text)) {
            return '"' + text + '"';
        }
        StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
        JsonStringEncoder.getInstance().quoteAsString(text, quoted);
        return quoted.append('"').toString();
    }

    private static boolean needsEscapes(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c == '"' || c == '\\') {
                return true;
            }
        }
        return false;
    }

    private static List<Segment> renderStandard(
            TableState table,
            Function<ListKind, HistoryList> lists,
            List<Placeholders.Hidden> parents,
            boolean stopsCleanUps) {
        boolean hasWindow = table.head().window() != null;
        return render(
                table,
                (hasWindow ? table.definition().showing(ShownProperties.WINDOW) : table.definition()).fields(),
                lists,
                stopsCleanUps || (hasWindow && PlaceholderSnapshot.isShownIn(table))
                        ? PlaceholderSnapshot.json(table, parents)
                        : null);
    }

    private static HistoryList named(TableState table) {
        return table.list(ListKind.SNAPSHOTS).named(table.namedIds());
    }

    private static List<Segment> render(TableState table, Function<ListKind, HistoryList> lists) {
        return render(table, table.definition().fields(), lists);
    }

    private static List<Segment> render(
            TableState table, List<Segment> definition, Function<ListKind, HistoryList> lists) {
        return render(table, definition, lists, null);
    }

    /** The small fields come first, so that a reader who wants only those can stop early. */
    private static List<Segment> render(
            TableState table,
            List<Segment> definition,
            Function<ListKind, HistoryList> lists,
            @Nullable String placeholders) {
        Map<String, SnapshotRef> refs = placeholders != null ? PlaceholderSnapshot.withTag(table.refs()) : table.refs();
        List<Segment> out = new ArrayList<>(32);
        long forRefs = 0;
        for (String name : refs.keySet()) {
            forRefs += COPIES_OF_TEXT * (name.length() + BYTES_PER_REF);
        }
        Reservation.take(forRefs);
        Head head = table.head();
        out.add(Segment.plain(changingFields(
                        table.definition(), head.updatedAtMillis(), head.lastSequenceNumber(), head.nextRowId(), refs)
                .append(definition.isEmpty() ? "" : ",")
                .toString()));
        Reservation.giveBack(forRefs - forRefs / COPIES_OF_TEXT);
        out.addAll(definition);
        for (ListKind kind : ListKind.values()) {
            out.add(LIST_STARTS.get(kind.ordinal()));
            HistoryList list = lists.apply(kind);
            if (placeholders != null && kind == ListKind.SNAPSHOTS) {
                out.add(Segment.plain(placeholders + (list.size() == 0 ? "" : ",")));
            }
            list.renderTo(out);
        }
        out.add(END);
        return out;
    }

    private static StringBuilder changingFields(
            Definition table,
            long updatedAtMillis,
            long lastSequenceNumber,
            long nextRowId,
            Map<String, SnapshotRef> refs) {
        int formatVersion = table.formatVersion();
        StringBuilder out =
                new StringBuilder(256).append("{\"last-updated-ms\":").append(updatedAtMillis);
        if (formatVersion >= 2) {
            out.append(",\"last-sequence-number\":").append(lastSequenceNumber);
        }
        if (formatVersion >= 3) {
            out.append(",\"next-row-id\":").append(nextRowId);
        }
        SnapshotRef main = refs.get(SnapshotRef.MAIN_BRANCH);
        String none = formatVersion >= 3 ? "null" : "-1";
        out.append(",\"current-snapshot-id\":").append(main == null ? none : String.valueOf(main.snapshotId()));
        out.append(",\"refs\":{");
        refs.forEach((name, ref) -> out.append(quote(name) + ":" + RefJson.of(ref) + ","));
        out.setLength(out.length() - (refs.isEmpty() ? 0 : 1));
        return out.append('}');
    }
}
