package io.waybill.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A takeover reaches the log after a node has looked at the gap, and before that node's command. */
class LostKeysTest {
    private static final long BOUND = 1000;

    private final Ledger ledger = new MemoryLedger(() -> BOUND);
    private final LostKeys keys = new LostKeys(ledger.rows(), command -> {
        ledger.propose(new Command(null, List.of(), List.of(new Gap(0, 0, BOUND).put())))
                .join();
        return ledger.propose(command);
    });

    @Test
    void aKeyThatItCoversIsRefused() {
        assertThat(proposeMintedAt(BOUND - 1)).isEqualTo(new Verdict.Expired());
    }

    @Test
    void aLaterKeyIsAppliedAndNotStale() {
        assertThat(proposeMintedAt(BOUND)).isEqualTo(new Verdict.Applied());
    }

    private Verdict proposeMintedAt(long millis) {
        Command command = TestCluster.claim(1, Instant.ofEpochMilli(millis));
        return keys.propose(command, command.claim().key()).join();
    }
}
