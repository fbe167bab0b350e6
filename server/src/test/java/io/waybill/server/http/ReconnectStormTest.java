package io.waybill.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconnectStormTest {
    private final ReconnectStorm storm = new ReconnectStorm();

    @ParameterizedTest
    @CsvSource({"false, 1000, 0", "true, 32, 0", "true, 42, 20", "true, 100000, 1024"})
    void onlyManyHangUpsAtALoopThatStaysBehindCostRefusals(boolean isBehind, int hangUps, long refusals) {
        IntStream.range(0, 3).forEach(_ -> storm.noteLoop(isBehind, 0));
        IntStream.range(0, hangUps).forEach(_ -> storm.noteHangUp());
        storm.noteLoop(false, SECONDS.toNanos(1));

        assertThat(refusals()).isEqualTo(refusals);
    }

    @Test
    void nothingIsRefusedOnceTheLoopHasKeptUpForTwoSeconds() {
        IntStream.range(0, 3).forEach(_ -> storm.noteLoop(true, 0));
        IntStream.range(0, 1000).forEach(_ -> storm.noteHangUp());
        storm.noteLoop(false, SECONDS.toNanos(2));

        assertThat(refusals()).isZero();
    }

    @Test
    void theHangUpsThatPiledUpDuringAPauseCostNoRefusal() {
        storm.noteLoop(true, SECONDS.toNanos(12));
        IntStream.range(0, 1000).forEach(_ -> storm.noteHangUp());
        storm.noteLoop(true, SECONDS.toNanos(13));
        IntStream.range(0, 1000).forEach(_ -> storm.noteHangUp());

        assertThat(refusals()).isZero();
    }

    private long refusals() {
        return IntStream.range(0, 5000).filter(_ -> storm.refusesNext()).count();
    }
}
