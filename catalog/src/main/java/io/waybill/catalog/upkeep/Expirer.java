package io.waybill.catalog.upkeep;

import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.names.Namespaces;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Pipeline;
import io.waybill.ledger.Ledger;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Expires snapshots where a table, a namespace above it or the catalog asks for that. The {@link Janitor} calls it, and
 * each {@link Expiry} queues in the {@link Pipeline} with the table's commits. An expiry lands only if the table still
 * has its name and the inherited settings are as they were read.
 */
public final class Expirer {
    /** One table with a long history must not keep the others, or a caller, waiting for longer. */
    private static final Duration TIME_PER_TABLE = Duration.ofSeconds(15);

    private final Ledger ledger;
    private final Pipeline pipeline;

    public Expirer(Ledger ledger, Pipeline pipeline) {
        this.ledger = ledger;
        this.pipeline = pipeline;
    }

    /** Visits the tables that a namespace or the catalog tells to expire, which need no commit to become due. */
    void forEachInheritor(Consumer<Changed> visitor) {
        Namespaces.forEach(ledger.rows(), namespace -> {
            if (Managed.in(namespace, ledger.rows()).passesOnRetention()) {
                Names.forEachTable(ledger.rows(), namespace, (name, id) -> visitor.accept(new Changed(id, name)));
            }
        });
    }

    /**
     * Expires what is due, and returns whether more may become so with time alone.
     *
     * @param basis gets the name and the inherited settings as conditions, on which both the expiry and the answer rest
     */
    public boolean expire(Changed changed, Transaction basis) {
        long tableId = changed.tableId();
        // A dropped table stays as it is, in case it is brought back or registered elsewhere.
        if (!Objects.equals(Names.tableId(basis.get(Names.key(changed.name()))), tableId)) {
            return false;
        }
        Managed managed =
                new Managed(ledger.rows(), Inherited.fixed(basis, changed.name().namespace()));
        TableState table = pipeline.committed(tableId);
        if (table == null
                || table.list(ListKind.SNAPSHOTS).size() <= 1
                || managed.retention(table.definition()) == null) {
            return false;
        }
        long deadline = ledger.now() + TIME_PER_TABLE.toMillis();
        Expiry expiry;
        do {
            expiry = new Expiry(pipeline.preview(tableId), ledger.rows(), managed::retention, managed::collects);
        } while (expiry.isDue()
                && pipeline.maintain(tableId, expiry, basis.conditions()) != null
                && expiry.hasMore()
                && ledger.now() < deadline);
        return true;
    }
}
