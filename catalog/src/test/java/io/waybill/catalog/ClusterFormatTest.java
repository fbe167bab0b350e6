package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterFormatTest {
    private static final Set<String> MEMBERS = Set.of("n1", "n2", "n3");

    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);

    @Test
    void risesOnlyOnceEveryMemberKnowsANewerOne() {
        assertThat(inForceAfterStarting("n1", 5)).isEqualTo(3);
        assertThat(inForceAfterStarting("n2", 4)).isEqualTo(3);
        assertThat(inForceAfterStarting("n3", 5)).isEqualTo(4);
        assertThat(inForceAfterStarting("n2", 5)).isEqualTo(5);
    }

    @Test
    void aNodeCanGoBackUntilItHasRisen() {
        start("n1", 4);
        assertThat(start("n1", 3).problem()).isNull();
        start("n2", 4);
        assertThat(inForceAfterStarting("n3", 4)).isEqualTo(3);

        start("n1", 4);

        ClusterFormat downgraded = start("n1", 3);
        assertThat(inForce()).isEqualTo(4);
        assertThat(downgraded.problem()).contains("format 4", "up to 3");
    }

    /** Release 0.4.0 knows format 2, and would ignore newer rows, such as those of the keys that another cluster decided. */
    @Test
    void oneNodeShutsOutReleasesThatAreNoLongerServed() {
        new ClusterFormat(ledger, "n1").negotiate(MEMBERS).join();

        assertThat(FormatLevel.inForce(ledger.rows())).isEqualTo(FormatLevel.OLDEST_SERVED);
        assertThat(new ClusterFormat(ledger, "n2", 2).problem()).contains("Install a newer release");
    }

    @Test
    void risesThoughTheLastTwoMembersStartAtOnce() {
        start("n1", 4);
        CompletableFuture<Void> release = new CompletableFuture<>();
        Ledger held = new ForwardingLedger(ledger) {
            @Override
            public CompletableFuture<Verdict> propose(Command command) {
                return release.thenCompose(_ -> ledger.propose(command));
            }
        };
        CompletableFuture<Void> second = new ClusterFormat(held, "n2", 4).negotiate(MEMBERS);
        assertThat(inForceAfterStarting("n3", 4)).isEqualTo(3);

        release.complete(null);
        second.join();

        assertThat(inForce()).isEqualTo(4);
    }

    private long inForceAfterStarting(String node, long newest) {
        start(node, newest);
        return inForce();
    }

    private long inForce() {
        return FormatLevel.numberIn(ledger.rows().get(FormatLevel.key()));
    }

    private ClusterFormat start(String node, long newest) {
        ClusterFormat format = new ClusterFormat(ledger, node, newest);
        format.negotiateOnce(MEMBERS).join();
        return format;
    }
}
