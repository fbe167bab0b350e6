package io.waybill.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Reply;
import io.waybill.protocol.Problem;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OverflowTest {
    private static final Reply FULL = Reply.error(Problem.OVERLOADED, "No room");

    private final Overflow overflow = new Overflow(1);

    @Test
    void theFirstOfACrowdComeBackSoonAndTheRestLater() {
        List<Integer> seconds = Stream.generate(() -> Scheduler.secondsAway(overflow.appoint(FULL)))
                .limit(5000)
                .toList();

        assertThat(seconds).startsWith(1).contains(2);
    }

    @Test
    void anAppointmentFromALineStandsAndOtherRepliesGetNone() {
        Reply booked = FULL.with(Scheduler.RETRY_AFTER, 7);
        Reply failed = Reply.error(Problem.UNAVAILABLE, "No leader");

        assertThat(overflow.appoint(booked)).isSameAs(booked);
        assertThat(overflow.appoint(failed)).isSameAs(failed);
    }
}
