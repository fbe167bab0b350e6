package io.waybill.ledger.store;

import java.util.function.Function;

/** Where a replica keeps its bytes. One thread writes; any number read. */
interface Backend extends View {
    /** Stores the whole batch or, after a crash, perhaps none of it and of any later one. */
    void write(Batch batch);

    /** Reads from a view that later writes do not change. */
    <T> T frozen(Function<View, T> reader);

    /** The position that a crash would fall back to. */
    Position durablePosition();

    /** Erases as much of what sorts before a key as is cheap to erase. */
    void discard(Space space, byte[] before);
}
