package io.waybill.catalog.warehouses;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.warehouses.FirstLocations.Home;
import io.waybill.catalog.warehouses.FirstLocations.Location;
import io.waybill.catalog.warehouses.FirstLocations.Settings;
import io.waybill.ledger.Command;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Where a cluster's home is, while its nodes are restarted into another. */
class FirstLocationsTest {
    private final Set<String> members = new HashSet<>(Set.of("n1", "n2"));
    private Runnable beforeProposal = () -> {};

    private final Ledger ledger = new ForwardingLedger(new MemoryLedger(() -> 1)) {
        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            Runnable rival = beforeProposal;
            beforeProposal = () -> {};
            rival.run();
            return super.propose(command);
        }

        @Override
        public String cluster() {
            return "a";
        }
    };

    @Test
    void itHasNoAddressUntilTheLastMemberHasMoved() {
        declare("n1", "old", 1);
        assertThat(declare("n2", "old", 1).move()).isZero();

        Home between = declare("n1", "new", 2);
        assertThat(between.places()).containsExactly("new", "old");
        assertThat(between.addresses()).isEmpty();
        assertThat(declare("n2", "old", 1)).isEqualTo(between);

        Home after = declare("n2", "new", 2);
        assertThat(after.addresses()).containsExactly(2L);
        assertThat(List.of(between.move(), after.move())).containsExactly(1L, 2L);
    }

    @Test
    void aMemberThatNeverMovesCountsUntilItIsRemoved() {
        declare("n2", "old", 1);
        assertThat(declare("n1", "new", 2).addresses()).isEmpty();

        members.remove("n2");

        assertThat(declare("n1", "new", 2).addresses()).containsExactly(2L);
    }

    @Test
    void membersThatReachOnePlaceByTwoEndpointsAreBothRecordedThoughTheyDeclareAtOnce() {
        beforeProposal = () -> declare("n2", "lake", 2);

        assertThat(declare("n1", "lake", 1).addresses()).containsExactly(1L, 2L);
    }

    private Home declare(String member, String place, long address) {
        Settings settings = new Settings(member, List.of(new Location(place, place)), List.of(address));
        FirstLocations.declare(ledger, settings, members, true).join();
        return Home.in(ledger.rows());
    }
}
