package io.waybill.catalog.names;

import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.cleanup.ForeignDirectories;
import io.waybill.tables.files.Locations;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The directories that a grant on one table opens in storage. This is the one rule behind vended credentials and remote
 * signing. It keeps true that nothing which a table's writers can change leads to another table's directory, or to the
 * catalog's own files. Each directory is canonical, and none lies in another of its list.
 *
 * @param own where the table's definition sends new files
 * @param former where else it has had files, which may only be read
 * @param managed whether only the catalog may delete there
 */
public record TableDirectories(List<String> own, List<String> former, boolean managed) {
    private static final int MAX_NEIGHBOURS = 100;
    private static final int MAX_FORMER = 1000;

    /** Stores and clients disagree on which key a path with one of these means. */
    private static final Pattern AMBIGUOUS = Pattern.compile("[\\p{Cc}\\\\]|(?<!^s3:)//");

    /**
     * Where tables' directories may be opened at all.
     *
     * @param reserved directories that no engine may reach, besides each warehouse's {@code _waybill}
     */
    public record Bounds(List<String> warehouses, List<String> reserved) {
        boolean allow(String directory) {
            return directory.startsWith("s3://")
                    && !AMBIGUOUS.matcher(directory).find()
                    && warehouses.stream().anyMatch(root -> Locations.isUnder(Homes.canonical(root), directory))
                    && Stream.concat(
                                    warehouses.stream().map(root -> Homes.canonical(root) + "/_waybill"),
                                    reserved.stream().map(Homes::canonical))
                            .noneMatch(kept -> overlap(kept, directory));
        }
    }

    /** @throws Refusal if the table's directories cannot be opened without opening more */
    public static TableDirectories of(Rows rows, long tableId, boolean managed, Bounds bounds) {
        Definition.Placement table = Definition.placement(rows, tableId);
        if (table == null) {
            throw new Refusal(Problem.NO_SUCH_TABLE, "The table no longer exists");
        }
        List<String> own = outermost(table.territory().directories());
        own.forEach(directory -> requireOwn(rows, tableId, table.uuid(), directory, bounds));
        List<String> former = outermost(Footprint.directories(rows, tableId)).stream()
                .filter(directory -> own.stream().noneMatch(parent -> covers(parent, directory)))
                .toList();
        if (former.size() > MAX_FORMER) {
            throw withheld("it has files in over %d directories outside its own".formatted(MAX_FORMER));
        }
        return new TableDirectories(
                own,
                former.stream()
                        .filter(directory -> bounds.allow(directory) && !Footprint.isShared(rows, directory, tableId))
                        .toList(),
                managed);
    }

    /** A mirror's, none of which may be written. */
    public static TableDirectories of(Rows rows, Mirror mirror, Bounds bounds) {
        List<String> all = outermost(mirror.directories());
        all.forEach(directory -> requireOwn(rows, mirror.id(), mirror.uuid(), directory, bounds));
        return new TableDirectories(List.of(), all, true);
    }

    /** The directory that is kept for a staged table of this name, or null if that location is not. */
    public static @Nullable TableDirectories ofStaged(Rows rows, TableIdentifier name, String location, Bounds bounds) {
        if (!Homes.isStagedFor(name, location).holds(rows)) {
            return null;
        }
        String directory = Homes.canonical(location);
        requireOwn(rows, -1, "", directory, bounds);
        // No collector comes for the files of a table that is never created.
        return new TableDirectories(List.of(directory), List.of(), false);
    }

    /** Whether every store takes a location for one below one of these directories. */
    public static boolean hold(List<String> directories, String location) {
        return !AMBIGUOUS.matcher(location).find()
                && directories.stream().anyMatch(directory -> Locations.isUnder(directory, location));
    }

    public List<String> readable() {
        return Stream.concat(own.stream(), former.stream()).toList();
    }

    /** The refusal for a table to which the catalog can give no access of the right size. */
    public static Refusal withheld(String reason) {
        return new Refusal(
                Problem.UNPROCESSABLE, "The catalog gives no access to this table's storage, because " + reason);
    }

    /**
     * Of two nested tables the outer one goes without. Its writers may move it anywhere inside its directory, into the
     * inner table too, so the search begins at the widest directory that it has had. A registered copy is the same table.
     */
    private static void requireOwn(Rows rows, long tableId, String uuid, String directory, Bounds bounds) {
        if (!bounds.allow(directory)) {
            throw withheld(
                    directory + " is not a plain directory in an S3 warehouse, apart from the catalog's own files");
        }
        Set<Long> inside = Footprint.tablesWithinReach(rows, tableId, directory, MAX_NEIGHBOURS);
        if (inside.size() > MAX_NEIGHBOURS
                || ForeignDirectories.inside(rows, directory, _ -> {}).stream()
                        .anyMatch(mirror -> mirror.use() != ForeignDirectories.Use.FORK && mirror.id() != tableId)
                || inside.stream()
                        .filter(id -> id != tableId && !Dropped.isDropped(rows, id))
                        .flatMap(id -> directoriesUnlessCopy(rows, id, uuid))
                        .anyMatch(theirs -> overlap(Homes.canonical(theirs), directory))) {
            throw withheld("another table shares " + directory);
        }
    }

    /** Where a neighbour has files, which includes those that it left behind when it moved. */
    private static Stream<String> directoriesUnlessCopy(Rows rows, long neighbour, String uuid) {
        Definition.Placement placement = Definition.placement(rows, neighbour);
        return placement == null || placement.uuid().equals(uuid)
                ? Stream.empty()
                : Stream.concat(
                        placement.territory().directories().stream(), Footprint.directories(rows, neighbour).stream());
    }

    private static List<String> outermost(List<String> directories) {
        List<String> kept = new ArrayList<>();
        // With its closing slash, a directory sorts just before all that it holds.
        directories.stream()
                .map(directory -> Homes.canonical(directory) + "/")
                .sorted()
                .map(Homes::canonical)
                .forEachOrdered(directory -> {
                    if (kept.isEmpty() || !covers(kept.getLast(), directory)) {
                        kept.add(directory);
                    }
                });
        return List.copyOf(kept);
    }

    private static boolean overlap(String one, String other) {
        return covers(one, other) || covers(other, one);
    }

    static boolean covers(String outer, String inner) {
        return (inner + "/").startsWith(outer + "/");
    }
}
