package io.waybill.server.scheduler;

/** How much of something there has been in about the last second. */
final class Rate {
    private static final long WINDOW = Time.SECOND / 4;
    private static final double KEPT_BY_WINDOW = 0.75;

    private long windowStart;
    private long count;
    private double perSecond;

    Rate(long now) {
        windowStart = now;
    }

    void add(long amount, long now) {
        roll(now);
        count += amount;
    }

    double perSecond(long now) {
        roll(now);
        return perSecond;
    }

    /** The same, or more if the latest moment has had more already. */
    double perSecondOrRising(long now) {
        return Math.max(perSecond(now), (double) count * Time.SECOND / WINDOW);
    }

    private void roll(long now) {
        long windows = (now - windowStart) / WINDOW;
        if (windows > 0) {
            double latest = (double) count * Time.SECOND / WINDOW;
            perSecond = (KEPT_BY_WINDOW * perSecond + (1 - KEPT_BY_WINDOW) * latest)
                    * Math.pow(KEPT_BY_WINDOW, (double) (windows - 1));
            count = 0;
            windowStart += windows * WINDOW;
        }
    }
}
