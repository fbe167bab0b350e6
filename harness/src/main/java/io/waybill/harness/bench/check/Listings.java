package io.waybill.harness.bench.check;

import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.Namespace;

/**
 * What is known of the tables that a run creates and drops, to hold listings against. A listing shows each starting table
 * once, each table that was there throughout it, and none that was gone before it began.
 */
public final class Listings {
    private enum State {
        THERE,
        IN_DOUBT,
        GONE
    }

    private final Layout layout;
    private final Findings breaches;

    /** By the number of the create. No name is used twice. */
    private final Map<Namespace, Map<Long, State>> known = new ConcurrentHashMap<>();

    public Listings(Layout layout, Findings breaches) {
        this.layout = layout;
        this.breaches = breaches;
    }

    /** Takes in an operation that has ended. A table's create ends before its drop, in the same process. */
    public void learn(Event event) {
        Operation operation = event.operation();
        if (operation == Operation.CREATE || (operation == Operation.DROP && event.mayHaveLanded())) {
            Event.Effect effect = event.effects().getFirst();
            boolean there = event.done() == (operation == Operation.CREATE);
            State state = !event.done() && event.inDoubt() ? State.IN_DOUBT : there ? State.THERE : State.GONE;
            tablesIn(layout.namespaceOf(effect.table())).put(effect.files().getFirst(), state);
        }
    }

    /** To be called before the drop is sent. */
    public void dropping(Namespace namespace, long created) {
        tablesIn(namespace).put(created, State.IN_DOUBT);
    }

    /** The namespaces in which anything was created. */
    Set<Namespace> namespaces() {
        return known.keySet();
    }

    public void check(Namespace namespace, Supplier<List<String>> listing) {
        Map<Long, State> tables = tablesIn(namespace);
        Map<Long, State> before = Map.copyOf(tables);
        Set<String> shown = new HashSet<>();
        int starting = 0;
        for (String name : listing.get()) {
            if (!shown.add(name)) {
                report(namespace, "shows " + name + " twice");
            } else if (name.startsWith("t")) {
                starting++;
            }
        }
        int expected = layout.namespaces().count(namespace);
        if (starting != expected) {
            report(namespace, "shows " + starting + " of its " + expected + " starting tables");
        }
        before.forEach((created, state) -> {
            String name = Layout.createdBy(created);
            if (state != State.IN_DOUBT
                    && state == tables.get(created)
                    && shown.contains(name) != (state == State.THERE)) {
                report(
                        namespace,
                        state == State.THERE ? "lacks " + name : "shows " + name + ", which was dropped or refused");
            }
        });
    }

    private Map<Long, State> tablesIn(Namespace namespace) {
        return known.computeIfAbsent(namespace, _ -> new ConcurrentHashMap<>());
    }

    private void report(Namespace namespace, String what) {
        breaches.add(Breach.WRONG_LISTING, "A listing of " + namespace + " " + what);
    }
}
