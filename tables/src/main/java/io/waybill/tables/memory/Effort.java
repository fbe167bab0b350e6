package io.waybill.tables.memory;

import java.util.function.Supplier;

/**
 * Meters the work that grows with a request, so that its principal pays for it and other requests get a core meanwhile. The JVM
 * does not count a virtual thread's CPU, so this is an estimate. Whatever takes a {@link Reservation} is metered by that, and
 * any other long loop must {@link #spend}.
 */
public final class Effort {
    private static final ScopedValue<Meter> CURRENT = ScopedValue.newInstance();
    private static final Meter NONE = _ -> {};

    /** It may yield, and does not wait for anything but a core. */
    public interface Meter {
        void spend(long nanos);
    }

    private Effort() {}

    public static <T> T during(Meter meter, Supplier<T> request) {
        return ScopedValue.where(CURRENT, meter).call(request::get);
    }

    /** Counts about so much CPU towards the request on this thread, if there is one. */
    public static void spend(long nanos) {
        current().spend(nanos);
    }

    static Meter current() {
        return CURRENT.orElse(NONE);
    }
}
