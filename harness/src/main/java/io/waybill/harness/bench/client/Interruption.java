package io.waybill.harness.bench.client;

import org.jspecify.annotations.Nullable;

/** Unwinds Iceberg's commit loop. It is none of Iceberg's cleanable failures, so the library deletes no file. */
public abstract sealed class Interruption extends RuntimeException {
    private Interruption(@Nullable String message) {
        super(message, null, false, false);
    }

    /** The retry policy allows no further attempt. */
    public static final class GaveUp extends Interruption {
        public GaveUp(String lastProblem) {
            super(lastProblem);
        }
    }

    /** The worker has restarted, and does not know whether its commit landed. */
    public static final class Restarted extends Interruption {
        Restarted() {
            super(null);
        }
    }

    /** An earlier attempt turns out to have landed. */
    public static final class Landed extends Interruption {
        Landed() {
            super(null);
        }
    }
}
