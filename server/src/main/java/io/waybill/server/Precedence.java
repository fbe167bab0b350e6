package io.waybill.server;

import io.waybill.catalog.events.Announcement;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.events.Event.Kind;
import io.waybill.ledger.Command;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Place;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.security.RuleRows;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Which earlier changes a command rests on, though none of its conditions shows it. A promotion that kept it without them would make
 * a state that nobody had meant.
 *
 * <ul>
 *   <li>A job may remove rows because it has just copied them. So a removal rests on its principal's changes, but for compactions, which
 *       bring no rows. Without principals, a warehouse's writers count as one. Nothing shows that two principals are one job, so it also
 *       rests on everyone's changes, but only while those are recent. Otherwise one file that stays away would stop every team.
 *   <li>A grant or a namespace's property is meant for the tables that have its names now, as they are set up now. So it rests on its
 *       warehouse's changes of names, properties and refs. A new member of a group rests on all changes of names.
 * </ul>
 *
 * <p>What takes access away rests on nothing.
 */
final class Precedence {
    private static final Object ALL_NAMES = new Object();
    private static final Set<Kind> REMOVALS = EnumSet.of(Kind.DELETE, Kind.OVERWRITE, Kind.DROP_TABLE);

    /** A register may overwrite. */
    private static final Set<Kind> CHANGES_OF_NAMES = EnumSet.of(
            Kind.RENAME_TABLE,
            Kind.DROP_TABLE,
            Kind.UNREGISTER_TABLE,
            Kind.REGISTER_TABLE,
            Kind.RENAME_VIEW,
            Kind.DROP_VIEW,
            Kind.REGISTER_VIEW,
            Kind.DROP_NAMESPACE);

    private record SetUp(WarehouseId warehouse) {}

    private Precedence() {}

    static List<Place> placesOf(Command command) {
        List<Place> places = new ArrayList<>(1);
        Announcement.in(command).ifPresent(change -> places.addAll(placesOf(change)));
        RuleRows.grantsGivenBy(command).forEach(warehouse -> places.add(new Place(new SetUp(warehouse), true)));
        if (RuleRows.addsAMember(command)) {
            places.add(new Place(ALL_NAMES, true));
        }
        return places;
    }

    static List<Place> placesOf(Announcement change) {
        List<Event> events = change.events();
        List<Place> places = new ArrayList<>(1);
        if (events.stream().anyMatch(event -> event.kind() != Kind.REPLACE)) {
            // A table's replacement and a rollback show only as a ref that has moved.
            boolean removes =
                    events.stream().anyMatch(event -> REMOVALS.contains(event.kind()) || alters(event, "-ref"));
            places.add(new Place(change.principal().isEmpty() ? change.warehouse() : change.principal(), removes));
            places.add(new Place(Backlog.EVERYONE, removes));
        }
        boolean changesNames = events.stream().anyMatch(event -> CHANGES_OF_NAMES.contains(event.kind()));
        if (changesNames) {
            places.add(new Place(ALL_NAMES, false));
        }
        if (changesNames || events.stream().anyMatch(event -> alters(event, "-property") || alters(event, "-ref"))) {
            places.add(new Place(
                    new SetUp(change.warehouse()),
                    events.stream().anyMatch(event -> event.kind() == Kind.UPDATE_NAMESPACE)));
        }
        return places;
    }

    private static boolean alters(Event event, String what) {
        return event.alterations().stream().anyMatch(it -> it.action().endsWith(what));
    }
}
