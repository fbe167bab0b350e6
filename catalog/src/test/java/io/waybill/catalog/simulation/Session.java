package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Weather.Fault.REPEATED_REQUEST;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Keys;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One client's way to the cluster. It resends until it has a final reply, and shows every reply to the checker. */
final class Session {
    private final World world;
    private final Cluster cluster;
    private final Truth truth;
    private final ReplyChecker checker;
    private final List<Attempt> attempts;
    private final String client;

    Session(World world, Cluster cluster, Truth truth, ReplyChecker checker, String client) {
        this.world = world;
        this.cluster = cluster;
        this.truth = truth;
        this.checker = checker;
        this.attempts = world.attempts;
        this.client = client;
    }

    /** Returns null if there is no such table, or it is damaged. */
    Version load(String name, Operation operation) {
        Reply reply = untilFinal(List.of(name), () -> {
            int sentAt = world.log.lastIndex();
            return cluster.send(
                    Requests.read(operation, name, client), seen -> checker.loaded(operation, name, sentAt, seen));
        });
        if (reply.status() == 422 && Json.of(reply).toString().contains("give up the older snapshots")) {
            world.accepted.add(name);
            Request accept = Requests.of(Operation.ACCEPT_TABLE, name, "", caller(true, null));
            untilFinal(List.of(name), () -> cluster.send(accept, _ -> {}));
            return load(name, operation);
        }
        return reply.status() == 200 ? Version.of(name, Json.of(reply)) : null;
    }

    /** The number that the next attempt gets, if the caller does not wait before making it. */
    int nextNumber() {
        return attempts.size();
    }

    Caller caller(boolean keyed, Boolean rebase) {
        String key = Keys.mint(world.scheduler.millis(), world.scheduler.random).toString();
        return new Caller("", client, keyed ? key : null, new UUID(0, 0), rebase);
    }

    Attempt attempt(Attempt.Goal goal, Request request, List<Intent> intents) {
        attempts.add(
                new Attempt(attempts.size(), goal, request, intents, world.scheduler.millis(), world.log.lastIndex()));
        world.scheduler.trace(client + " makes " + attempts.getLast() + " " + new String(request.body(), UTF_8));
        return attempts.getLast();
    }

    Reply resolve(Attempt attempt) {
        if (world.weather.strikes(REPEATED_REQUEST)) {
            world.outside.schedule(world.scheduler.delay(world.scheduler.pick(List.of(1, 50))), () -> abandon(attempt));
        }
        List<String> names = Stream.concat(
                        Stream.of(attempt.request.name()),
                        attempt.writes().stream().map(write -> write.base().name()))
                .toList();
        return untilFinal(names, () -> send(attempt));
    }

    /** Sends a request and does not wait. */
    void abandon(Attempt attempt) {
        var _ = send(attempt);
    }

    void lookUp(Attempt attempt) {
        boolean landed = attempt.landing != null;
        boolean answered = attempt.answer != null;
        cluster.send(
                        Requests.read(Operation.LOOK_UP_KEY, attempt.key(), client),
                        seen -> checker.lookedUp(attempt, landed, answered, seen))
                .join();
    }

    private CompletableFuture<Reply> send(Attempt attempt) {
        int sentAt = world.log.lastIndex();
        long sentAtMillis = world.scheduler.millis();
        return cluster.send(attempt.request, seen -> checker.answered(attempt, sentAt, sentAtMillis, seen));
    }

    /** It gives up on a table that only an operator can mend. */
    private Reply untilFinal(List<String> names, Supplier<CompletableFuture<Reply>> send) {
        while (true) {
            Reply reply = send.get().join();
            if (ReplyChecker.isFinal(reply)
                    || names.stream().map(truth.now().tables()::get).anyMatch(truth::isDamaged)) {
                return reply;
            }
            world.outside.sleep(Duration.ofMillis(world.scheduler.random.nextInt(100)));
        }
    }
}
