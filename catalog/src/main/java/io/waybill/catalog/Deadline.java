package io.waybill.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import java.util.Map;

/**
 * How long a request's caller waits, and how much of that had passed when the request came here. Both are lengths, since nodes
 * share no clock. They travel among its parameters, which nodes of 0.5.0 pass on unread.
 *
 * @param timeoutNanos the largest number if the caller has not said
 */
public record Deadline(long timeoutNanos, long spentNanos) {
    public static final String TIMEOUT = "timeout-ms";
    public static final String SPENT = "spent-ms";

    private static final Deadline UNKNOWN = new Deadline(Long.MAX_VALUE, 0);

    /** It is only a hint, so a value that is no positive number counts as missing. */
    public static Deadline of(Request request) {
        long timeout = nanos(request, TIMEOUT);
        long spent = nanos(request, SPENT);
        return timeout == 0 && spent == 0 ? UNKNOWN : new Deadline(timeout == 0 ? Long.MAX_VALUE : timeout, spent);
    }

    public boolean isStated() {
        return timeoutNanos != Long.MAX_VALUE;
    }

    /** The request after a further wait. */
    public static Request spend(Request request, long nanos) {
        return NANOSECONDS.toMillis(nanos) == 0
                ? request
                : request.with(Map.of(SPENT, Long.toString(NANOSECONDS.toMillis(nanos(request, SPENT) + nanos))));
    }

    private static long nanos(Request request, String parameter) {
        String text = request.parameters().get(parameter);
        Integer millis = text == null ? null : Ints.tryParse(text);
        return millis == null ? 0 : MILLISECONDS.toNanos(Math.max(0, millis));
    }
}
