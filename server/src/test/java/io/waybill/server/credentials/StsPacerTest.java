package io.waybill.server.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes and an STS with a token bucket, in steps of a millisecond. A call takes 50 of them. */
class StsPacerTest {
    private static final long MILLI = 1_000_000;
    private static final int SECONDS = 120;
    private static final int QUOTA = 600;

    private final ListMultimap<Long, Runnable> agenda = ArrayListMultimap.create();
    private final Multiset<String> got = HashMultiset.create();
    private long millis;
    private double tokens = QUOTA;
    private int throttled;

    @ParameterizedTest
    @CsvSource({"1, 2", "3, 5", "12, 1", "12, 28"})
    void aCrawlGetsMostOfTheQuotaWastesLittleAndLetsOthersPass(int size, int crawledPerMilli) {
        List<StsPacer> nodes =
                Stream.generate(() -> new StsPacer(0)).limit(size).toList();
        Random random = new Random(1);

        for (; millis < (SECONDS + 10) * 1000; millis++) {
            tokens = Math.min(QUOTA, tokens + QUOTA / 1000.0);
            for (int i = 0; i < crawledPerMilli && millis < SECONDS * 1000; i++) {
                call(nodes.get(random.nextInt(size)), "crawler", 3);
            }
            if (millis % 200 == 0 && millis >= 10_000 && millis < SECONDS * 1000) {
                call(nodes.get(random.nextInt(size)), "job", 3);
            }
            agenda.removeAll(millis).forEach(Runnable::run);
        }

        System.out.printf("%d nodes: %s, %d throttled%n", size, got, throttled);
        assertThat(got.size()).isGreaterThan(QUOTA * SECONDS * 3 / 4);
        assertThat(throttled).isLessThan(got.size() / 10);
        assertThat(got.count("job")).isGreaterThan(5 * (SECONDS - 10) * 98 / 100);
    }

    private void call(StsPacer pacer, String principal, int triesLeft) {
        long wait = triesLeft == 0 ? StsPacer.NEVER : pacer.enter(principal, false, millis * MILLI);
        if (wait != StsPacer.NEVER) {
            agenda.put(millis + wait / MILLI + 25, () -> {
                boolean isServed = tokens >= 1;
                tokens -= isServed ? 1 : 0;
                agenda.put(millis + 25, () -> answer(pacer, principal, isServed, triesLeft - 1));
            });
        }
    }

    private void answer(StsPacer pacer, String principal, boolean isServed, int triesLeft) {
        pacer.leave(principal);
        if (isServed) {
            pacer.succeeded(millis * MILLI);
            got.add(principal);
        } else {
            throttled++;
            pacer.throttled(millis * MILLI);
            call(pacer, principal, triesLeft);
        }
    }
}
