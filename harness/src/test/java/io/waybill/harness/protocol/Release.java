package io.waybill.harness.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An earlier release, taken from this repository's history and built by its own launcher on first use. */
record Release(Path checkout) {
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
    private static final int NO_HISTORY = 3;

    /** The only release whose nodes and clients work beside this version. */
    static Release last() throws IOException, InterruptedException {
        return at(Files.readString(REPOSITORY.resolve("testing/last-release")).strip());
    }

    /** Skips the test in a copy of the sources that has no history. */
    static Release at(String commit) throws IOException, InterruptedException {
        Process build = start(REPOSITORY, Map.of(), REPOSITORY.resolve("testing/release"), commit);
        List<String> output = build.inputReader(UTF_8).readAllLines();
        assumeTrue(build.waitFor() != NO_HISTORY, "The history lacks " + commit);
        assertThat(build.exitValue()).as("the exit status after %s", output).isZero();
        return new Release(Path.of(output.getLast()));
    }

    /** Runs one of its commands, which must succeed. */
    void waybill(Map<String, String> variables, Object... words) throws IOException, InterruptedException {
        Object[] command = Stream.concat(Stream.of(checkout.resolve("waybill")), Stream.of(words))
                .toArray();
        finish(start(checkout, variables, command));
    }

    /** Runs any program, which must succeed. */
    static void run(Path directory, Object... words) throws IOException, InterruptedException {
        finish(start(directory, Map.of(), words));
    }

    private static Process start(Path directory, Map<String, String> variables, Object... words) throws IOException {
        var builder = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
        builder.environment().putAll(variables);
        return builder.directory(directory.toFile()).redirectErrorStream(true).start();
    }

    private static void finish(Process process) throws IOException, InterruptedException {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("the exit status after %s", output).isZero();
    }
}
