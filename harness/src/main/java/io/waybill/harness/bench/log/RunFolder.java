package io.waybill.harness.bench.log;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.Closer;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.log.Findings.Finding;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files through which the steps of a run, on one machine or many, hand over to each other. */
public record RunFolder(Path path) {
    private static final JsonMapper JSON = new JsonMapper();

    /** What a worker process has to say once all its operations have ended. Shards count from 1. */
    public record Summary(
            String namespace,
            int shards,
            long startMillis,
            double cores,
            InFlight inFlight,
            long loadsFollowed,
            List<Finding> breaches,
            List<Finding> errors,
            List<String> notes) {}

    /** @param held how many operations started late because as many as were allowed were under way */
    public record InFlight(long limit, long held) {}

    public void save(Run run) throws IOException {
        Files.createDirectories(path);
        replace("run.json", run);
    }

    public Run run() {
        return read("run.json", Run.class);
    }

    public void save(String machine, List<Reading> readings) throws IOException {
        replace("machine-" + machine + ".json", readings);
    }

    /** What was read on each machine, by its name. */
    public Map<String, List<Reading>> machines() {
        Map<String, List<Reading>> machines = new TreeMap<>();
        namesLike("machine-.*\\.json")
                .forEach(name ->
                        machines.put(name.replaceAll("^machine-|\\.json$", ""), List.of(read(name, Reading[].class))));
        return machines;
    }

    public List<String> namesLike(String pattern) {
        return Stream.of(requireNonNull(path.toFile().list()))
                .filter(name -> name.matches(pattern))
                .sorted()
                .toList();
    }

    public EventLog newLog(int shard) throws IOException {
        return new EventLog(logOf(shard));
    }

    public void save(int shard, Summary summary) throws IOException {
        JSON.writeValue(path.resolve("shard-" + shard + ".json").toFile(), summary);
    }

    /** A worker process posts its progress from when it is ready. */
    public void post(int shard, Progress progress) throws IOException {
        replace("shard-" + shard + ".progress", progress);
    }

    public Optional<Progress> progress(int shard) {
        return readIfPresent("shard-" + shard + ".progress", Progress.class);
    }

    public void postStart(Instant start) throws IOException {
        replace("start.json", start.toEpochMilli());
    }

    public Optional<Instant> start() {
        return readIfPresent("start.json", Long.class).map(Instant::ofEpochMilli);
    }

    /** Fails unless every shard of one and the same run has finished. */
    public List<Summary> summaries() {
        Summary first = summary(1);
        List<Summary> all =
                IntStream.rangeClosed(1, first.shards()).mapToObj(this::summary).toList();
        String namespace = run().namespace();
        for (Summary summary : all) {
            if (!summary.namespace().equals(namespace)
                    || summary.shards() != first.shards()
                    || summary.startMillis() != first.startMillis()) {
                throw new Failure("The shards in " + path + " differ in their run, shard count or start time");
            }
        }
        return all;
    }

    /** Reads every event, with the shard that logged it. */
    public void forEachEvent(ObjIntConsumer<Event> reader) {
        forEachEvent(Part.WHOLE, reader);
    }

    /** Reads those on a part's tables, once the logs have been {@linkplain #deal dealt}. */
    public void forEachEvent(Part part, ObjIntConsumer<Event> reader) {
        shardsOf(part)
                .forEach(shard ->
                        EventLog.read(path.resolve(logName(shard, part)), event -> reader.accept(event, shard)));
    }

    public long logBytes(Part part) {
        return shardsOf(part)
                .mapToLong(shard -> path.resolve(logName(shard, part)).toFile().length())
                .sum();
    }

    /** Copies each event of a shard to the log of every part that has one of its tables. */
    public void deal(int shard, int parts) throws IOException {
        try (Closer closer = Closer.create()) {
            Map<Part, EventLog> logs = new HashMap<>();
            for (int number = 1; number <= parts; number++) {
                Part part = new Part(number, parts);
                logs.put(part, closer.register(new EventLog(path.resolve(logName(shard, part)))));
            }
            EventLog.read(
                    logOf(shard),
                    event -> event.effects().stream()
                            .map(effect -> Part.having(effect.table(), parts))
                            .distinct()
                            .forEach(part -> requireNonNull(logs.get(part)).add(event)));
        }
    }

    public static String logName(int shard, Part part) {
        return "shard-" + shard + ".events" + (part.of() == 1 ? "" : "-" + part.number());
    }

    /** A run that is checked in parts has a shard for each. */
    private IntStream shardsOf(Part part) {
        return IntStream.rangeClosed(1, part.of() == 1 ? summary(1).shards() : part.of());
    }

    private Summary summary(int shard) {
        return read("shard-" + shard + ".json", Summary.class);
    }

    private Path logOf(int shard) {
        return path.resolve(logName(shard, Part.WHOLE));
    }

    public void replace(String name, Object value) throws IOException {
        Path draft = path.resolve(name + ".new");
        JSON.writeValue(draft.toFile(), value);
        Files.move(draft, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    public <T> Optional<T> readIfPresent(String name, Class<T> type) {
        return Files.exists(path.resolve(name)) ? Optional.of(read(name, type)) : Optional.empty();
    }

    private <T> T read(String name, Class<T> type) {
        try {
            return JSON.readValue(path.resolve(name).toFile(), type);
        } catch (IOException e) {
            throw new Failure("Cannot read " + name + ": " + e.getMessage(), e);
        }
    }
}
