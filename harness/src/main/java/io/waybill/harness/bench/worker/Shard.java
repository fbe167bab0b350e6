package io.waybill.harness.bench.worker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import io.waybill.harness.bench.check.FileFollower;
import io.waybill.harness.bench.check.Listings;
import io.waybill.harness.bench.client.Attempts;
import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Freshness;
import io.waybill.harness.bench.client.Interruption;
import io.waybill.harness.bench.log.Event;
import io.waybill.harness.bench.log.Event.Effect;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.log.Progress;
import io.waybill.harness.bench.log.RunFolder.InFlight;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Run;
import io.waybill.harness.bench.workload.Schedule;
import io.waybill.harness.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.iceberg.exceptions.ValidationException;

/** One process's share of a run. It starts each operation when it is due, whatever became of earlier ones. */
public final class Shard implements Runnable {

    private final Run run;
    private final EngineSummaries summaries;
    private final Workload workload;
    private final Crew crew;
    private final Stage stage;
    private final Admission admission;
    private final Pace pace;
    private final Consumer<Event> log;
    private final Set<Client> busy = ConcurrentHashMap.newKeySet();
    private final Findings errors = new Findings();
    private final LongAdder commits = new LongAdder();
    private final LongAdder loads = new LongAdder();
    private final LongAdder gaveUp = new LongAdder();
    private final LongAdder inFlight = new LongAdder();
    private final LongAdder held = new LongAdder();
    private final ExecutorService duplicates = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService operations = Executors.newVirtualThreadPerTaskExecutor();
    private final Starter starter;
    private final FileFollower follower;
    private final Listings listings;
    private final List<Queue<Effect>> droppable;

    public Shard(Run run, Crew crew, RunClock clock, Pace pace, Consumer<Event> log, Findings breaches) {
        this.pace = pace;
        this.run = run;
        this.summaries = new EngineSummaries(run);
        this.workload = run.driven();
        this.crew = crew;
        this.stage = new Stage(crew.layout(), crew.io(), clock, new Freshness(crew.layout(), breaches), breaches);
        this.admission = new Admission(crew.layout());
        this.log = log;
        this.starter = new Starter(operations, pace.closed() ? Integer.MAX_VALUE : pace.mostInFlight());
        this.follower = new FileFollower(crew.io(), breaches, duplicates);
        this.listings = new Listings(crew.layout(), breaches);
        this.droppable = workload.groups().stream()
                .<Queue<Effect>>map(_ -> new ConcurrentLinkedQueue<>())
                .toList();
    }

    /** Returns once the last operation and the last late duplicate have ended. */
    @Override
    public void run() {
        try (duplicates;
                operations;
                ExecutorService dispatchers = Executors.newCachedThreadPool()) {
            crew.dispatches().forEach(dispatch -> dispatchers.execute(() -> dispatch(dispatch)));
        }
    }

    public InFlight inFlight() {
        return new InFlight(pace.mostInFlight(), pace.closed() ? 0 : held.sum() + starter.heldByLimit());
    }

    public long loadsFollowed() {
        return follower.followed();
    }

    public Progress progress() {
        return new Progress(
                commits.sum(),
                loads.sum(),
                inFlight.sum(),
                gaveUp.sum(),
                stage.breaches().count());
    }

    public Findings errors() {
        return errors;
    }

    private void dispatch(Crew.Dispatch dispatch) {
        int allSlots = pace.slots(workload.groups().get(dispatch.group()).peakRate() / workload.peakRate());
        Semaphore slots = new Semaphore(allSlots);
        long stop = pace.closed() ? Workload.micros(workload.durationSeconds()) : Long.MAX_VALUE;
        for (Schedule schedule = dispatch.schedule();
                schedule.hasNext() && stage.clock().micros() < stop; ) {
            Arrival arrival = requireNonNull(schedule.next());
            Client client = crew.clientFor(arrival);
            if (client != null && dispatch.takes(arrival)) {
                stage.clock().sleepUntil(arrival.startMicros());
                if (!run.mode().oneEach() || busy.add(client)) {
                    start(arrival, slots, () -> {
                        record(perform(
                                pace.closed() ? arrival.dueAt(stage.clock().micros()) : arrival, client));
                        busy.remove(client);
                    });
                }
            }
        }
        slots.acquireUninterruptibly(allSlots);
    }

