package io.waybill.harness.bench.client;

/** Unwinds Iceberg's commit loop. It is none of Iceberg's cleanable failures, so the library deletes no file. */
public abstract sealed class Interruption extends RuntimeException {
    private Interruption() {
        super(null, null, false, false);
    }

    /** The retry policy allows no further attempt. */
    public static final class GaveUp extends Interruption {}

    /** The worker has restarted, and does not know whether its commit landed. */
    public static final class Restarted extends Interruption {}

    /** An earlier attempt turns out to have landed. */
    public static final class Landed extends Interruption {}
}
