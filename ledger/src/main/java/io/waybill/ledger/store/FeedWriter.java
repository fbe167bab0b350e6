package io.waybill.ledger.store;

import io.waybill.ledger.Feed;
import io.waybill.ledger.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts what the commands of one write append into the {@link Feed}'s blocks. Replicas group entries into writes as they
 * please, so where a block ends depends only on the entries' indexes and the values' sizes.
 */
final class FeedWriter {
    /** A block takes no more values once it has this many bytes. It is part of the format, as replicas must agree. */
    private static final int FULL_BYTES = 32 << 10;

    private final Rows before;
    private final List<Feed.Block> blocks = new ArrayList<>();
    private Feed.@Nullable Block open;
    private long openIndex;
    private long openBytes;

    /** @param before the rows without this write */
    FeedWriter(Rows before) {
        this.before = before;
    }

    void append(byte[] value, long index, long timeMillis) {
        if (open == null || index != openIndex || openBytes >= FULL_BYTES) {
            long last = open == null ? Feed.head(before).number() : open.number();
            open = new Feed.Block(last + 1, timeMillis, new ArrayList<>());
            openIndex = index;
            openBytes = 0;
            blocks.add(open);
        }
        open.values().add(value);
        openBytes += value.length;
    }

    List<Feed.Block> blocks() {
        return blocks;
    }
}
