package io.waybill.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.waybill.client.compaction.Tally;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the process has done, for Prometheus. No label names a table. */
final class Meters {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    /** Each counter starts at 0, so that its first increase shows. */
    Meters() {
        count(Tally.NONE);
        Stream.of(Visit.Outcome.values()).forEach(outcome -> countVisits(outcome, 0));
    }

    void count(Tally commit) {
        add("removed.data.files", commit.dataFilesRemoved());
        add("added.data.files", commit.dataFilesAdded());
        add("removed.delete.files", commit.deleteFilesRemoved());
        add("rewritten.bytes", (double) commit.bytes());
        add("rewritten.manifests", commit.manifests());
        add("conflicts", commit.conflicts());
    }

    void countVisits(Visit.Outcome outcome, int visits) {
        add("runs", visits, "outcome", outcome.word);
    }

    void gauge(String name, Supplier<Number> value) {
        Gauge.builder("waybill.upkeep." + name, value).register(registry);
    }

    HttpServer serve(InetSocketAddress address) throws IOException {
        Stream.of(new JvmMemoryMetrics(), new ProcessorMetrics(), new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
        HttpServer server = HttpServer.create(address, 0, "/metrics", exchange -> {
            try (exchange) {
                byte[] text = registry.scrape().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
                exchange.sendResponseHeaders(200, text.length);
                exchange.getResponseBody().write(text);
            }
        });
        // Otherwise one client that sends half a request would keep all others waiting.
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        return server;
    }

    private void add(String name, double amount, String... tags) {
        registry.counter("waybill.upkeep." + name, tags).increment(amount);
    }
}
