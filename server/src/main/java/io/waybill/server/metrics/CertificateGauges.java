package io.waybill.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.waybill.server.security.Certificates;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Shows at each scrape a renewal that has failed or not come, while there is still time. Without TLS both are 0. */
public record CertificateGauges(@Nullable Certificates certificates) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder(
                        "waybill.certificate.refused",
                        () -> certificates == null || certificates.refusal() == null ? 0 : 1)
                .description("1 while the node cannot use its TLS files, and keeps the earlier ones")
                .register(registry);
        Gauge.builder(
                        "waybill.certificate.life.used.ratio",
                        () -> certificates == null ? 0 : certificates.lifeUsed(Instant.now()))
                .description("How much of its life the certificate in use has behind it")
                .register(registry);
    }
}