    private void start(Arrival arrival, Semaphore slots, Runnable operation) {
        if (!slots.tryAcquire()) {
            held.increment();
            slots.acquireUninterruptibly();
        }
        starter.start(arrival.startMicros(), () -> {
            inFlight.increment();
            try {
                operation.run();
            } finally {
                inFlight.decrement();
                slots.release();
            }
        });
    }

    private Event perform(Arrival arrival, Client client) {
        long started = stage.clock().micros();
        SplittableRandom random = new SplittableRandom(arrival.seed());
        Habits habits = workload.groups().get(arrival.group()).habits();
        Attempts attempts = new Attempts(
                habits,
                stage.clock().nanosAt(arrival.dueMicros()),
                random.split(),
                stage.breaches(),
                duplicates,
                follower);
        if (arrival.operation() == Operation.COMPACTION) {
            attempts.takeBeforeEachCommit(Duration.ofMillis(run.mode().rewriteMillis()));
        }
        EngineSummaries.Summary summary = summaries.of(workload.groups().get(arrival.group()), arrival);
        Errand errand = switch (arrival.operation()) {
            case LOAD -> new Load(stage, client, arrival.tables().getFirst());
            case LIST, CREATE, DROP ->
                NamespaceErrand.of(
                        stage.layout(),
                        listings,
                        crew.sessionOf(arrival.group()),
                        arrival,
                        droppable.get(arrival.group()));
            case OLD_RETRY -> OldRetry.draw(stage, run, crew.sessionOf(arrival.group()), arrival, random);
            default ->
                new Commit(
                        stage,
                        client,
                        arrival,
                        workload.groups().get(arrival.group()).output(),
                        summary.entries(),
                        random);
        };
        Result result = attempt(arrival, errand, attempts);
        if (result != Result.GAVE_UP) {
            summary.onDecided().run();
        }
        OptionalLong acknowledged = attempts.acknowledgedNanos();
        return new Event(
                arrival.id(),
                arrival.group(),
                arrival.worker(),
                errand.operation(),
                arrival.dueMicros(),
                pace.closed() ? started : started + arrival.dueMicros() - arrival.startMicros(),
                stage.clock().microsAt(acknowledged.orElseGet(System::nanoTime)),
                acknowledged.isPresent() ? Result.DONE : result,
                attempts.inDoubt(),
                attempts.restarted(),
                attempts.commitRequests(),
                attempts.replyBytes(),
                errand.effects());
    }

    private Result attempt(Arrival arrival, Errand errand, Attempts attempts) {
        if (!attempts.timeLeft().isPositive()) {
            return Result.GAVE_UP;
        }
        try {
            admission.run(
                    arrival.operation().isOnNamespace() ? List.of() : arrival.tables(),
                    run.runsStock(workload.groups().get(arrival.group())),
                    attempts,
                    () -> attempts.govern(errand));
            return Result.DONE;
        } catch (ValidationException _) {
            return Result.REFUSED;
        } catch (Interruption.GaveUp _) {
            return Result.GAVE_UP;
        } catch (RuntimeException e) {
            Group.Client client = workload.groups().get(arrival.group()).client();
            errors.add(
                    Workload.spell(client) + " " + Workload.spell(errand.operation()) + ": " + kindOf(e),
                    String.valueOf(e.getMessage()));
            return Result.GAVE_UP;
        }
    }

    /** Iceberg's client has one exception for a timeout, a broken connection and a last refusal. */
    private static String kindOf(RuntimeException failure) {
        return Throwables.getCausalChain(failure).stream()
                .map(cause -> cause.getClass().getSimpleName())
                .distinct()
                .collect(joining(" from "));
    }

    private void record(Event event) {
        log.accept(event);
        listings.learn(event);
        if (event.operation() == Operation.CREATE && event.done()) {
            droppable.get(event.group()).addAll(event.effects());
        }
        if (!run.counts(event.group())) {
            return;
        }
        if (event.result() == Result.GAVE_UP) {
            gaveUp.increment();
        } else if (event.done()) {
            (event.operation().isCommit() ? commits : loads).increment();
        }
    }
}
