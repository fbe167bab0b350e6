package io.waybill.catalog.events;

import static com.google.common.util.concurrent.Uninterruptibles.tryAcquireUninterruptibly;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Waits;
import io.waybill.catalog.events.EventScanner.Stretch;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.util.JsonUtil;

/**
 * Answers followers from this node's copy of the feed, each on its request's thread. It keeps nothing of a follower
 * between requests, so one may go on at any node.
 *
 * <p>A request first catches up with the log, so it misses no change that was acknowledged before it. Grants are asked for
 * after the events are read, so nobody is shown what came after a revocation.
 */
public final class Events {
    /** Every worker of 1,200 could follow, with one of three nodes down. */
    static final int MAX_FOLLOWERS = 1024;

    /** How long a request looks through old events that do not match, before it answers with how far it got. */
    private static final Duration TIME_TO_SEARCH = Duration.ofSeconds(1);

    private static final Duration TIME_FOR_A_TURN = Duration.ofSeconds(1);

    /** After news that was not for it, a follower lets more gather before it looks again. */
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final Ledger ledger;
    private final Platform platform;
    private final EventScanner scanner;
    private final FeedWatch watch;
    private final Semaphore followers = new Semaphore(MAX_FOLLOWERS);

    /** Those who read old events take turns, so that together they take one core from commits at most. */
    private final Semaphore turn = new Semaphore(1, true);

    private volatile boolean stopped;

    /** Says which names a follower may read, by grants that are current. It throws if the follower may read no more. */
    public interface Access {
        Predicate<Event.Name> readable();
    }

    public Events(Ledger ledger, Platform platform) {
        this.ledger = ledger;
        this.platform = platform;
        this.scanner = new EventScanner(ledger);
        this.watch = new FeedWatch(ledger, platform);
    }

    /** @param abandoned completes if the follower hangs up */
    public Reply read(
            WarehouseId warehouse, Map<String, String> parameters, Access access, CompletableFuture<?> abandoned) {
        boolean admitted = followers.tryAcquire();
        try {
            if (!admitted) {
                throw new Refusal(
                        Problem.OVERLOADED, "A node serves " + MAX_FOLLOWERS + " followers of events at most");
            }
            return reply(follow(EventQuery.parse(warehouse, parameters), access, abandoned), warehouse);
        } catch (Refusal refusal) {
            return Reply.error(refusal.problem(), refusal.reason());
        } finally {
            followers.release(admitted ? 1 : 0);
        }
    }

    /** Sends followers to other nodes within a second, so that their waits do not hold up this one's stop. */
    public void stop() {
        stopped = true;
    }

    private Stretch follow(EventQuery query, Access access, CompletableFuture<?> abandoned) {
        long began = platform.nanoTime();
        Stretch stretch = first(query);
        if (query.after() == null && query.sinceMillis() == null) {
            return stretch;
        }
        while (true) {
            stretch = shown(stretch, query, access);
            Duration left =
                    (stretch.more() ? TIME_TO_SEARCH : query.patience()).minusNanos(platform.nanoTime() - began);
            if (!stretch.found().isEmpty() || !left.isPositive() || abandoned.isDone()) {
                return stretch;
            }
            if (stopped) {
                throw new UnavailableException("This node is stopping. Go on at another with the same cursor");
            }
            if (!stretch.more()) {
                awaitGrowth(stretch.end(), left);
            }
            Cursor from = stretch.end();
            stretch = scan(from, query);
            if (stretch.found().isEmpty() && !stretch.more() && !stretch.end().equals(from)) {
                platform.after(PAUSE).join();
            }
        }
    }

    private Stretch first(EventQuery query) {
        Cursor present = catchUp();
        Long since = query.sinceMillis();
        if (since != null) {
            return inTurn(() -> scanner.scanSince(since, query::matches));
        }
        if (query.after() == null) {
            return new Stretch(List.of(), present, false);
        }
        scanner.requireKnown(query.after());
        return scan(query.after(), query);
    }

    /** Returns the present cursor. */
    private Cursor catchUp() {
        Parallel.await(ledger.sync());
        return Cursor.atEndOf(ledger.rows(), ledger.cluster());
    }

    private Stretch scan(Cursor after, EventQuery query) {
        Supplier<Stretch> scan = () -> scanner.scan(after, query::matches);
        return scanner.isFarBehind(after) ? inTurn(scan) : scan.get();
    }

    /** It does not give way to commits, since a follower that paused before each page would fall ever further behind. */
    private Stretch inTurn(Supplier<Stretch> scan) {
        if (!tryAcquireUninterruptibly(turn, TIME_FOR_A_TURN)) {
            throw new Refusal(Problem.OVERLOADED, "Too many followers are reading old events on this node");
        }
        try {
            return scan.get();
        } finally {
            turn.release();
        }
    }

    private void awaitGrowth(Cursor end, Duration limit) {
        CompletableFuture<Boolean> growth = watch.growthPast(end.block());
        if (new Waits(platform).within(limit, growth) && !Parallel.await(growth)) {
            // A node that is cut off sees no growth either. It fails here, which sends its followers to another.
            Parallel.await(ledger.sync());
        }
        platform.giveWay();
    }

    /** The query is applied again, or a filter on a hidden name would show that a table had or got that name. */
    private static Stretch shown(Stretch stretch, EventQuery query, Access access) {
        if (stretch.found().isEmpty()) {
            return stretch;
        }
        Predicate<Event.Name> readable = access.readable();
        List<Occurrence> shown = stretch.found().stream()
                .map(one -> one.shownTo(readable))
                .filter(Objects::nonNull)
                .filter(query::matches)
                .toList();
        return new Stretch(shown, stretch.end(), stretch.more());
    }

    private static Reply reply(Stretch stretch, WarehouseId warehouse) {
        ObjectNode json = JsonUtil.mapper().createObjectNode();
        ArrayNode events = json.putArray("events");
        stretch.found().forEach(one -> one.describe(events.addObject()));
        return Reply.json(json.put("cursor", stretch.end().in(warehouse).toString())
                        .put("more", stretch.more()))
                .with("Cache-Control", "no-store");
    }
}
