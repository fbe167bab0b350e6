package io.waybill.catalog;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** A platform whose timers fire when a test moves its time, however slow the machine. Brief pauses pass by themselves. */
public final class ManualClock extends ForwardingPlatform {
    private static final Duration BRIEF = Duration.ofMillis(10);

    private final AtomicLong nanos = new AtomicLong();
    private final List<Timer> timers = new CopyOnWriteArrayList<>();

    private record Timer(long dueNanos, CompletableFuture<Void> fired) {}

    public void advance(Duration time) {
        long now = nanos.addAndGet(time.toNanos());
        timers.stream().filter(timer -> timer.dueNanos <= now).forEach(timer -> timer.fired.complete(null));
    }

    public int runningTimers() {
        timers.removeIf(timer -> timer.fired.isDone());
        return timers.size();
    }

    @Override
    public CompletableFuture<Void> after(Duration delay) {
        if (delay.compareTo(BRIEF) < 0) {
            return super.after(delay);
        }
        Timer timer = new Timer(nanos.get() + delay.toNanos(), new CompletableFuture<>());
        timers.add(timer);
        return timer.fired;
    }

    @Override
    public long nanoTime() {
        return nanos.get();
    }
}
