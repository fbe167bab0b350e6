package io.waybill.catalog.owner;

import com.google.common.collect.Maps;
import io.waybill.catalog.Platform;
import io.waybill.tables.files.CriticalSection;
import io.waybill.tables.files.KeptReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One commit's builds of its tables' next versions. {@link Pipeline} makes one for each commit, and keeps it through all
 * of that commit's attempts.
 *
 * <p>A build begins under its tables' locks, and gives them up if it has to wait ({@link CriticalSection}). It then counts
 * only if no step has joined those tables when it has the locks again, which is as if it had held them throughout. One
 * that is overtaken leaves what it has read to the next. On a hot table each build may lack something new, so in the end
 * a commit may keep the locks while it waits, for a time that its earlier builds have shown to be enough.
 */
final class Builds {
    private static final int MAX_LOST_BUILDS = 3;
    private static final Duration MAX_LOST_TIME = Duration.ofSeconds(1);

    private final TableLocks locks;
    private final Platform platform;
    private KeptReads reads = new KeptReads();
    private @Nullable Map<Lane, Lane.Tip> readOn;
    private int lostBuilds;
    private Duration lostTime = Duration.ZERO;

    Builds(TableLocks locks, Platform platform) {
        this.locks = locks;
        this.platform = platform;
    }

    /**
     * Builds on the lanes' tips, and joins the lanes.
     *
     * @param build returns the work that joins them, which must not wait
     * @return that work's result, or null if the commit needs a new attempt
     */
    <T> @Nullable T run(List<Lane> lanes, Function<Map<Lane, Lane.Tip>, Supplier<T>> build) {
        List<Long> tables = new ArrayList<>(lanes.size());
        for (Lane lane : lanes) {
            tables.add(lane.tableId());
        }
        return locks.holding(tables, unlock -> {
            Map<Lane, Lane.Tip> tips = lanes.size() == 1
                    ? Map.of(lanes.getFirst(), lanes.getFirst().tip())
                    : Maps.toMap(lanes, Lane::tip);
            long beganNanos = platform.nanoTime();
            Hold hold = new Hold(unlock);
            Supplier<T> join = new CriticalSection(hold, readsFor(tips)).run(() -> build.apply(tips));
            if (hold.keep()) {
                return join.get();
            }
            Duration took = Duration.ofNanos(platform.nanoTime() - beganNanos);
            T joined = locks.holding(tables, _ -> isOvertaken(tips) ? null : join.get());
            if (joined == null) {
                lostBuilds++;
                lostTime = lostTime.plus(took);
            }
            return joined;
        });
    }

    private static boolean isOvertaken(Map<Lane, Lane.Tip> tips) {
        return tips.entrySet().stream().anyMatch(it -> it.getKey().hasBeenJoinedSince(it.getValue()));
    }

    /** A writer whose commit has failed may write other files under the same names, so reads do not outlast a failure. */
    private KeptReads readsFor(Map<Lane, Lane.Tip> tips) {
        if (readOn != null && !generationsOf(tips).equals(generationsOf(readOn))) {
            reads = new KeptReads();
        }
        readOn = tips;
        return reads;
    }

    private static Map<Lane, Long> generationsOf(Map<Lane, Lane.Tip> tips) {
        return Maps.transformValues(tips, Lane.Tip::generation);
    }

    /** One build's hold on its locks. Its end and a wait race to settle whether it keeps them. */
    private final class Hold implements CriticalSection.Hold {
        private final Runnable unlock;
        private final AtomicBoolean hasTimer = new AtomicBoolean();
        private final AtomicBoolean isSettled = new AtomicBoolean();

        Hold(Runnable unlock) {
            this.unlock = unlock;
        }

        @Override
        public void beforeWait() {
            if (lostBuilds >= MAX_LOST_BUILDS || lostTime.compareTo(MAX_LOST_TIME) >= 0) {
                giveUpLater();
            } else if (!hasTimer.get()) {
                giveUp();
            }
        }

        @Override
        public void giveUpLater() {
            if (!hasTimer.getAndSet(true)) {
                var _ = platform.after(MAX_LOST_TIME.plus(lostTime.multipliedBy(2)))
                        .thenRun(this::giveUp);
            }
        }

        /** Returns false if it has given the locks up. */
        boolean keep() {
            return !isSettled.getAndSet(true);
        }

        @Override
        public void giveUp() {
            if (!isSettled.getAndSet(true)) {
                unlock.run();
            }
        }
    }
}
