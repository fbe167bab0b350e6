package io.waybill.catalog.health;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.names.Uuids;
import io.waybill.catalog.upkeep.UpkeepRow;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.TableCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks and finds tables from one node's own rows, for a request or for the metrics. It asks no owner, reads no storage and
 * leaves the commits' caches alone, and a commit does nothing for it. A ranking includes every commit that was
 * acknowledged before it began.
 */
public final class HealthScan {
    /** A view of the ledger holds memory and delays an install, so none lasts for more than milliseconds. */
    private static final int TABLES_PER_VIEW = 500;

    private final Ledger ledger;
    private final List<String> warehouses;
    private final Executor workers;
    private final Runnable giveWay;

    /** Each table's counts as last read, which hold for as long as its version is the same. */
    private final Map<TableIdentifier, TableCounts> known = new ConcurrentHashMap<>();

    private record Listed(TableIdentifier name, long id, Inherited inherited) {}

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

    /** Ranks the wanted tables in a namespace and below it. The empty namespace stands for the catalog. */
    public Ranking rank(Namespace namespace, Predicate<TableIdentifier> wanted) {
        var parts = Lists.partition(list(namespace, wanted), TABLES_PER_VIEW).stream()
                .map(this::judge)
                .toList();
        return Ranking.of(parts.stream().flatMap(part -> Parallel.await(part).stream()));
    }

    /**
     * Finds the tables in a namespace and below it whose full names hold every word of a text, in any case, or whose UUID it
     * is. They come by namespace and then by name, and only those of the page are read.
     *
     * @param wanted is asked after each read, so that its grants are no older than what is shown
     */
    public Matches search(
            Namespace namespace, String text, Supplier<Predicate<TableIdentifier>> wanted, int offset, int limit) {
        List<String> words = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text.toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        List<Listed> all = list(namespace, _ -> true);
        Predicate<TableIdentifier> isWanted = wanted.get();
        List<Long> byUuid = Parallel.await(read(rows -> Uuids.tables(rows, text.strip())));
        List<Listed> found = Parallel.await(CompletableFuture.supplyAsync(
                () -> all.stream()
                        .filter(table -> byUuid.contains(table.id)
                                || words.stream().allMatch(table.name.toString().toLowerCase(Locale.ROOT)::contains))
                        .filter(table -> isWanted.test(table.name))
                        .toList(),
                workers));
        Ranking page = new Ranking(
                Parallel.await(judge(found.stream().skip(offset).limit(limit).toList())));
        return new Matches(found.size(), page.only(wanted.get()).tables());
    }

    /** Ranks all tables on one thread at a time, giving way to commits, and forgets those that have gone. */
    public Ranking rankInBackground() {
        List<Listed> tables = list(Namespace.empty(), _ -> true);
        known.keySet().retainAll(tables.stream().map(Listed::name).collect(Collectors.toSet()));
        return Ranking.of(Lists.partition(tables, TABLES_PER_VIEW).stream().flatMap(some -> {
            giveWay.run();
            return Parallel.await(judge(some)).stream();
        }));
    }

    private List<Listed> list(Namespace top, Predicate<TableIdentifier> wanted) {
        Parallel.await(ledger.sync());
        List<Listed> tables = new ArrayList<>();
        return Parallel.await(read(rows -> {
            Consumer<Namespace> visitor = namespace -> {
                Inherited inherited = Inherited.from(rows, namespace);
                Names.forEachTable(rows, namespace, (name, id) -> {
                    if (wanted.test(name)) {
                        tables.add(new Listed(name, id, inherited));
                    }
                });
            };
            visitor.accept(top);
            Namespaces.forEachBelow(rows, top, visitor);
            return tables;
        }));
    }

    private CompletableFuture<List<TableHealth>> judge(List<Listed> tables) {
        return read(rows -> tables.stream()
                .map(table -> healthOf(table, rows))
                .filter(Objects::nonNull)
                .toList());
    }

    private <T> CompletableFuture<T> read(Function<Rows, T> reader) {
        return CompletableFuture.supplyAsync(() -> ledger.read(reader), workers);
    }

    /** Null if the table has lost its name since it was listed. A grant goes with the name, and covers nothing later. */
    private @Nullable TableHealth healthOf(Listed table, Rows rows) {
        Head head = Head.read(rows, table.id);
        if (head == null) {
            return null;
        }
        TableCounts counts = known.get(table.name);
        if (counts == null || counts.tableId() != table.id || counts.version() != head.version()) {
            if (!Objects.equals(Names.tableId(rows.get(Names.key(table.name))), table.id)) {
                return null;
            }
            counts = TableCounts.read(rows, table.id, head, TableHealth.PROPERTIES, warehouses);
            known.put(table.name, counts);
        }
        return TableHealth.of(
                table.name,
                counts,
                table.inherited,
                () -> UpkeepRow.read(rows, table.id).isErasing());
    }
}
