package io.waybill.ledger.store;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Read access to stored bytes, including any that have expired but are still there. */
interface View {
    /** The key before all others. */
    byte[] START = {};

    byte @Nullable [] get(Space space, byte[] key);

    /** Visits {@code [from, to)} in order while the visitor returns true. A null {@code to} is the end of the space. */
    void scan(Space space, byte[] from, byte @Nullable [] to, BiPredicate<byte[], byte[]> visitor);
}
