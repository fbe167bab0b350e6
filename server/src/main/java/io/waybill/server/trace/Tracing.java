package io.waybill.server.trace;

import io.opentelemetry.api.trace.SpanContext;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.server.api.Service;
import io.waybill.server.metrics.Metrics;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests leave a trace, once they have been answered. So a commit is traced because it was slow, and any
 * other request costs two readings of the clock.
 *
 * @param slow how long a commit must take to be kept
 * @param spans null if the node exports none
 */
public record Tracing(
        String node,
        Duration slow,
        SlowCommits kept,
        @Nullable Spans spans,
        InstantSource clock,
        LongSupplier nanos) implements AutoCloseable {

    public Service watch(Service service) {
        return request -> {
            long start = nanos.getAsLong();
            return service.handle(request).thenApply(reply -> {
                end(request, reply, Duration.ofNanos(nanos.getAsLong() - start));
                return reply;
            });
        };
    }

    private void end(Request request, Reply reply, Duration took) {
        // Without a grant, a caller could push everybody's slow commits out.
        boolean isSlow = took.compareTo(slow) >= 0 && Metrics.isCommit(request) && reply.status() != 403;
        if (!isSlow && spans == null) {
            return;
        }
        SpanContext caller = Spans.callerOf(request);
        if (!isSlow && !caller.isSampled()) {
            return;
        }
        Trace trace =
                Trace.of(request, reply, node, clock.instant(), took, caller.isValid() ? caller.getTraceId() : null);
        if (isSlow) {
            kept.add(trace);
        }
        if (spans != null) {
            spans.export(trace, caller);
        }
    }

    @Override
    public void close() {
        kept.close();
        if (spans != null) {
            spans.close();
        }
    }
}
