package io.waybill.catalog.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Uploads;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.Overlay;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A restore would forget that an unregistered table lives on elsewhere. So each departure is first noted in the
 * warehouse, for the table's UUID and its directories. A notice holds for good: no row can tell a restored cluster that
 * it knows all that the table took along.
 */
public record Departures(Ledger ledger, Warehouse warehouse) {
    /** A table that has more is noted for the directories above its deepest. */
    private static final int MAX_DIRECTORIES = 1000;

    private static final CharMatcher SLASH = CharMatcher.is('/');
    private static final Logger LOG = LoggerFactory.getLogger(Departures.class);

    /** Returns the table's directories, which the notices now cover. */
    public List<String> note(long tableId, String uuid) {
        Footprints.surveyNow(tableId, ledger, warehouse);
        List<String> covered = directories(new Overlay(ledger.rows(), List.of()), tableId);
        write(notices(uuid, covered));
        return covered;
    }

    private static List<String> notices(String uuid, List<String> covered) {
        List<String> directories = covered;
        while (directories.size() > MAX_DIRECTORIES) {
            int deepest = directories.stream().mapToInt(SLASH::countIn).max().orElseThrow();
            directories = directories.stream()
                    .map(directory -> SLASH.countIn(directory) == deepest ? parentOf(directory) : directory)
                    .distinct()
                    .toList();
        }
        return names(
                uuid,
                directories,
                directory -> Stream.concat(
                        Stream.of(in(directory)), upFrom(directory).map(Departures::within)));
    }

    /**
     * For a table that is dropped without a purge, which is how Trino unregisters. Most such tables are simply gone, so the
     * notices cover only the directories that it may share, which this returns. Elsewhere they would just stop later tables' deletions.
     */
    public Set<String> noteDrop(long tableId, String uuid) {
        try {
            Footprints.surveyNow(tableId, ledger, warehouse);
        } catch (StorageException e) {
            // Such a table holds up every deletion, and its drop is the way to end that.
            LOG.warn(
                    "Table {} is dropped with its history unread: {}",
                    tableId,
                    MetadataJson.quote(String.valueOf(e.getMessage())));
        }
        Overlay rows = new Overlay(ledger.rows(), List.of());
        if (Footprint.mayBeAnywhere(rows, tableId)) {
            LOG.warn(
                    "Table {} may leave with files that the catalog cannot read, so no restored cluster deletes again",
                    tableId);
        }
        List<String> shared = sharedDirectories(rows, tableId);
        write(notices(uuid, shared));
        return Set.copyOf(shared);
    }

    /** Where both a table and another may have had files. */
    public List<String> sharedDirectories(Overlay rows, long tableId) {
        return Footprint.mayBeAnywhere(rows, tableId)
                ? directories(rows, tableId)
                : Footprint.directories(rows, tableId).stream()
                        .filter(directory -> Footprint.isShared(ledger.rows(), directory, tableId))
                        .toList();
    }

    private void write(List<String> names) {
        List<Boolean> found = warehouse.parallel().map(names, this::exists);
        // Not among a commit's own files, since a try that fails would delete the next one's.
        Uploads uploads = new Uploads(warehouse);
        for (int i = 0; i < names.size(); i++) {
            if (!found.get(i)) {
                uploads.put(warehouse.root() + names.get(i), new byte[0]);
            }
        }
        Parallel.await(uploads.written());
    }

    /** Where a table may have files: in the whole warehouse, if the catalog cannot read all that it names. */
    public List<String> directories(Overlay rows, long tableId) {
        // In this order, since a survey enters the directories before it ends the doubt.
        List<String> roots = Footprint.mayBeAnywhere(rows, tableId) ? warehouse.roots() : List.of();
        return Stream.concat(Footprint.directories(rows, tableId).stream(), roots.stream())
                .toList();
    }

    /** Keeps every purge from the files of a table that has left for good, if even now they cannot be found out. */
    public List<Edit> spareUnknownFiles(long tableId) {
        Footprints.surveyNow(tableId, ledger, warehouse);
        if (!Footprint.mayBeAnywhere(new Overlay(ledger.rows(), List.of()), tableId)) {
            return List.of();
        }
        LOG.warn("Table {} has left with files that the catalog cannot read, so no purge deletes again", tableId);
        return warehouse.roots().stream().map(Footprint::departureFrom).toList();
    }

    /** Whether a table may ever have left with this UUID, or with files in these directories. */
    public boolean mayConcern(String uuid, List<String> directories) {
        List<String> names = names(
                uuid,
                directories,
                directory -> Stream.concat(
                        Stream.of(within(directory)), upFrom(directory).map(Departures::in)));
        return warehouse.parallel().map(names, this::exists).contains(true);
    }

    private static List<String> names(
            String uuid, List<String> directories, Function<String, Stream<String>> ofDirectory) {
        Stream<String> own = Stream.of(name(uuid.toLowerCase(Locale.ROOT), "uuid"));
        return Stream.concat(own, directories.stream().map(Departures::plain).flatMap(ofDirectory))
                .distinct()
                .toList();
    }

    /** Says that a table had this directory, and so may name any file below it. */
    private static String in(String directory) {
        return name(directory, "in");
    }

    /** Says that a table had this directory or one below it. Not every storage can list, so each level is noted. */
    private static String within(String directory) {
        return name(directory, "within");
    }

    /** Hashed, since a registered table's UUID can be any text. */
    private static String name(String subject, String kind) {
        return "/_waybill/departures/" + Hashing.murmur3_128().hashString(subject, UTF_8) + "-" + kind;
    }

    /** Any location may have come first when a notice was written. */
    private boolean exists(String name) {
        return warehouse.roots().stream().anyMatch(root -> warehouse.readIfPresent(root + name) != null);
    }

    private static Stream<String> upFrom(String directory) {
        return Stream.iterate(directory, it -> !it.isEmpty(), Departures::parentOf);
    }

    private static String parentOf(String directory) {
        return directory.substring(0, Math.max(0, directory.lastIndexOf('/')));
    }

    private static String plain(String directory) {
        return SLASH.trimTrailingFrom(Locations.canonical(directory));
    }
}
