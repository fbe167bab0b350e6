package io.waybill.server.security;

import io.waybill.catalog.Principal;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.events.Events;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.security.Grant.Level;
import io.waybill.tables.files.Parallel;
import java.util.function.Predicate;

/** Shows a principal the events of the tables, views and namespaces that it may load now. */
record EventFilter(RuleBook rules, WarehouseId warehouse, Principal principal) implements Events.Access {
    @Override
    public Predicate<Event.Name> readable() {
        Rules current = Parallel.await(rules.current());
        var _ = current.require(principal, Level.NONE, Scope.whole(warehouse));
        return it -> current.allows(
                principal,
                it.name().isEmpty() ? Level.NONE : Level.READ,
                new Scope(warehouse, it.namespace(), it.name()));
    }
}
