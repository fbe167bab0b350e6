package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.waybill.client.compaction.CompactionJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The compaction job in a process of its own, started by Spark's {@code spark-submit} with the manual's settings. */
final class SubmittedCompaction implements AutoCloseable {
    private final Path directory = Checkout.workDirectory("compaction");
    private final Path output = directory.resolve("output");
    private final Process process;

    /** @param gate the number of the data file before which it waits to be {@linkplain #release released}, or 0 */
    SubmittedCompaction(Site site, int gate, String... options) throws IOException {
        Path settings = Files.writeString(directory.resolve("spark.conf"), site.snippet("spark", Client.WAYBILL) + """
                spark.sql.catalog.waybill.io-impl io.waybill.engines.spark.GatedFileIO
                spark.master local[2]
                spark.driver.host 127.0.0.1
                spark.ui.enabled false
                spark.sql.shuffle.partitions 2
                """);
        List<String> command = new ArrayList<>(Engine.javaCommand(
                "spark", "org.apache.spark.deploy.SparkSubmit", Client.STOCK, List.of("-Dgate=" + gate)));
        command.addAll(List.of("--properties-file", settings.toString(), "--class", CompactionJob.class.getName()));
        command.add(Checkout.clientJar().toString());
        command.addAll(List.of(options));
        process = Engine.processIn(directory, command)
                .redirectError(directory.resolve("spark.log").toFile())
                .redirectOutput(output.toFile())
                .start();
    }

    void awaitGate() throws IOException {
        await().atMost(Duration.ofMinutes(10))
                .until(() -> !isRunning() || printed().contains("At the gate"));
        assertThat(printed()).as("the output in %s", directory).contains("At the gate");
    }

    void release() throws IOException {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
    }

    boolean isRunning() {
        return process.isAlive();
    }

    @CanIgnoreReturnValue
    String awaitExit(int status) throws IOException, InterruptedException {
        assertThat(process.waitFor())
                .as("the exit status, with logs in %s", directory)
                .isEqualTo(status);
        return printed();
    }

    String printed() throws IOException {
        return Files.readString(output);
    }

    /** Kills it, as a crash would. */
    @Override
    public void close() {
        Engine.kill(process);
    }
}
