package io.waybill.harness.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Runs programs in a directory, with some variables set. */
record Shell(Path directory, Map<String, String> variables) {
    ProcessBuilder command(Object... words) {
        var builder = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
        builder.environment().putAll(variables);
        return builder.directory(directory.toFile());
    }

    Operator.Result run(Object... words) throws IOException, InterruptedException {
        Path errors = Files.createTempFile("stderr", "");
        Process process = command(words).redirectError(errors.toFile()).start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        var result = new Operator.Result(process.waitFor(), out, Files.readString(errors));
        Files.delete(errors);
        return result;
    }
}
