package io.waybill.server.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.waybill.catalog.Request;
import io.waybill.protocol.Headers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends traces to an OpenTelemetry collector, in batches. While the collector is slow or away they are dropped. */
public final class Spans implements AutoCloseable {
    private static final TextMapGetter<Request> PARAMETERS = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Request request) {
            return List.of(Headers.TRACEPARENT);
        }

        @Override
        public @Nullable String get(@Nullable Request request, String key) {
            return request == null ? null : request.parameters().get(key);
        }
    };

    private final SdkTracerProvider provider;

    /** @param endpoint takes OTLP over HTTP */
    public Spans(String node, String endpoint) {
        provider = SdkTracerProvider.builder()
                .setResource(Resource.getDefault().toBuilder()
                        .put("service.name", "waybill")
                        .put("service.instance.id", node)
                        .build())
                // Tracing has chosen already.
                .setSampler(Sampler.alwaysOn())
                .addSpanProcessor(BatchSpanProcessor.builder(OtlpHttpSpanExporter.builder()
                                .setEndpoint(endpoint)
                                .build())
                        .build())
                .build();
    }

    /** It is invalid if the request has no such header, or a malformed one. */
    static SpanContext callerOf(Request request) {
        return Span.fromContext(W3CTraceContextPropagator.getInstance().extract(Context.root(), request, PARAMETERS))
                .getSpanContext();
    }

    /** A stage is an attribute and not a span, since it sums the times of all attempts. */
    void export(Trace trace, SpanContext caller) {
        SpanBuilder builder = provider.get("io.waybill")
                .spanBuilder(trace.operation().name())
                .setParent(Context.root().with(Span.wrap(caller)))
                .setSpanKind(SpanKind.SERVER)
                .setStartTimestamp(trace.atMs(), MILLISECONDS)
                .setAttribute("http.response.status_code", trace.status())
                .setAttribute(
                        AttributeKey.stringArrayKey("waybill.tables"),
                        List.copyOf(Lists.transform(trace.tables(), Object::toString)))
                .setAttribute("waybill.prefix", trace.prefix())
                .setAttribute("waybill.principal", trace.principal())
                .setAttribute("waybill.key", trace.key())
                .setAttribute("waybill.snapshot_id", trace.snapshotId())
                .setAttribute("waybill.replayed", trace.replayed())
                .setAttribute("waybill.owner", trace.owner());
        trace.stagesMs().forEach((stage, millis) -> builder.setAttribute("waybill.stage_ms." + stage, millis));
        builder.startSpan()
                .setStatus(trace.status() >= 500 ? StatusCode.ERROR : StatusCode.UNSET)
                .end(trace.atMs() + trace.tookMs(), MILLISECONDS);
    }

    @Override
    public void close() {
        provider.close();
    }
}
