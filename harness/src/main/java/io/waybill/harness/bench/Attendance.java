package io.waybill.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.cli.Failure;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.meter.MachineMeter;
import io.waybill.harness.bench.meter.Service;
import io.waybill.harness.bench.worker.RunClock;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.DoubleAccumulator;

/** One process's side of a {@link Meeting}. It works in a folder of its own, and copies files to and fro. */
final class Attendance implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI meeting;
    private final Scratch scratch;
    private final DoubleAccumulator longestTripMillis = new DoubleAccumulator(Math::max, 0);

    /** Returns once the run is prepared. */
    Attendance(URI meeting) throws IOException, InterruptedException {
        this.meeting = requireAddress(meeting);
        this.scratch = new Scratch(Path.of(System.getProperty("java.io.tmpdir")), false);
        await("run.json");
    }

    static URI requireAddress(URI meeting) {
        if (!"http".equals(meeting.getScheme())
                || meeting.getPort() < 0
                || !String.valueOf(meeting.getPath()).matches("/[\\w-]+")) {
            throw new Failure.Usage("The meeting's address must be of the form http://host:port/password.");
        }
        return meeting;
    }

    RunFolder folder() {
        return new RunFolder(scratch.path());
    }

    /** Waits for the start, and returns a clock that agrees with the leading machine's, whatever this one's says. */
    RunClock awaitStart() throws IOException, InterruptedException {
        await("start.json");
        Instant start = folder().start().orElseThrow();
        // A reading of the other clock is always old, so the earliest estimate is the best.
        long startNanos = Long.MAX_VALUE;
        for (int i = 0; i < 20; i++) {
            startNanos = Math.min(startNanos, Duration.between(time(), start).toNanos() + System.nanoTime());
        }
        return new RunClock(startNanos);
    }

    /** Reads this machine until the run is over, and hands in the readings. */
    void meter(String machine, RunClock clock, List<Service> services) throws IOException, InterruptedException {
        Thread trips = Thread.ofPlatform().daemon().start(this::timeRoundTrips);
        folder().save(machine, MachineMeter.measure(folder().run(), clock, services, longestTripMillis::getThenReset));
        trips.interrupt();
        hand("machine-" + machine + ".json");
    }

    void hand(String name, Object json) throws IOException, InterruptedException {
        folder().replace(name, json);
        hand(name);
    }

    void hand(String name) throws IOException, InterruptedException {
        Path file = scratch.path().resolve(name);
        // Read whole, since progress is replaced while it is on its way.
        int status = send(request(name).PUT(BodyPublishers.ofByteArray(Files.readAllBytes(file))))
                .statusCode();
        if (status != 204) {
            throw new Failure("The meeting answered " + status + " to " + name + ".");
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
        scratch.close();
    }

    /** Copies a file from the meeting, once that has it. */
    void await(String name) throws IOException, InterruptedException {
        HttpResponse<byte[]> reply = send(request(name));
        while (reply.statusCode() == 404) {
            Thread.sleep(POLL);
            reply = send(request(name));
        }
        if (reply.statusCode() != 200) {
            throw new Failure("The meeting answered " + reply.statusCode() + ". Is its password right?");
        }
        Files.write(scratch.path().resolve(name), reply.body());
    }

    private Instant time() throws InterruptedException {
        return Instant.parse(
                send(request("")).headers().firstValue(Meeting.TIME).orElseThrow());
    }

    private void timeRoundTrips() {
        try {
            while (true) {
                long began = System.nanoTime();
                time();
                longestTripMillis.accumulate((System.nanoTime() - began) / 1e6);
                Thread.sleep(POLL);
            }
        } catch (InterruptedException _) {
            // The run is over.
        }
    }

    private HttpRequest.Builder request(String name) {
        return HttpRequest.newBuilder(URI.create(meeting + "/" + URLEncoder.encode(name, UTF_8)))
                .timeout(PATIENCE);
    }

    private HttpResponse<byte[]> send(HttpRequest.Builder request) throws InterruptedException {
        for (Instant deadline = Instant.now().plus(PATIENCE); ; Thread.sleep(POLL)) {
            try {
                return http.send(request.build(), BodyHandlers.ofByteArray());
            } catch (IOException e) {
                if (Instant.now().isAfter(deadline)) {
                    throw new Failure("No meeting answers at " + meeting.getAuthority() + ": " + e, e);
                }
            }
        }
    }
}
