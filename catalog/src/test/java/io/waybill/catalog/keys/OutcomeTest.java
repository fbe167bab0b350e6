package io.waybill.catalog.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Unpacker;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OutcomeTest {
    private static final Outcome CANNOT_TELL = Outcome.refused(Refusal.cannotTell("Run 2 has no record"));

    @ParameterizedTest
    @EnumSource
    void everyRefusalIsReadAsItWasRecorded(Problem problem) {
        Outcome refused = new Outcome.Refused(problem, "Why not", null);

        assertThat(Outcome.read(refused.pack())).isEqualTo(refused);
    }

    @Test
    void aNodeOfAnEarlierReleaseReadsCannotTellAsAnExpiredKey() {
        Unpacker record = new Unpacker(CANNOT_TELL.pack());

        assertThat((char) record.tag()).isEqualTo('R');
        assertThat(Problem.values()[record.tag()]).isEqualTo(Problem.KEY_EXPIRED);
        assertThat(record.text()).isEqualTo("Cannot tell: Run 2 has no record");
        assertThat(record.hasMore()).isFalse();
    }

    @Test
    void theLookUpOfCannotTellHasNoStatusThatAnEarlierClientWouldReadAsADuplicate() {
        assertThat(CANNOT_TELL.describe())
                .hasToString("{\"outcome\":\"cannot-tell\",\"message\":\"Run 2 has no record\"}");
    }
}
