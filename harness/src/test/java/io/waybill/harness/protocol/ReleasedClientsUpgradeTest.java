package io.waybill.harness.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.Assertions.linesOf;
import static org.awaitility.Awaitility.await;

import io.waybill.cli.LocalService;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Jobs are not upgraded with the cluster, and do not stop for it. */
class ReleasedClientsUpgradeTest extends UpgradeScenario {
    @Test
    void theLastReleasesClientsWriteOnThroughARollingUpgrade() throws Exception {
        Release release = Release.last();
        fillOn(release);
        try (Job java = startJava(release);
                Job python = startPython(release)) {
            List<Job> jobs = List.of(java, python);
            jobs.forEach(Job::awaitProgress);
            for (LocalService node : cluster.nodes()) {
                node.restart();
                jobs.forEach(Job::awaitProgress);
            }
            cluster.node("n1").kill();
            jobs.forEach(Job::awaitProgress);
            cluster.start();
            java.finish();
            python.finish();
        }
        assertWhole();
    }

    private Job startJava(Release release) throws IOException {
        String classes = release.checkout().resolve(".waybill/lib/*") + ":" + System.getProperty("java.class.path");
        String java = ProcessHandle.current().info().command().orElseThrow();
        return start(
                "java",
                new ProcessBuilder(
                        java, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", classes, SteadyWriter.class.getName()));
    }

    private Job startPython(Release release) throws Exception {
        Path script = Path.of(getClass().getResource("steady_writer.py").toURI());
        var python = new ProcessBuilder(PyIceberg.interpreter(), "-B", script.toString());
        python.environment()
                .put("PYTHONPATH", release.checkout().resolve("python").toString());
        return start("python", python);
    }

    private Job start(String name, ProcessBuilder program) throws IOException {
        Map<String, String> properties = new HashMap<>(cluster.clientProperties());
        properties.put("uri", cluster.uris().stream().map(URI::toString).collect(joining(",")));
        properties.put("credential", adminCredential());
        program.command().add(PyIceberg.json(properties));
        program.environment().put("AWS_EC2_METADATA_DISABLED", "true");
        Path output = dir.resolve(name + ".out");
        Path log = dir.resolve(name + ".log");
        return new Job(
                program.redirectOutput(output.toFile())
                        .redirectError(log.toFile())
                        .start(),
                output,
                log);
    }

    private record Job(Process process, Path output, Path log) implements AutoCloseable {
        /** The first new line may be of a round that began earlier. */
        void awaitProgress() {
            int enough = lines().size() + 3;
            await().atMost(PATIENCE).until(() -> lines().size() >= enough || !process.isAlive());
            assertThat(process.isAlive())
                    .as("alive after %s", contentOf(log.toFile()))
                    .isTrue();
        }

        void finish() throws IOException, InterruptedException {
            process.outputWriter().append('\n').close();
            assertThat(process.waitFor(PATIENCE)).as("ended").isTrue();
            assertThat(process.exitValue())
                    .as("the exit status after %s", contentOf(log.toFile()))
                    .isZero();
            assertThat(lines().getFirst()).as("where its client came from").contains("/.waybill/releases/");
        }

        private List<String> lines() {
            return linesOf(output);
        }

        @Override
        public void close() {
            process.destroyForcibly();
        }
    }
}
