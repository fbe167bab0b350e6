package io.waybill.ledger.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadFactory;

/** Repeats tasks, each on a thread of its own. A scheduled pool would wake a second thread at each run. */
final class Chores {
    private final ThreadFactory threads =
            Thread.ofPlatform().daemon().name("raft-chore-", 0).factory();
    private final CountDownLatch stopped = new CountDownLatch(1);

    void repeat(Duration pause, Runnable chore) {
        threads.newThread(() -> {
                    for (Duration wait = Duration.ZERO;
                            !Uninterruptibles.awaitUninterruptibly(stopped, wait);
                            wait = pause) {
                        chore.run();
                    }
                })
                .start();
    }

    /** A run that is under way goes on to its end. */
    void stop() {
        stopped.countDown();
    }
}
