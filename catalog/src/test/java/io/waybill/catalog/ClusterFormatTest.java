package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterFormatTest {
    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);

    @Test
    void risesOnlyOnceEveryMemberKnowsANewerOne() {
        assertThat(inForceAfterStarting("n1", 3)).isEqualTo(1);
        assertThat(inForceAfterStarting("n2", 2)).isEqualTo(1);
        assertThat(inForceAfterStarting("n3", 3)).isEqualTo(2);
        assertThat(inForceAfterStarting("n2", 3)).isEqualTo(3);
    }

    @Test
    void aNodeCanGoBackUntilItHasRisen() {
        start("n1", 2);
        assertThat(start("n1", 1).problem()).isNull();
        start("n2", 2);
        assertThat(inForceAfterStarting("n3", 2)).isEqualTo(1);

        start("n1", 2);

        ClusterFormat downgraded = start("n1", 1);
        assertThat(ClusterFormat.inForce(ledger.rows())).isEqualTo(2);
        assertThat(downgraded.problem()).contains("format 2", "up to 1");
    }

    /** It knows format 2, and would ignore newer rows, such as those of the keys that another cluster decided. */
    @Test
    void release60f72f1dDoesNotServeAnUpgradedCluster() {
        ClusterFormat upgraded = new ClusterFormat(ledger, "n1", ClusterFormat.NEWEST);
        upgraded.negotiate(Set.of("n1"));
        upgraded.negotiate(Set.of("n1"));

        assertThat(new ClusterFormat(ledger, "n1", 2).problem()).contains("Install a newer release");
    }

    @Test
    void aFounderLeavesTheFirstFormatAloneOnlyIfItHasHeardThatAllCan() {
        ClusterFormat founder = new ClusterFormat(ledger, "n1", ClusterFormat.NEWEST);
        Set<String> all = Set.of("n1", "n2", "n3");

        founder.leaveFirst(all, Set.of("n1", "n2")).join();
        assertThat(ClusterFormat.inForce(ledger.rows())).isEqualTo(1);

        founder.leaveFirst(all, all).join();
        assertThat(ClusterFormat.inForce(ledger.rows())).isEqualTo(2);
    }

    private long inForceAfterStarting(String node, long newest) {
        start(node, newest);
        return ClusterFormat.inForce(ledger.rows());
    }

    private ClusterFormat start(String node, long newest) {
        ClusterFormat format = new ClusterFormat(ledger, node, newest);
        format.negotiate(Set.of("n1", "n2", "n3"));
        format.negotiate(Set.of("n1", "n2", "n3"));
        return format;
    }
}
