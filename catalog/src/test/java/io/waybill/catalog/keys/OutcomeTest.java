package io.waybill.catalog.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Packer;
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
    void anExpiredKeyThatAnEarlierReleaseStoredForCannotTellIsReadAsThat() {
        byte[] record = new Packer()
                .tag('R')
                .tag(Problem.KEY_EXPIRED.ordinal())
                .text("Cannot tell: Run 2 has no record")
                .pack();

        assertThat(Outcome.read(record)).isEqualTo(CANNOT_TELL);
    }

    @Test
    void theLookUpOfCannotTellHasNoStatusThatAClientCouldReadAsADuplicate() {
        assertThat(CANNOT_TELL.describe())
                .hasToString("{\"outcome\":\"cannot-tell\",\"message\":\"Run 2 has no record\"}");
    }
}
