package io.waybill.harness.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.waybill.harness.bench.log.Findings.Finding;
import io.waybill.harness.bench.report.Tally.Figures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A run's result. docs/reference/workloads.md describes each field. */
public record Report(
        String workload,
        long brokenPromises,
        long retryingGaveUp,
        @JsonProperty("void") boolean isVoid,
        @Nullable Long elections,
        long longestTableWaitMs,
        long longestGapMs,
        @JsonUnwrapped Figures overall,
        long gaveUpInWarmup,
        List<GroupRow> groups,
        Map<String, Figures> tableSets,
        Map<String, Figures> operations,
        Figures realStockClients,
        Map<String, Figures> unaidedClients,
        List<FaultRow> faults,
        List<Finding> breaches,
        List<Finding> errors,
        List<Finding> refusals,
        long loadsFollowed,
        Generator generator,
        Map<String, Double> clusterCpuCores,
        @Nullable NodeCost nodes,
        List<MachineRow> machines,
        List<Limit> limits,
        List<String> notes,
        double warmupS,
        List<Timeline.Point> timeline,
        Map<String, Long> tableWaitsMs) {

    record GroupRow(
            String engine,
            String client,
            List<String> tables,
            String retry,
            long fewestWorkerCommits,
            long mostWorkerCommits,
            @JsonUnwrapped Figures figures) {
        String label() {
            return engine + " " + client + " " + String.join("+", tables);
        }
    }

    record FaultRow(
            double atS,
            double forS,
            String action,
            String target,
            String node,
            long longestGapMs,
            long longestTableWaitMs,
            List<Recovery.Window> windows) {}

    /** @param startLagP99Ms how late operations were started, which is high only if the generator was the bottleneck */
    record Generator(
            int processes, double cpuCores, @Nullable Double startLagP99Ms, long inFlightLimit, long heldBack) {}

    public void writeJson(Path file) throws IOException {
        JsonSerializer<Double> numbers = new JsonSerializer<>() {
            // JSON has no infinity, but its readers make one of a number too large to hold.
            @Override
            public void serialize(Double value, JsonGenerator json, SerializerProvider unused) throws IOException {
                json.writeNumber(value.isInfinite() ? "1e999" : Double.toString(Math.round(value * 1000) / 1000.0));
            }
        };
        JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .addModule(
                        new SimpleModule().addSerializer(Double.class, numbers).addSerializer(double.class, numbers))
                .build()
                .writerWithDefaultPrettyPrinter()
                .writeValue(file.toFile(), this);
    }
}
