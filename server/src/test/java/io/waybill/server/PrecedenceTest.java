package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.waybill.catalog.events.Announcement;
import io.waybill.catalog.events.Event;
import io.waybill.catalog.events.Event.Kind;
import io.waybill.catalog.names.GrantKeys;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.store.Backlog;
import io.waybill.ledger.store.Backlog.Place;
import io.waybill.protocol.WarehouseId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** Which earlier commands a command rests on, beside those that its rows show. */
class PrecedenceTest {
    private static final WarehouseId SALES = new WarehouseId(7);

    @Test
    void aPrincipalsRemovalsRestOnItsOwnCommitsInEveryWarehouse() {
        Place copy = placeOf("etl", SALES, Kind.APPEND);

        assertThat(copy.isBarrier()).isFalse();
        assertThat(Stream.of(Kind.DELETE, Kind.OVERWRITE, Kind.DROP_TABLE))
                .allMatch(kind -> placeOf("etl", WarehouseId.FIRST, kind).equals(new Place(copy.line(), true)));
        assertThat(placeOf("other", SALES, Kind.DELETE).line()).isNotEqualTo(copy.line());
        assertThat(placeOf("etl", SALES, Kind.REPLACE)).isNull();
    }

    @Test
    void aRemovalAlsoRestsOnEveryonesRecentCommitsButForCompactions() {
        assertThat(placesOf("etl", SALES, Kind.APPEND)).contains(new Place(Backlog.EVERYONE, false));
        assertThat(placesOf("other", WarehouseId.FIRST, Kind.DELETE)).contains(new Place(Backlog.EVERYONE, true));
        assertThat(placesOf("etl", SALES, Kind.REPLACE)).isEmpty();
    }

    @Test
    void withoutPrincipalsEachWarehouseHasALineOfItsOwn() {
        assertThat(placeOf("", SALES, Kind.DELETE).line())
                .isEqualTo(placeOf("", SALES, Kind.APPEND).line())
                .isNotEqualTo(placeOf("", WarehouseId.FIRST, Kind.APPEND).line());
    }

    @Test
    void theVersionOfTheRulesIsOnlyAHintAndAGrantIsNot() {
        Arrivals arrivals = new Arrivals(null, 0, Duration.ZERO);

        assertThat(arrivals.isHint(GrantKeys.version())).isTrue();
        assertThat(arrivals.isHint(GrantKeys.of("etl", SALES, List.of("db"), "orders")))
                .isFalse();
    }

    @Test
    void aGrantRestsOnTheDropsOfItsOwnWarehouseAndALoweringOnNothing() {
        Edit grant = new Edit.Put(GrantKeys.of("carol", SALES, List.of("db"), "orders"), new byte[0]);

        assertThat(restsOnADropIn(SALES, giving(grant))).isTrue();
        assertThat(restsOnADropIn(WarehouseId.FIRST, giving(grant))).isFalse();
        assertThat(Precedence.placesOf(new Command(null, List.of(), List.of(grant))))
                .isEmpty();
    }

    @Test
    void aNewMemberOfAGroupRestsOnTheDropsOfEveryWarehouse() {
        Edit member = new Edit.Put(
                KeyTag.ACCESS.key().tag('m').text("carol").text("readers").pack(), new byte[0]);

        assertThat(restsOnADropIn(SALES, giving(member))).isTrue();
    }

    private static Command giving(Edit edit) {
        Condition lastRevocation =
                new Condition.Absent(KeyTag.ACCESS.key().tag('r').pack());
        return new Command(null, List.of(lastRevocation), List.of(edit));
    }

    private static boolean restsOnADropIn(WarehouseId warehouse, Command command) {
        return placesOf("admin", warehouse, Kind.DROP_TABLE).stream()
                .anyMatch(drop -> Precedence.placesOf(command).contains(new Place(drop.line(), true)));
    }

    private static Place placeOf(String principal, WarehouseId warehouse, Kind kind) {
        return Iterables.getFirst(placesOf(principal, warehouse, kind), null);
    }

    private static List<Place> placesOf(String principal, WarehouseId warehouse, Kind kind) {
        Event event = Event.of(kind, TableIdentifier.of("db", "orders"), null);
        return Precedence.placesOf(new Announcement(warehouse, principal, List.of(event)));
    }
}
