package io.waybill.tables.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.protocol.FileNames;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Territory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index from directories to the tables that have ever had files in them or below. Every commit enters its files'
 * directories in the same command, so the catalog learns here, without reading a manifest, whether a directory is shared.
 */
public final class Footprint {
    /** Stands for any directory: a table is entered here until its manifests have been read. */
    private static final String UNKNOWN = "?";

    /** Stands for any directory: the table has a list or manifest that the catalog cannot read. */
    private static final String UNREADABLE = "!";

    /** Stands for unregistered tables that shared a directory. They live on elsewhere, so nothing is deleted there. */
    private static final long DEPARTED = 0;

    /** Stands for any erased table that shared a directory, which rules out a purge there. */
    private static final long ERASED = Long.MAX_VALUE;

    /** The row that says that every table has been entered. */
    public static byte[] completeKey() {
        return KeyTag.FOOTPRINT.key().pack();
    }

    /** That row's value. The first edition had neither statistics nor unreadable tables, and left it empty. */
    public static byte[] edition() {
        return new byte[] {2};
    }

    private Footprint() {}

    /** Why a table has files in a directory. */
    private enum Use {
        /** Its writers put or found them there. */
        WRITTEN,
        /** It came with lists or manifests there, which is the only way to share one that the catalog wrote. */
        ADOPTED,
        /** Only for {@link #DEPARTED} and {@link #ERASED}, whose {@linkplain #isShallow shallow} entries must replace no other. */
        SHALLOW
    }

    /** Enters the directories that a table's definition gives it. */
    public static void addOwn(Overlay rows, long tableId, Definition table) {
        table.territory().directories().forEach(directory -> add(rows, tableId, directory, Use.WRITTEN));
    }

    /** Enters a file's directory, unless it is in one of the table's own, and has the version rest on the file. */
    public static void addFile(Draft draft, String location) {
        draft.restOn(location);
        addFile(draft.lineage().rows(), draft.tableId(), draft.definition(), location);
    }

    public static void addFile(Overlay rows, long tableId, Definition table, String location) {
        if (!table.territory().contains(location)) {
            add(rows, tableId, key(tableId, parentOf(location), Use.WRITTEN), true);
        }
    }

    /** Enters the directory of a list or manifest that a table came with. */
    public static void adopt(Overlay rows, long tableId, String file) {
        add(rows, tableId, parentOf(file), Use.ADOPTED);
    }

    /** Notes that a table came with files which may be anywhere. */
    public static void addUnknown(Overlay rows, long tableId) {
        add(rows, tableId, UNKNOWN, Use.WRITTEN);
    }

    /** Notes that a table has files which the catalog cannot find out. */
    public static void addUnreadable(Overlay rows, long tableId) {
        addUnreadable(rows, new Unreadable(tableId));
    }

    /** It replaces any earlier note, so that a survey which began before cannot take this one back. */
    public static void addUnreadable(Overlay rows, Unreadable note) {
        add(rows, note.tableId(), UNREADABLE, Use.WRITTEN);
        rows.put(unreadableKey(note.tableId()), note.row());
    }

    public static byte[] unreadableKey(long tableId) {
        return key(tableId, UNREADABLE, Use.WRITTEN);
    }

    /** Visits the tables that may name any file, while the visitor returns true. */
    public static void searchUnreadable(Rows rows, Predicate<Unreadable> visitor) {
        rows.scan(
                below(UNREADABLE).pack(), below(UNREADABLE).packEnd(), (_, row) -> visitor.test(Unreadable.read(row)));
    }

    /** Whether a table came with lists, by a register or an upgrade. */
    public static boolean hasAdopted(Rows rows, long tableId) {
        AtomicBoolean found = new AtomicBoolean();
        RowKind.FOOTPRINT.forEach(rows, tableId, (name, _) -> {
            found.compareAndSet(false, isAdopted(name.rest()));
        });
        return found.get();
    }

    /** Whether the index may lack some of a table's directories. */
    public static boolean mayBeAnywhere(Overlay rows, long tableId) {
        return !Arrays.equals(rows.get(completeKey()), edition())
                || rows.get(unknownKey(tableId)) != null
                || rows.get(key(tableId, UNREADABLE, Use.WRITTEN)) != null;
    }

