package io.waybill.ledger;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop try code that was written to block. Whatever is about to wait, to read the disk, to work for long or to
 * do what must not be done twice first calls {@link #leave}. That ends the attempt, and the caller runs the same code again
 * on a thread.
 */
public final class NonBlocking {
    private static final ScopedValue<Boolean> ATTEMPT = ScopedValue.newInstance();
    private static final ScopedValue.Carrier IN_ATTEMPT = ScopedValue.where(ATTEMPT, true);

    /** An error, so that nothing on the way takes it for the request's failure. */
    private static final class Left extends Error {
        private static final long serialVersionUID = 1;

        Left() {
            super(null, null, false, false);
        }
    }

    private NonBlocking() {}

    /** Returns the work's result, or null if it left. */
    public static <T> @Nullable T attempt(Supplier<T> work) {
        try {
            return IN_ATTEMPT.call(work::get);
        } catch (Left _) {
            return null;
        }
    }

    /** Outside an attempt it does nothing. */
    public static void leave() {
        if (ATTEMPT.isBound()) {
            throw new Left();
        }
    }
}
