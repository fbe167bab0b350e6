package io.waybill.tables;

import com.google.errorprone.annotations.FormatMethod;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks what safety rests on, in production too. A broken invariant is a bug in the catalog and never the caller's
 * fault, so its request gets 500, at which no client deletes a file. Changes are checked before they are proposed, so
 * the table stays as it was and the key stays free for a retry.
 */
public final class Invariant {
    private static final LongAdder BROKEN = new LongAdder();

    private Invariant() {}

    /** Thrown by {@link #check}. It must never be turned into a {@link Refusal}. */
    public static final class BrokenException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private BrokenException(String message) {
            super(message);
        }
    }

    /** @param invariant a sentence that says what must be true, as a format for the values */
    @FormatMethod
    public static void check(boolean holds, String invariant, @Nullable Object... values) {
        if (!holds) {
            BROKEN.increment();
            throw new BrokenException("Broken invariant: " + invariant.formatted(values));
        }
    }

    /** How many checks have failed in this process, in requests and in background work. */
    public static long brokenCount() {
        return BROKEN.sum();
    }
}
