package io.waybill.catalog.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.upkeep.Traffic.Commit;
import org.junit.jupiter.api.Test;

/** Whom a turn keeps waiting. {@link YieldingModelTest} covers when it comes. */
class LeaseTest {
    private static final long YIELD = 90_000;
    private static final Lease.Holder WORKER = new Lease.Holder("worker", "upkeep", "");

    /** Of a table that has long been idle. */
    private final Lease lease = new Lease(0, -10 * YIELD, YIELD);

    @Test
    void aTurnHoldsOnlyTheLoadsThatMayBeginAStatementAndNotForLong() {
        lease.committed("sink", Commit.APPEND, 0);
        lease.committed("trino", Commit.STATEMENT, 0);
        beginTurn(false);

        assertThat(lease.loading("sink", 1)).isNull();
        assertThat(lease.loading("upkeep", 1)).isNull();
        assertThat(lease.committing("trino", Commit.STATEMENT, 1)).isNull();
        assertThat(lease.loading("newcomer", 1)).isNotNull();
        Lease.Hold hold = lease.loading("trino", 1000);
        assertThat(hold.limit()).hasSeconds(4);
        assertThat(lease.loading("trino", 5000)).isNull();

        lease.committed("upkeep", Commit.OTHER, 5000);
        assertThat(hold.end()).isDone();
    }

    @Test
    void aHolderThatInsistsHoldsAllCommitsButAppends() {
        beginTurn(true);

        assertThat(lease.committing("sink", Commit.APPEND, 1)).isNull();
        assertThat(lease.committing("upkeep", Commit.OTHER, 1)).isNull();
        assertThat(lease.committing("sink", Commit.OTHER, 1)).isNotNull();
        assertThat(lease.committing("trino", Commit.STATEMENT, 5000)).isNull();
    }

    @Test
    void aKilledWorkersLeaseLapsesWithItsTurn() {
        beginTurn(false);
        Lease.Holder next = new Lease.Holder("next", "another", "");
        var turn = lease.turn(0);

        assertThat(lease.take(next, true, 15_000)).isFalse();
        assertThat(lease.take(next, false, 15_001)).isTrue();
        assertThat(turn).isDone();
    }

    @Test
    void aNewOwnerOfABusyTableWaitsOutTheStatementsThatItHasNotSeenBegin() {
        Lease afterFailover = new Lease(0, -1000, YIELD);

        assertThat(afterFailover.waitAt(YIELD - 1)).isEqualTo(Lease.Wait.SPACING);
        assertThat(afterFailover.waitAt(YIELD)).isEqualTo(Lease.Wait.NONE);
    }

    private void beginTurn(boolean insists) {
        assertThat(lease.take(WORKER, true, 0)).isTrue();
        assertThat(lease.askForTurn(false, insists, 0)).isEqualTo(Lease.Wait.NONE);
    }
}
