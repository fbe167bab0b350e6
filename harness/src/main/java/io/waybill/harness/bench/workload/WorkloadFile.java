package io.waybill.harness.bench.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Group.Output;
import io.waybill.harness.bench.workload.Group.Phase;
import io.waybill.harness.bench.workload.Workload.BlobLatency;
import io.waybill.harness.bench.workload.Workload.Fault;
import io.waybill.harness.bench.workload.Workload.Range;
import io.waybill.harness.bench.workload.Workload.TableSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads a workload file. Anything unknown or out of range is an error, and so is a missing field that has no default. */
public final class WorkloadFile {
    private static final double DAY_SECONDS = 86_400;
    private static final int MOST_TABLES = 3_000_000;
    private static final int MOST_WORKERS = 100_000;
    private static final int HIGHEST_RATE = 1_000_000;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private WorkloadFile() {}

    public static Workload read(Path file, double scale) {
        try {
            return withinLimits(
                    workload(new Value(JSON.readTree(file.toFile()), "")).scaled(scale));
        } catch (JsonProcessingException e) {
            JsonLocation at = e.getLocation();
            String place = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
            throw new Failure(file + " is not valid JSON" + place + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new Failure("Cannot read " + e.getMessage(), e);
        } catch (Failure e) {
            throw new Failure(file + ": " + e.getMessage(), e);
        }
    }

    private static Workload withinLimits(Workload workload) {
        if (workload.tableCount() > MOST_TABLES
                || workload.workerCount() > MOST_WORKERS
                || workload.peakRate() > HIGHEST_RATE) {
            throw new Failure("at this scale the run passes the limits of %d tables, %d workers and %d operations/s"
                    .formatted(MOST_TABLES, MOST_WORKERS, HIGHEST_RATE));
        }
        return workload;
    }

    private static Workload workload(Value file) {
        file.expectFields(
                "seed", "duration_s", "warmup_s", "blob_latency_ms", "existing_keys", "tables", "groups", "faults");
        double duration = file.get("duration_s").number(0.001, DAY_SECONDS);
        double warmup = file.get("warmup_s").number(0, DAY_SECONDS);
        file.get("warmup_s").expect(warmup < duration, "less than duration_s, which includes it");
        Value sets = file.get("tables");
        sets.expect(!sets.names().isEmpty(), "an object with at least one table set");
        return new Workload(
                file.get("seed").whole(Long.MIN_VALUE, Long.MAX_VALUE),
                duration,
                warmup,
                blobLatency(file.get("blob_latency_ms")),
                file.get("existing_keys").whole(0, 10_000_000_000L),
                sets.names().stream().map(name -> set(name, sets.get(name))).toList(),
                file.get("groups").someItems().stream()
                        .map(group -> group(group, sets.names()))
                        .toList(),
                faults(file.get("faults"), duration));
    }

    private static BlobLatency blobLatency(Value latency) {
        List<Value> pair = latency.pair("[median, p99]");
        double median = pair.get(0).number(0, 60_000);
        double p99 = pair.get(1).number(median, 60_000);
        latency.expect(median > 0 || p99 == 0, "[0, 0], or have a median above 0");
        return new BlobLatency(median, p99);
    }

    private static TableSet set(String name, Value set) {
        set.expectFields(List.of("format", "nested", "namespaces"), "count", "columns", "snapshots");
        return new TableSet(
                name,
                (int) set.get("count").whole(1, MOST_TABLES),
                range(set.get("columns"), 1, 100_000),
                range(set.get("snapshots"), 0, 1_000_000),
                set.get("format").or(2, format -> (int) format.whole(2, 3)),
                set.get("nested").or(false, Value::flag),
                set.get("namespaces").or(1, count -> (int) count.whole(1, MOST_TABLES)));
    }

    private static Range range(Value range, int least, int most) {
        List<Value> pair = range.pair("[min, max]");
        long min = pair.get(0).whole(least, most);
        return new Range((int) min, (int) pair.get(1).whole(min, most));
    }

    private static Group group(Value group, List<String> setNames) {
        group.expectFields(
                List.of("files", "statistics", "principal"),
                "engine",
                "count",
                "client",
                "tables",
                "zipf",
                "shift_s",
                "rate",
                "mix",
                "retry",
                "timeout_ms",
                "drop_p",
                "late_duplicate_s",
                "restart_p");
        List<String> sets = group.get("tables").someItems().stream()
                .map(set -> set.oneOf(setNames))
                .toList();
        group.get("tables").expect(Set.copyOf(sets).size() == sets.size(), "a list that names no set twice");
        return new Group(
                group.get("engine").oneOf(Group.Engine.values()),
                (int) group.get("count").whole(1, MOST_WORKERS),
                group.get("client").oneOf(new Group.Client[] {Group.Client.STOCK, Group.Client.NATIVE}),
                sets,
                group.get("zipf").number(0, 100),
                group.get("shift_s").number(0, DAY_SECONDS),
                phases(group.get("rate")),
                mix(group.get("mix")),
                new Habits(
                        group.get("retry").oneOf(Retry.values()),
                        group.get("timeout_ms").whole(1, 3_600_000),
                        group.get("drop_p").number(0, 1),
                        group.get("late_duplicate_s").number(0, DAY_SECONDS),
                        group.get("restart_p").number(0, 1),
                        group.get("principal").or("", Value::word)),
                new Output(
                        group.get("files").or(1, files -> (int) files.whole(1, Output.MOST_FILES)),
                        group.get("statistics").or(false, Value::flag)));
    }

    private static List<Phase> phases(Value rate) {
        List<Phase> phases = new ArrayList<>();
        for (Value phase : rate.someItems()) {
            List<Value> pair = phase.pair("[from_s, operations_per_s]");
            double from = pair.get(0).number(0, DAY_SECONDS);
            if (phases.isEmpty()) {
                pair.get(0).expect(from == 0, "0 in the first phase");
            } else {
                pair.get(0).expect(from > phases.getLast().fromSeconds(), "later than the phase before");
            }
            phases.add(new Phase(from, pair.get(1).number(0, HIGHEST_RATE)));
        }
        return phases;
    }

    private static SortedMap<Operation, Double> mix(Value mix) {
        SortedMap<Operation, Double> weights = new TreeMap<>();
        for (String name : mix.names()) {
            JsonNode key = TextNode.valueOf(name);
            Operation operation = new Value(key, "each key of " + mix.path()).oneOf(Operation.values());
            weights.put(operation, mix.get(name).number(0, 1e12));
        }
        weights.values().removeIf(weight -> weight == 0);
        mix.expect(!weights.isEmpty(), "an object with at least one weight above 0");
        return weights;
    }

    private static List<Fault> faults(Value list, double duration) {
        List<Fault> faults = new ArrayList<>();
        double quietFrom = 0;
        for (Value fault : list.items()) {
            fault.expectFields("at_s", "for_s", "action", "target");
            double at = fault.get("at_s").number(0, duration);
            fault.get("at_s")
                    .expect(
                            at + 1e-9 >= quietFrom,
                            "no earlier than " + Value.plain(quietFrom) + ", when the fault before it ends");
            double length = fault.get("for_s").number(0, DAY_SECONDS);
            Fault.Action action = fault.get("action").oneOf(Fault.Action.values());
            Fault.Target target = fault.get("target").oneOf(Fault.Target.values());
            fault.get("target")
                    .expect(
                            action != Fault.Action.REMOVE || target == Fault.Target.NON_VOTER,
                            "non_voter, since the action is remove");
            faults.add(new Fault(at, length, action, target));
            quietFrom = at + length;
        }
        return faults;
    }
}
