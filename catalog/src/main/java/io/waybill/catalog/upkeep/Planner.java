package io.waybill.catalog.upkeep;

import io.waybill.catalog.Platform;
import io.waybill.catalog.health.TableHealth;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.names.Review;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Reminders;
import io.waybill.catalog.views.Views;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.CheckRow;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Uncollected;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives tables the {@link Reminders} that they need. At all times a table is {@link Changed}, or is under a {@link Review}, or has
 * a reminder for all the work that time alone can bring. So a table that needs nothing is never read. See journal/reminders.md.
 */
final class Planner {
    static final Set<Reminders> STANDING = EnumSet.of(Reminders.WIDE, Reminders.UNHEALTHY, Reminders.KEPT_UP);

    private static final int TABLES_PER_PAGE = 500;
    private static final Duration TIME_PER_SWEEP = Duration.ofSeconds(10);
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);

    private final Ledger ledger;
    private final Platform platform;
    private final List<String> warehouses;
    private final Semaphore reviewing = new Semaphore(1);

    Planner(Ledger ledger, Platform platform, List<String> warehouses) {
        this.ledger = ledger;
        this.platform = platform;
        this.warehouses = warehouses;
    }

    /** For a table that stays listed as changed, and may do so for good. */
    void noteHealth(Changed table, Transaction transaction) {
        standingFor(table).forEach(kind -> kind.keep(transaction, table));
    }

    /** For a table that the janitor has finished with. The transaction must be stale after a commit, a rename or a change of its settings. */
    void handOver(Changed table, Transaction transaction) {
        Definition.Placement placement = Definition.placement(ledger.rows(), table.tableId());
        if (placement != null) {
            byte[] upkeep = ledger.rows().get(UpkeepRow.key(table.tableId()));
            Set<Reminders> needed = remind(table, placement, transaction);
            for (Reminders kind : STANDING) {
                if (kind.remove(
                        transaction, table.tableId(), name -> !needed.contains(kind) || !name.equals(table.name()))) {
                    var _ = transaction.expect(UpkeepRow.key(table.tableId()), upkeep); // An erasure makes no version.
                }
            }
        }
    }

    /** Goes on with this node's reviews for a while, unless another of its chores is at them. */
    void review(Predicate<TableIdentifier> owns) {
        if (!reviewing.tryAcquire()) {
            return;
        }
        try {
            Predicate<Namespace> isOwn = namespace -> owns.test(TableIdentifier.of(namespace, "review"));
            if (isOwn.test(Namespace.empty())) {
                reviewAllIfDue();
            }
            long deadline = platform.nanoTime() + TIME_PER_SWEEP.toNanos();
            for (boolean wentOn = true; wentOn; ) {
                wentOn = false;
                for (Review review : Review.all(ledger.rows())) {
                    wentOn |= platform.nanoTime() - deadline < 0 && isOwn.test(review.namespace()) && nextPage(review);
                }
            }
        } finally {
            reviewing.release();
        }
    }

    private void reviewAllIfDue() {
        byte[] circumstances = Review.circumstances(ledger, warehouses);
        if (!Arrays.equals(ledger.rows().get(Review.OF_ALL), circumstances)) {
            Views.enterDirectories(ledger);
            Transaction start = new Transaction(ledger.rows());
            start.put(Review.OF_ALL, circumstances);
            start.edit(List.of(Review.of(Namespace.empty()).put()));
            Parallel.await(ledger.propose(start.command(null)));
        }
    }

    /** It only adds reminders, so a commit that overtakes it loses none. Returns whether it landed. */
    private boolean nextPage(Review review) {
        platform.giveWay();
        Namespace namespace = review.namespace();
        Transaction page = new Transaction(ledger.rows());
        page.require(review.isStored());
        var _ = page.get(Review.OF_ALL);
        Managed managed = new Managed(ledger.rows(), Inherited.fixed(page, namespace));
        List<Changed> tables = new ArrayList<>();
        byte[] next = Names.forEachTableInPage(
                ledger.rows(),
                namespace,
                review.from(),
                TABLES_PER_PAGE,
                (name, id) -> tables.add(new Changed(id, name)));
        tables.forEach(table -> review(table, managed, page));
        if (next != null) {
            page.edit(List.of(new Review(namespace, next).put()));
        } else {
            page.edit(List.of(review.delete()));
            page.edit(Namespaces.childrenOf(ledger.rows(), namespace).stream()
                    .map(child -> Review.of(child).put())
                    .toList());
        }
        return Parallel.await(ledger.propose(page.command(null))) instanceof Verdict.Applied;
    }

    private void review(Changed table, Managed managed, Transaction page) {
        try {
            Definition.Placement placement = Definition.placement(ledger.rows(), table.tableId());
            if (placement != null) {
                Set<Reminders> needed = remind(table, placement, page);
                if (managed.expires(placement.properties())
                        || STANDING.stream()
                                .anyMatch(kind -> !needed.contains(kind) && kind.stands(ledger.rows(), table))) {
                    Reminders.UPKEEP.add(page, table, ledger.now());
                }
            }
        } catch (RuntimeException e) {
            // One table must not hold up the review of those after it. The janitor reports it until it has finished
            // with it.
            LOG.debug("A table was not reviewed", e);
            Reminders.UPKEEP.add(page, table, ledger.now());
        }
    }

    /** Adds all but those for upkeep, and returns the {@link #STANDING} ones. */
    private Set<Reminders> remind(Changed table, Definition.Placement placement, Transaction transaction) {
        Rows rows = ledger.rows();
        if (rows.get(Uncollected.flagKey(table.tableId())) != null
                || Managed.in(table.name().namespace(), rows).hasGrace(placement)) {
            Reminders.COLLECTION.add(transaction, table, ledger.now());
        }
        if (!CheckRow.isChecked(ledger, table.tableId())) {
            Reminders.CHECKS.add(transaction, table, ledger.now());
        }
        Set<Reminders> needed = standingFor(table);
        if (Footprint.mayBeWide(rows, table.tableId(), placement)) {
            needed.add(Reminders.WIDE);
        }
        needed.forEach(kind -> kind.keep(transaction, table));
        return needed;
    }

    private Set<Reminders> standingFor(Changed table) {
        Inherited inherited = Inherited.from(ledger.rows(), table.name().namespace());
        Set<Reminders> needed = EnumSet.noneOf(Reminders.class);
        TableHealth health = ledger.read(rows -> Optional.ofNullable(Head.read(rows, table.tableId()))
                        .map(head -> TableHealth.of(
                                table.name(),
                                TableHealth.count(rows, table.tableId(), head, warehouses),
                                inherited,
                                rows)))
                .orElse(null);
        if (health != null && (!health.findings().isEmpty() || health.upkeep() == TableHealth.Upkeep.DUE)) {
            needed.add(Reminders.UNHEALTHY);
        }
        if (health != null && health.upkeep() != TableHealth.Upkeep.OFF) {
            needed.add(Reminders.KEPT_UP);
        }
        return needed;
    }
}