    /** Whether a file lies in or below a directory under which the table is entered, with no way to climb out of it. */
    static boolean covers(Overlay rows, long tableId, String file) {
        String path = Locations.canonical(file);
        for (String directory = parentOf(file);
                !directory.isEmpty() && !Locations.hasDotSegment(path.substring(directory.length()));
                directory = parentOf(directory)) {
            for (Use use : Use.values()) {
                if (rows.get(key(tableId, directory, use)) != null) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The tables whose files have yet to be entered. The search stops once it has over {@code limit}. */
    public static Set<Long> unknown(Rows rows, int limit) {
        return tablesIn(rows, UNKNOWN, limit);
    }

    /** The row that is there for as long as a table's files have yet to be entered. */
    public static byte[] unknownKey(long tableId) {
        return key(tableId, UNKNOWN, Use.WRITTEN);
    }

    private static byte[] key(long tableId, String directory, Use use) {
        return exactly(directory).tag(use.ordinal()).number(tableId).pack();
    }

    private static void add(Overlay rows, long tableId, String directory, Use use) {
        add(rows, tableId, key(tableId, directory, use), false);
    }

    private static void add(Overlay rows, long tableId, byte[] key, boolean isShallow) {
        byte[] row = rows.get(key);
        if (row == null || (!isShallow && !Arrays.equals(row, row(tableId, false)))) {
            rows.put(key, row(tableId, isShallow));
            rows.put(RowKind.FOOTPRINT.of(tableId).raw(key).pack(), new byte[0]);
        }
    }

    private static byte[] row(long tableId, boolean isShallow) {
        Packer out = new Packer().number(tableId);
        return (isShallow ? out.flag(true) : out).pack();
    }

    /** Whether an entry stands only for files right in its directory. Earlier releases take any to stand for all below it too. */
    private static boolean isShallow(byte[] row) {
        return Arrays.equals(row, row(new Unpacker(row).number(), true));
    }

    /** An earlier release leaves an entry shallow when it makes that directory a table's own, so the table is asked too. */
    private static boolean reachesBelow(Rows rows, String directory, byte @Nullable [] row) {
        if (row == null || !isShallow(row)) {
            return true;
        }
        Definition.Placement table = Definition.placement(rows, new Unpacker(row).number());
        return table != null && table.territory().contains(directory + "/");
    }

    /**
     * An entry that covers other tables below a directory which is not its table's own. It was once, or an earlier release
     * has entered it for a single file.
     */
    public record Wide(long tableId, byte[] key, byte[] row) {
        /** When a survey had entered the directory of each of the table's files, or 0. */
        public long surveyedMillis() {
            Unpacker in = new Unpacker(row);
            var _ = in.number();
            return in.hasMore() && !in.flag() ? in.number() : 0;
        }

        public byte[] surveyedAt(long millis) {
            return new Packer().number(tableId).flag(false).number(millis).pack();
        }

        public byte[] shallow() {
            return Footprint.row(tableId, true);
        }
    }

    /** Whether it has an entry that is wide, or will be if another table comes to lie below it. */
    public static boolean mayBeWide(Rows rows, long tableId, Definition.Placement table) {
        Territory own = table.territory();
        return directories(rows, tableId).stream()
                .filter(directory -> !own.contains(directory + "/"))
                .map(directory -> rows.get(key(tableId, directory, Use.WRITTEN)))
                .anyMatch(row -> row != null && !isShallow(row));
    }

    public static List<Wide> wideEntries(Rows rows, long tableId) {
        List<Wide> wide = new ArrayList<>();
        for (String directory : Set.copyOf(directories(rows, tableId))) {
            byte[] key = key(tableId, directory, Use.WRITTEN);
            byte[] row = rows.get(key);
            if (row != null && !isShallow(row) && hasAnotherBelow(rows, directory, tableId)) {
                Definition.Placement table = Definition.placement(rows, tableId);
                if (table != null && !table.territory().contains(directory + "/")) {
                    wide.add(new Wide(tableId, key, row));
                }
            }
        }
        return wide;
    }

    private static boolean hasAnotherBelow(Rows rows, String directory, long tableId) {
        AtomicBoolean found = new AtomicBoolean();
        rows.scan(exactly(directory).packEnd(), below(directory).packEnd(), (_, row) -> {
            found.set(new Unpacker(row).number() != tableId);
            return !found.get();
        });
        return found.get();
    }

    /** Takes a table out of the index, and leaves {@link #ERASED} in the directories that it has shared. */
    public static List<Edit> removal(Rows rows, long tableId) {
        List<Edit> edits = new ArrayList<>();
        RowKind.FOOTPRINT.forEach(rows, tableId, (key, _) -> edits.add(new Edit.Delete(key.rest())));
        edits.addAll(standIns(rows, tableId, ERASED, directory -> isShared(rows, directory, tableId)));
        return edits;
    }

    /** Enters {@link #DEPARTED} wherever a table is known to have files. */
    public static List<Edit> departure(Rows rows, long tableId) {
        return standIns(rows, tableId, DEPARTED, _ -> true);
    }

    /** Copies of a table's entries under some directories, for another id. */
    private static List<Edit> standIns(Rows rows, long tableId, long standIn, Predicate<String> wanted) {
        List<byte[]> keys = new ArrayList<>();
        RowKind.FOOTPRINT.forEach(rows, tableId, (name, _) -> keys.add(name.rest()));
        List<Edit> edits = new ArrayList<>();
        for (byte[] key : keys) {
            String directory = directoryIn(key);
            if (isPlace(directory) && wanted.test(directory)) {
                boolean isShallow = !reachesBelow(rows, directory, rows.get(key));
                Use use = isShallow ? Use.SHALLOW : standIn == DEPARTED && isAdopted(key) ? Use.ADOPTED : Use.WRITTEN;
                edits.add(new Edit.Put(key(standIn, directory, use), row(standIn, isShallow)));
            }
        }
        return edits;
    }

    /** Enters it for a whole directory. */
    public static Edit departureFrom(String directory) {
        return new Edit.Put(key(DEPARTED, directory, Use.WRITTEN), row(DEPARTED, false));
    }

    /** The directories under which a table is entered. */
    public static List<String> directories(Rows rows, long tableId) {
        return directories(new Overlay(rows, List.of()), tableId);
    }

    /** The directories under which a table is entered, with those that its undecided commits bring. */
    public static List<String> directories(Overlay rows, long tableId) {
        return directoriesOf(rows, tableId, _ -> true);
    }

    /** Those that hold the lists and manifests which it came with. */
    public static List<String> adopted(Overlay rows, long tableId) {
        return directoriesOf(rows, tableId, Footprint::isAdopted);
    }

    private static boolean isAdopted(byte[] key) {
        return key[Bytes.indexOf(key, (byte) 0) + 1] == Use.ADOPTED.ordinal();
    }

    private static List<String> directoriesOf(Overlay rows, long tableId, Predicate<byte[]> wanted) {
        List<String> directories = new ArrayList<>();
        Packer prefix = RowKind.FOOTPRINT.of(tableId);
        int start = prefix.pack().length;
        rows.forEachKeyEverPut(prefix, name -> {
            byte[] key = Arrays.copyOfRange(name, start, name.length);
            if (wanted.test(key)) {
                directories.add(directoryIn(key));
            }
        });
        directories.removeIf(directory -> !isPlace(directory));
        return directories;
    }

    private static String directoryIn(byte[] key) {
        return parentOf(new String(key, 1, Bytes.indexOf(key, (byte) 0) - 1, UTF_8));
    }

    private static boolean isPlace(String directory) {
        return !directory.equals(UNKNOWN) && !directory.equals(UNREADABLE);
    }

    /** The tables that may have files in a directory or below it. The search stops once it has over {@code limit}. */
    private static Set<Long> tablesIn(Rows rows, String directory, int limit) {
        Set<Long> tables = new HashSet<>();
        collect(rows, below(directory), tables, limit);
        for (String parent = parentOf(directory); !parent.isEmpty(); parent = parentOf(parent)) {
            String outer = parent;
            collect(rows, exactly(outer), row -> reachesBelow(rows, outer, row), tables, limit);
        }
        return tables;
    }

    /** Whether another table has ever been entered under a directory, below it or above it, with any number of slashes after the bucket. */
    public static boolean isShared(Rows rows, String directory, long tableId) {
        return namesInUse(rows, directory).stream()
                .flatMap(name -> tablesIn(rows, name, 1).stream())
                .anyMatch(id -> id != tableId);
    }

    /**
     * The tables that are entered in or below a directory, or the widest one around it that a table has had. The search
     * stops once it has over {@code limit}.
     */
    public static Set<Long> tablesWithinReach(Rows rows, long tableId, String directory, int limit) {
        String widest = directory;
        for (String parent = parentOf(directory); !parent.isEmpty(); parent = parentOf(parent)) {
            if (rows.get(key(tableId, parent, Use.WRITTEN)) != null) {
                widest = parent;
            }
        }
        Set<Long> tables = new HashSet<>();
        collect(rows, below(widest), tables, limit);
        return tables;
    }

    /**
     * Visits the tables that are entered in or below a directory, while the visitor returns true.
     *
     * @param require takes the conditions that the search has missed no entry
     */
    public static void searchInside(Rows rows, String directory, Consumer<Condition> require, LongPredicate visitor) {
        search(rows, below(directory), require, visitor);
    }

    /** The same for those that are entered right under a directory, and then under each one around it. */
    public static void searchAround(Rows rows, String directory, Consumer<Condition> require, LongPredicate visitor) {
        for (String outer = directory; !outer.isEmpty(); outer = parentOf(outer)) {
            search(rows, exactly(outer), require, visitor);
        }
    }

    private static void search(Rows rows, Packer prefix, Consumer<Condition> require, LongPredicate visitor) {
        AtomicReference<byte[]> from = new AtomicReference<>(prefix.pack());
        AtomicBoolean goesOn = new AtomicBoolean(true);
        rows.scan(prefix.pack(), prefix.packEnd(), (key, row) -> {
            require.accept(new Condition.Empty(from.getAndSet(Bytes.concat(key, new byte[1])), key));
            goesOn.set(visitor.test(new Unpacker(row).number()));
            return goesOn.get();
        });
        if (goesOn.get()) {
            require.accept(new Condition.Empty(requireNonNull(from.get()), prefix.packEnd()));
        }
    }

    /** The condition that no table has had files in a directory or below it. */
    public static Condition isUnused(String directory) {
        return new Condition.Empty(below(directory).pack(), below(directory).packEnd());
    }

    /**
     * The tables between which a file that the catalog wrote may be shared: those that came with files beside it and, if
     * there are any, those that they may be copies of.
     */
    public static Set<Long> sharers(Rows rows, String file) {
        Set<Long> tables = new HashSet<>();
        String directory = parentOf(file);
        collect(rows, exactly(directory).tag(Use.ADOPTED.ordinal()), tables, Integer.MAX_VALUE);
        return tables.isEmpty() ? tables : usersOfLists(rows, directory);
    }

    /** The tables that may have lists or manifests right in a directory. */
    public static Set<Long> usersOfLists(Rows rows, String directory) {
        Set<Long> tables = new HashSet<>();
        // A metadata directory is either named by itself, or lies right inside a table's location.
        collect(rows, exactly(directory), tables, Integer.MAX_VALUE);
        collect(rows, exactly(parentOf(directory)), tables, Integer.MAX_VALUE);
        tables.remove(ERASED);
        return tables;
    }

    /** A directory's {@linkplain FileNames#identity identity}, and its names with as many surplus slashes as any entry has. */
    private static List<String> namesInUse(Rows rows, String directory) {
        String name = FileNames.identity(directory);
        List<String> names = Lists.newArrayList(name);
        int bucketEnd = name.startsWith("s3://") ? name.indexOf('/', "s3://".length()) : -1;
        if (bucketEnd > 0) {
            for (String bucket = name.substring(0, bucketEnd + 1);
                    !isUnused(bucket).holds(rows);
                    bucket += "/") {
                names.add(bucket + name.substring(bucketEnd));
            }
        }
        return names;
    }

    private static String parentOf(String location) {
        String canonical = Locations.canonical(location);
        return canonical.substring(0, Math.max(0, canonical.lastIndexOf('/')));
    }

    private static void collect(Rows rows, Packer prefix, Set<Long> tables, int limit) {
        collect(rows, prefix, _ -> true, tables, limit);
    }

    private static void collect(Rows rows, Packer prefix, Predicate<byte[]> counts, Set<Long> tables, int limit) {
        rows.scan(prefix.pack(), prefix.packEnd(), (_, row) -> {
            if (counts.test(row)) {
                tables.add(new Unpacker(row).number());
            }
            return tables.size() <= limit;
        });
    }

    private static Packer exactly(String directory) {
        return below(directory).tag(0);
    }

    private static Packer below(String directory) {
        return KeyTag.FOOTPRINT.key().raw((Locations.canonical(directory) + "/").getBytes(UTF_8));
    }
}
