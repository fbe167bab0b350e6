package io.waybill.catalog.events;

import io.waybill.ledger.Feed;
import io.waybill.ledger.Rows;
import io.waybill.protocol.WarehouseId;
import io.waybill.tables.Refusal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place between two events, which means the same on every node. Followers see only its text.
 *
 * @param cluster a restore makes a new one, and uses the blocks' numbers again
 * @param block the last block of which it has passed anything
 * @param timeMillis that block's, or 0 if unknown. It shows up a cursor from a stretch of log that all disks have lost
 * @param left how many of that block's events are still to come
 */
public record Cursor(String cluster, long block, long timeMillis, int left) {
    private static final Pattern TEXT = Pattern.compile("([0-9a-f]{1,16})-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})");

    /** The place after all that these rows include. */
    public static Cursor atEndOf(Rows rows, String cluster) {
        Feed.Head head = Feed.head(rows);
        return new Cursor(cluster, head.number(), head.timeMillis(), 0);
    }

    static Cursor parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw Refusal.badRequest("after must be a cursor from an earlier answer");
        }
        return new Cursor(
                parts.group(1),
                Long.parseLong(parts.group(2)),
                Long.parseLong(parts.group(3)),
                Integer.parseInt(parts.group(4)));
    }

    /**
     * Turns the cluster's cursor into a warehouse's, and back. All warehouses share one feed, but a follower that came with
     * another's cursor has not seen the events before it.
     */
    public Cursor in(WarehouseId warehouse) {
        return warehouse.isFirst()
                ? this
                : new Cursor(
                        Long.toHexString(Long.parseUnsignedLong(cluster, 16) ^ warehouse.value()),
                        block,
                        timeMillis,
                        left);
    }

    long nextBlock() {
        return left > 0 ? block : block + 1;
    }

    @Override
    public String toString() {
        return cluster + "-" + block + "-" + timeMillis + "-" + left;
    }
}
