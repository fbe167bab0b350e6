package io.waybill.catalog.health;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.names.Review;
import io.waybill.catalog.names.Uuids;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Reminders;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.TableCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks and finds tables from one node's own rows, for a request or for the metrics. It asks no owner, reads no storage and
 * leaves the commits' caches alone, and a commit does nothing for it. A ranking judges the tables that the janitor has noted as
 * unhealthy, and those that have changed since it looked. So it includes every commit that was acknowledged before it began. Only while over
 * {@value #MAX_UNNOTED} tables wait for the janitor may a new finding wait too.
 */
public final class HealthScan {
    /** A view of the ledger holds memory and delays an install, so none lasts for more than milliseconds. */
    private static final int TABLES_PER_VIEW = 500;

    private static final int NAMES_PER_VIEW = 20_000;

    /** So many are judged in about a fifth of a second. */
    private static final int MAX_UNNOTED = 2000;

    private static final Comparator<Changed> BY_NAME = Comparator.comparing(
                    (Changed table) -> table.name().namespace().levels(), Arrays::compare)
            .thenComparing(table -> table.name().name());

    private final Ledger ledger;
    private final List<String> warehouses;
    private final Executor workers;
    private final Runnable giveWay;

    /** The counts of the tables that were lately judged, which hold for as long as its version is the same. */
    private final Map<Changed, TableCounts> known = new ConcurrentHashMap<>();

    /**
     * @param workers platform threads. A scan never blocks, so on virtual ones it would keep commits from their carriers
     * @param giveWay waits while commits wait for a core
     */
    public HealthScan(Ledger ledger, List<String> warehouses, Executor workers, Runnable giveWay) {
        this.warehouses = warehouses;
        this.ledger = ledger;
        this.workers = workers;
        this.giveWay = giveWay;
    }

    /** The tables whose location is in none of the warehouses, among rows that no node serves yet. */
    public static List<TableIdentifier> outside(Rows rows, List<String> warehouses) {
        List<TableIdentifier> tables = new ArrayList<>();
        Namespaces.forEach(
                rows,
                namespace -> Names.forEachTable(rows, namespace, (name, id) -> {
                    if (TableCounts.isOutside(rows, id, warehouses)) {
                        tables.add(name);
                    }
                }));
        return tables;
    }

    /**
     * Ranks those of the wanted tables in a namespace and below it that may have a finding, or work for upkeep. The empty namespace
     * stands for the catalog.
     */
    public Ranking rank(Namespace namespace, Predicate<TableIdentifier> wanted) {
        return rank(Reminders.UNHEALTHY, namespace, wanted);
    }

    /** The same for those that may ask for upkeep. */
    public Ranking rankKeptUp(Namespace namespace, Predicate<TableIdentifier> wanted) {
        return rank(Reminders.KEPT_UP, namespace, wanted);
    }

    private Ranking rank(Reminders kind, Namespace namespace, Predicate<TableIdentifier> wanted) {
        var parts = Lists.partition(
                        candidates(kind, name -> isIn(namespace, name.namespace()) && wanted.test(name), namespace),
                        TABLES_PER_VIEW)
                .stream()
                .map(this::judge)
                .toList();
        return Ranking.of(parts.stream().flatMap(part -> Parallel.await(part).stream()));
    }

    /** How many of the tables in a namespace and below it are wanted. It reads only their names. */
    public int count(Namespace namespace, Supplier<Predicate<TableIdentifier>> wanted) {
        return find(new NamePages(List.of(Review.of(namespace))), _ -> true, wanted, 0, 0)
                .total();
    }

    /**
     * Finds the tables in a namespace and below it whose full names hold every word of a text, in any case, or whose UUID it
     * is. They come by namespace and then by name, and only those of the page are read.
     *
     * @param name null, or that of the only table to look at, right in the namespace
     * @param wanted is asked after each read, so that its grants are no older than what is shown
     */
    public Matches search(
            Namespace namespace,
            @Nullable String name,
            String text,
            Supplier<Predicate<TableIdentifier>> wanted,
            int offset,
            int limit) {
        List<String> words = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        Parallel.await(ledger.sync());
        List<Long> byUuid = Parallel.await(read(rows -> Uuids.tables(rows, text.strip())));
        return find(
                name == null ? new NamePages(List.of(Review.of(namespace))) : NamePages.only(namespace, name),
                table -> byUuid.contains(table.tableId())
                        || words.stream().allMatch(table.name().toString().toLowerCase(Locale.ROOT)::contains),
                wanted,
                offset,
                limit);
    }

    /** Ranks as {@link #rank} does for the catalog, on one thread at a time, giving way to commits. It forgets all other tables. */
    public Ranking rankInBackground() {
        List<Changed> tables = candidates(Reminders.UNHEALTHY, _ -> true, Namespace.empty());
        known.keySet().retainAll(new HashSet<>(tables));
        return Ranking.of(Lists.partition(tables, TABLES_PER_VIEW).stream().flatMap(some -> {
            giveWay.run();
            return Parallel.await(judge(some)).stream();
        }));
    }

    /** Goes through the names a page at a time, and keeps only the matches that it will show. */
    private Matches find(
            NamePages pages,
            Predicate<Changed> matches,
            Supplier<Predicate<TableIdentifier>> wanted,
            int offset,
            int limit) {
        Parallel.await(ledger.sync());

        List<Changed> shown = new ArrayList<>();
        int total = 0;
        while (pages.hasNext()) {
            List<Changed> found = Parallel.await(read(rows -> pages.next(rows, NAMES_PER_VIEW, matches)));
            Predicate<TableIdentifier> isWanted = found.isEmpty() ? _ -> false : wanted.get();
            for (Changed table : found) {
                if (isWanted.test(table.name()) && total++ >= offset && shown.size() < limit) {
                    shown.add(table);
                }
            }
        }
        Ranking page = new Ranking(Parallel.await(judge(shown)));
        return new Matches(total, page.only(wanted.get()).tables());
    }

    /** The tables that the janitor has noted, and up to a limit those that it has yet to get to. */
    private List<Changed> candidates(Reminders kind, Predicate<TableIdentifier> wanted, Namespace top) {
        Parallel.await(ledger.sync());
        boolean isReviewed = Arrays.equals(ledger.rows().get(Review.OF_ALL), Review.circumstances(ledger, warehouses));
        return Parallel.await(read(rows -> {
            Set<Changed> tables = new LinkedHashSet<>();
            Changed.forEachWhile(
                    rows, table -> !wanted.test(table.name()) || (tables.add(table) && tables.size() < MAX_UNNOTED));
            NamePages pages = new NamePages(
                    isReviewed
                            ? Review.all(rows).stream()
                                    .flatMap(review -> within(top, review))
                                    .toList()
                            : List.of(Review.of(top)));
            tables.addAll(pages.next(rows, MAX_UNNOTED, table -> wanted.test(table.name())));
            kind.standing(rows).stream()
                    .filter(table -> wanted.test(table.name()))
                    .forEach(tables::add);
            return tables.stream().sorted(BY_NAME).toList();
        }));
    }

    /** The part of a review that is in a namespace or below it. */
    private static Stream<Review> within(Namespace top, Review review) {
        return isIn(top, review.namespace())
                ? Stream.of(review)
                : isIn(review.namespace(), top) ? Stream.of(Review.of(top)) : Stream.empty();
    }

    private static boolean isIn(Namespace outer, Namespace inner) {
        return inner.length() >= outer.length()
                && Arrays.equals(outer.levels(), 0, outer.length(), inner.levels(), 0, outer.length());
    }

    private CompletableFuture<List<TableHealth>> judge(List<Changed> tables) {
        Map<Namespace, Inherited> settings = new HashMap<>();
        return read(rows -> tables.stream()
                .map(table -> healthOf(
                        table,
                        settings.computeIfAbsent(table.name().namespace(), it -> Inherited.from(rows, it)),
                        rows))
                .filter(Objects::nonNull)
                .toList());
    }

    private <T> CompletableFuture<T> read(Function<Rows, T> reader) {
        return CompletableFuture.supplyAsync(() -> ledger.read(reader), workers);
    }

    /** Null if the table has lost its name since it was listed. A grant goes with the name, and covers nothing later. */
    private @Nullable TableHealth healthOf(Changed table, Inherited inherited, Rows rows) {
        Head head = Head.read(rows, table.tableId());
        if (head == null || !table.hasItsName(new Transaction(rows))) {
            return null;
        }
        TableCounts counts = known.get(table);
        if (counts == null || counts.version() != head.version()) {
            counts = TableHealth.count(rows, table.tableId(), head, warehouses);
            known.put(table, counts);
        }
        return TableHealth.of(table.name(), counts, inherited, rows);
    }
}
