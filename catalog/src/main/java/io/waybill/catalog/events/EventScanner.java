package io.waybill.catalog.events;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.ledger.Feed;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads events from this node's copy of the feed, a bounded stretch at a time, on its follower's thread. A stretch begins
 * exactly at its cursor or is refused, and ends between two blocks, so it never cuts a transaction.
 */
final class EventScanner {
    /** A stretch ends with the block that brings it to either. */
    private static final int ENOUGH_EVENTS = 1000;

    private static final int ENOUGH_BYTES = 1 << 20;

    /** Those who keep up read the same few blocks, which are therefore parsed once. These last seconds at the peak. */
    private static final int RECENT_BLOCKS = 1024;

    private static final int RECENT_BYTES = 1 << 20;

    private final Ledger ledger;
    private final Cache<Long, Parsed> recent = Caffeine.newBuilder()
            .maximumWeight(RECENT_BYTES)
            // A huge block must stay too, or each follower would hold a copy of its own.
            .weigher((Long _, Parsed block) -> Math.min(block.bytes, RECENT_BYTES / 2))
            .executor(Runnable::run)
            .build();

    /** @param more whether this node has events after its end */
    record Stretch(List<Occurrence> found, Cursor end, boolean more) {}

    private record Parsed(List<Occurrence> all, int bytes) {
        Cursor end() {
            return all.getLast().cursor();
        }
    }

    EventScanner(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Refuses a cursor that this cluster's history does not have. The node must have caught up since it was issued. */
    void requireKnown(Cursor cursor) {
        Feed.Head head = Feed.head(ledger.rows());
        Parsed block = block(ledger.rows(), cursor.block(), head);
        long time = block != null
                ? block.end().timeMillis()
                : cursor.block() == head.number() ? head.timeMillis() : cursor.timeMillis();
        if (!cursor.cluster().equals(ledger.cluster())
                || cursor.block() > head.number()
                || (cursor.timeMillis() != 0 && cursor.timeMillis() != time)
                || (block != null && cursor.left() >= block.all.size())) {
            throw expired(
                    "The cursor is from another cluster or warehouse, or from a history that a restore has replaced");
        }
    }

    boolean isFarBehind(Cursor cursor) {
        return !isRecent(cursor.block(), Feed.head(ledger.rows()));
    }

    Stretch scan(Cursor after, Predicate<Occurrence> wanted) {
        // A frozen view goes past the cache of notes, which old blocks would take from commits.
        return isFarBehind(after) ? ledger.read(rows -> scan(rows, after, wanted)) : scan(ledger.rows(), after, wanted);
    }

    private Stretch scan(Rows rows, Cursor after, Predicate<Occurrence> wanted) {
        Feed.Head head = Feed.head(rows);
        List<Occurrence> found = new ArrayList<>();
        Cursor end = after;
        for (long bytes = 0;
                end.nextBlock() <= head.number() && found.size() < ENOUGH_EVENTS && bytes < ENOUGH_BYTES; ) {
            Parsed block = block(rows, end.nextBlock(), head);
            if (block == null) {
                throw expired("Events are kept for 24 hours, and some after the cursor are gone");
            }
            int size = block.all.size();
            for (Occurrence one : block.all.subList(end.left() > 0 ? size - end.left() : 0, size)) {
                if (wanted.test(one)) {
                    found.add(one);
                }
            }
            bytes += block.bytes;
            end = block.end();
        }
        return new Stretch(found, end, end.nextBlock() <= head.number());
    }

    /** The search and the first read share a view, since the oldest block would often lapse between them. */
    Stretch scanSince(long timeMillis, Predicate<Occurrence> wanted) {
        return ledger.read(rows ->
                scan(rows, new Cursor(ledger.cluster(), Feed.firstSince(rows, timeMillis) - 1, 0, 0), wanted));
    }

    private @Nullable Parsed block(Rows rows, long number, Feed.Head head) {
        if (!isRecent(number, head)) {
            return parse(rows, number);
        }
        Parsed shared = recent.asMap().computeIfAbsent(number, _ -> parse(rows, number));
        // One that may have lapsed is looked up again, so that all nodes give the same answer.
        return shared != null && ledger.now() - shared.end().timeMillis() < Ledger.KEY_LIFETIME.toMillis()
                ? shared
                : parse(rows, number);
    }

    private @Nullable Parsed parse(Rows rows, long number) {
        Feed.Block block = Feed.block(rows, number);
        return block == null
                ? null
                : new Parsed(
                        Occurrence.allIn(block, ledger.cluster()),
                        block.values().stream().mapToInt(value -> value.length).sum());
    }

    private static boolean isRecent(long number, Feed.Head head) {
        return head.number() - number < RECENT_BLOCKS;
    }

    private static Refusal expired(String why) {
        return new Refusal(Problem.CURSOR_EXPIRED, why + ". Take a new cursor, and then load the tables again");
    }
}
