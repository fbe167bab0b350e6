package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Weather.Fault.FORGOTTEN_RECORD;
import static io.waybill.catalog.simulation.Weather.Fault.LAGGING_REPLICA;
import static io.waybill.catalog.simulation.Weather.Fault.PREEMPTION;
import static io.waybill.catalog.simulation.Weather.Fault.REORDERED_COMMAND;
import static io.waybill.catalog.simulation.Weather.Fault.REPEATED_COMMAND;
import static io.waybill.catalog.simulation.Weather.Fault.UNKNOWN_OUTCOME;

import io.waybill.ledger.Command;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.NonBlocking;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.LoneLedger;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** One node's ledger: the real state machine, following the log as badly as {@link Ledger}'s contract allows. */
final class SimulatedLedger extends LoneLedger {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final World world;
    private final Scheduler scheduler;
    private final Scheduler.Machine node;
    private final Replica replica;
    private final int start;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private final double tripMillis;
    private final double pauseMillis;
    private int readers;
    private long lastArrivalNanos;
    private long stalledUntilMillis;
    private long cutOffUntilMillis;

    /** Starts from any earlier position, as a node does after a crash. */
    SimulatedLedger(World world, Scheduler.Machine node) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.node = node;
        tripMillis = scheduler.pick(List.of(0.3, 1.0, 8.0));
        pauseMillis = scheduler.pick(List.of(0.3, 3.0));
        start = world.log.start();
        replica = world.log.newReplica();
        // A restored node serves only once its log has dated the restore.
        applyThrough(scheduler.random.nextInt(start == 0 ? 0 : start + 1, world.log.lastIndex() + 1));
        stalledUntilMillis = scheduler.millis() + scheduler.delay(20).toMillis();
        world.log.follow(_ -> node.schedule(scheduler.delay(tripMillis), this::catchUp));
    }

    int appliedIndex() {
        return start + verdicts.size();
    }

    void cutOff(Duration time) {
        cutOffUntilMillis = scheduler.millis() + time.toMillis();
    }

    @Override
    public CompletableFuture<Verdict> propose(Command command) {
        byte[] bytes = Commands.encode(command);
        CompletableFuture<Verdict> verdict = bounded();
        if (isCutOff() || world.weather.strikes(UNKNOWN_OUTCOME)) {
            node.schedule(scheduler.delay(100), () -> fail(verdict));
            if (scheduler.chance(0.6)) {
                // One in ten is held for so long that it arrives in the next burst, hours later.
                long heldMillis = scheduler.chance(0.1) ? 180_000 : Math.max(0, cutOffUntilMillis - scheduler.millis());
                world.outside.schedule(scheduler.delay(100).plusMillis(heldMillis), () -> append(bytes));
            }
            return verdict;
        }
        // A command that has left arrives even if its node dies.
        world.outside.schedule(travel(), () -> {
            int index = append(bytes);
            boolean repeated = world.weather.strikes(REPEATED_COMMAND);
            if (!repeated || scheduler.chance(0.5)) {
                report(index, verdict);
            }
            if (repeated) {
                world.outside.schedule(scheduler.delay(50), () -> report(append(bytes), verdict));
            }
        });
        return verdict;
    }

    @Override
    public CompletableFuture<Void> sync() {
        CompletableFuture<Void> synced = bounded();
        if (!isCutOff()) {
            world.outside.schedule(scheduler.delay(0.5), () -> {
                world.log.tick();
                onceCaughtUp(() -> synced.complete(null));
            });
        }
        return synced;
    }

    @Override
    public Rows rows() {
        return new Rows() {
            @Override
            public byte[] get(byte[] key) {
                mayReachDisk();
                return drifted().rows().get(key);
            }

            @Override
            public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                read(rows -> {
                    rows.scan(from, to, visitor);
                    return true;
                });
            }

            @Override
            public long stamp(int family) {
                Rows rows = drifted().rows();
                return world.weather.strikes(FORGOTTEN_RECORD) ? NO_STAMP : rows.stamp(family);
            }

            @Override
            public byte[] note(byte[] key) {
                mayReachDisk();
                return drifted().rows().note(key);
            }
        };
    }

    @Override
    public <T> T read(Function<Rows, T> reader) {
        drifted();
        readers++;
        try {
            return replica.read(reader);
        } finally {
            readers--;
        }
    }

    @Override
    public KeyRecord record(UUID key) {
        return drifted().record(key);
    }

    @Override
    public long now() {
        return drifted().timeMillis();
    }

    @Override
    public long restoredAtMillis() {
        return replica.restoredAtMillis();
    }

    private void mayReachDisk() {
        if (world.weather.strikes(FORGOTTEN_RECORD)) {
            NonBlocking.leave();
        }
    }

    /** Threads switch only where they wait, so every read is a chance for other threads, and the rows, to move on. */
    private Replica drifted() {
        if (world.weather.strikes(PREEMPTION) && SteppedThread.mayWait()) {
            node.preempt(scheduler.delay(pauseMillis));
        }
        if (readers == 0 && isFollowing() && appliedIndex() < world.log.lastIndex() && scheduler.chance(0.2)) {
            applyThrough(appliedIndex() + 1);
        }
        return replica;
    }

    /** What is still on its way at a restore reaches no log, and its node is dead. */
    private int append(byte[] command) {
        return world.log.start() == start ? world.log.append(command) : 0;
    }

    private Duration travel() {
        if (world.weather.strikes(REORDERED_COMMAND)) {
            return scheduler.delay(20);
        }
        lastArrivalNanos = Math.max(
                lastArrivalNanos, node.nanoTime() + scheduler.delay(tripMillis).toNanos());
        return Duration.ofNanos(lastArrivalNanos - node.nanoTime());
    }

    private void report(int index, CompletableFuture<Verdict> verdict) {
        onceCaughtUp(() -> verdict.complete(verdicts.get(index - start - 1)));
    }

    /** Runs a task once the replica has all that is in the log now. */
    private void onceCaughtUp(Runnable wake) {
        waiters.add(wake);
        node.schedule(scheduler.delay(tripMillis), this::catchUp);
    }

    private void catchUp() {
        if (isFollowing() && world.weather.strikes(LAGGING_REPLICA)) {
            stalledUntilMillis = scheduler.millis() + scheduler.delay(30).toMillis();
        }
        if (!isFollowing()) {
            long until = Math.max(stalledUntilMillis, cutOffUntilMillis);
            node.schedule(Duration.ofMillis(until - scheduler.millis()), this::catchUp);
            return;
        }
        applyThrough(world.log.lastIndex());
        List<Runnable> due = List.copyOf(waiters);
        waiters.clear();
        due.forEach(Runnable::run);
    }

    private void applyThrough(long index) {
        while (appliedIndex() < index) {
            verdicts.addAll(replica.apply(List.of(world.log.entry(appliedIndex() + 1))));
        }
    }

    private boolean isFollowing() {
        return !isCutOff() && scheduler.millis() >= stalledUntilMillis;
    }

    private boolean isCutOff() {
        return scheduler.millis() < cutOffUntilMillis;
    }

    private <T> CompletableFuture<T> bounded() {
        CompletableFuture<T> future = new CompletableFuture<>();
        node.schedule(PATIENCE, () -> fail(future));
        return future;
    }

    private static void fail(CompletableFuture<?> future) {
        if (!future.isDone()) {
            future.completeExceptionally(new UnavailableException("No majority answered"));
        }
    }
}
