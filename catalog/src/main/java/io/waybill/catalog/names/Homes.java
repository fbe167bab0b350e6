package io.waybill.catalog.names;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.waybill.catalog.Request;
import io.waybill.catalog.keys.Transaction;
import io.waybill.ledger.Condition;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Locations;
import io.waybill.tables.files.Territory;
import io.waybill.tables.files.Warehouse;
import io.waybill.tables.state.Footprint;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.LocationUtil;

/** Where a new table or view goes, and what its creator may choose instead without being an admin of the catalog. */
public final class Homes {
    static final String LOCATION = "location";

    private static final Pattern UNSAFE_IN_PATH = Pattern.compile("[^A-Za-z0-9_-]");

    /** As the catalog and Trino name a directory. None that a table has inside it, such as "data", is named so. */
    private static final Pattern UNIQUE_NAME = Pattern.compile("[^/]*-[0-9a-f]{32}");
    /** Some readers drop these from a path or take them for a slash, and so would find another directory. */
    private static final Pattern AMBIGUOUS = Pattern.compile("[\\p{Cc}\\\\]");

    private Homes() {}

    public static String newUuid(RandomGenerator random) {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
    }

    /** Readable, but unique by the UUID, so that drops, renames and odd names cannot make two tables meet. */
    public static String of(TableIdentifier name, String uuid, Rows rows, Warehouse warehouse) {
        return of(name.namespace(), rows, warehouse) + "/" + safe(name.name()) + "-" + safe(uuid.replace("-", ""));
    }

    /** The directory in which a namespace's new tables and views get theirs. */
    static String of(Namespace namespace, Rows rows, Warehouse warehouse) {
        String chosen = Inherited.from(rows, namespace).get(LOCATION);
        return chosen != null && isUsable(chosen, warehouse)
                ? LocationUtil.stripTrailingSlash(chosen)
                : under(warehouse.root(), namespace);
    }

    static String under(String root, Namespace namespace) {
        return root + "/" + safe(namespace.toString());
    }

    /** A job that names one bucket must not fill another. */
    public static void requireWhereAsked(Request request, String location) {
        String asked = request.clientLocation();
        if (asked != null && !Locations.isUnder(asked, location)) {
            throw Refusal.badRequest("""
                    %s is not in this client's warehouse, %s. Set the 'location' of namespace %s to a directory there, \
                    or leave the client's 'warehouse' unset""".formatted(location, asked, request.namespace()));
        }
    }

    /** Whether tables can be put below a location, which may be a warehouse itself. */
    static boolean isUsable(String location, Warehouse warehouse) {
        return warehouse.contains(location + "/");
    }

    /** Refuses a location unless it is a directory of its own, right inside its namespace's. */
    public static Territory allot(TableIdentifier name, String location, Rows rows, Warehouse warehouse) {
        String parent = of(name.namespace(), rows, warehouse);
        String directory = canonical(location);
        String own = Locations.isUnder(parent, directory)
                ? directory.substring(canonical(parent).length() + 1)
                : "";
        if (!UNIQUE_NAME.matcher(own).matches() || AMBIGUOUS.matcher(own).find()) {
            throw new Refusal(
                    Problem.FORBIDDEN,
                    "%s is not %s/NAME-ID, with an ID of 32 hex digits. Only an admin of the whole catalog may name other locations"
                            .formatted(location, parent));
        }
        if (!isFree(name, location, rows).stream().allMatch(condition -> condition.holds(rows))) {
            throw new Refusal(Problem.FORBIDDEN, "Another table or view has the directory " + location);
        }
        return new Territory(location, Map.of());
    }

    /** What an allotment rests on. */
    public static List<Condition> isFree(TableIdentifier name, String location, Rows rows) {
        Condition stagedForIt = isStagedFor(name, location);
        return List.of(
                Footprint.isUnused(canonical(location)),
                new Condition.Absent(keptKey(location)),
                stagedForIt.holds(rows) ? stagedForIt : new Condition.Absent(stagedKey(location)));
    }

    static Condition isStagedFor(TableIdentifier name, String location) {
        return new Condition.StartsWith(stagedKey(location), stagedRow(name));
    }

    /** A staged table's files are written before it exists and stay if it never does, so its directory is kept for its name. */
    public static void stage(Transaction transaction, TableIdentifier name, String location) {
        if (!transaction.exists(stagedKey(location))) {
            transaction.put(stagedKey(location), stagedRow(name));
        }
    }

    /** A table has the directory now, and keeps it by itself. */
    public static void unstage(Transaction transaction, String location) {
        if (transaction.uncheckedRows().get(stagedKey(location)) != null) {
            transaction.delete(stagedKey(location));
        }
    }

    private static byte[] stagedKey(String location) {
        return KeyTag.STAGED_HOME.key().text(canonical(location)).pack();
    }

    private static byte[] stagedRow(TableIdentifier name) {
        return Hashing.sha256().hashBytes(Names.key(name)).asBytes();
    }

    /** Keeps a view's directory from being allotted. Like the view's files, this outlasts the view. */
    public static void keepForView(Transaction transaction, String location) {
        keep(transaction, location);
    }

    /** Files stay in a directory, so neither it nor one around it is ever allotted again. */
    public static void keep(Transaction transaction, String location) {
        String directory = canonical(location);
        for (int slash = directory.lastIndexOf('/'); slash >= 0; slash = directory.lastIndexOf('/')) {
            if (UNIQUE_NAME.matcher(directory.substring(slash + 1)).matches()) {
                transaction.put(keptKey(directory), new byte[0]);
            }
            directory = directory.substring(0, slash);
        }
    }

    private static byte[] keptKey(String location) {
        return KeyTag.USED_HOME.key().text(canonical(location)).pack();
    }

    /** One spelling for each directory. */
    public static String canonical(String directory) {
        return CharMatcher.is('/').trimTrailingFrom(Locations.canonical(directory));
    }

    private static String safe(String name) {
        return UNSAFE_IN_PATH
                .matcher(name.substring(0, Math.min(name.length(), 64)))
                .replaceAll("_");
    }
}
