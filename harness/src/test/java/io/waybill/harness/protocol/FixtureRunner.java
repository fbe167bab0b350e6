package io.waybill.harness.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waybill.cli.Ports;
import io.waybill.cli.Tether;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs a test of a {@link Fixture} on the day when that was made, since keys and dropped tables last only so long. The
 * test gets a JVM of its own under libfaketime, which the nodes and the storage that it starts inherit.
 */
final class FixtureRunner implements InvocationInterceptor {
    private static final String CLOCK_FILE = "FAKETIME_TIMESTAMP_FILE";

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Exception {
        invocation.skip();
        Method test = call.getExecutable();
        Fixture fixture = test.getAnnotation(Fixture.From.class).value();
        UpgradeScenario scenario = (UpgradeScenario) context.getRequiredTestInstance();
        Path library = libfaketime();
        try (ServerSocket _ = awaitPortsOf(fixture)) {
            if ("remake".equals(System.getProperty("fixtures"))) {
                scenario.make(fixture);
            }
            fixture.unpack(scenario.dir);
            Path clock = scenario.dir.resolve("clock");
            setOffset(clock, Math.ceilDiv(scenario.resume(fixture) - System.currentTimeMillis(), 1000));
            var jvm = new ProcessBuilder(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "@../testing/jvm.options",
                    "-ea",
                    "-Xmx512m",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors(),
                    Tether.class.getName(),
                    FixtureRunner.class.getName(),
                    test.getDeclaringClass().getName(),
                    test.getName(),
                    scenario.dir.toString());
            jvm.environment()
                    .putAll(Map.of(
                            "CLASSPATH",
                            System.getProperty("java.class.path"),
                            "LD_PRELOAD",
                            library.toString(),
                            CLOCK_FILE,
                            clock.toString(),
                            "FAKETIME_CACHE_DURATION",
                            "1",
                            "NO_FAKE_STAT",
                            "1",
                            // Without these two, a JVM's timed waits end at once.
                            "FAKETIME_DONT_FAKE_MONOTONIC",
                            "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX",
                            "0"));
            Process process = jvm.redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as("the exit status after %s", output).isZero();
        }
    }

    /** Takes the test's class, its method and its directory. */
    static void main(String[] arguments) throws Throwable {
        Class<? extends UpgradeScenario> type = Class.forName(arguments[0]).asSubclass(UpgradeScenario.class);
        Method test = type.getDeclaredMethod(arguments[1]);
        UpgradeScenario scenario = type.getDeclaredConstructor().newInstance();
        scenario.dir = Path.of(arguments[2]);
        long stoppedAt = scenario.resume(test.getAnnotation(Fixture.From.class).value());
        assertThat(Duration.ofMillis(System.currentTimeMillis() - stoppedAt))
                .as("the time since the fixture was made")
                .isBetween(Duration.ZERO, UpgradeScenario.PATIENCE);
        try {
            test.invoke(scenario);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        } finally {
            scenario.stop();
        }
        System.exit(0);
    }

    /** Puts the clocks of this test and of all its processes forward, within a second. */
    static void skip(Duration time) throws IOException {
        Path clock = Path.of(System.getenv(CLOCK_FILE));
        setOffset(clock, Long.parseLong(Files.readString(clock)) + time.toSeconds());
    }

    private static void setOffset(Path clock, long seconds) throws IOException {
        Files.move(Files.writeString(Path.of(clock + ".new"), "%+d".formatted(seconds)), clock, ATOMIC_MOVE);
    }

    /** Another run on this machine may be using them. */
    private static ServerSocket awaitPortsOf(Fixture fixture) {
        return await().atMost(Duration.ofMinutes(15))
                .ignoreException(BindException.class)
                .until(() -> new ServerSocket(fixture.port() + 3, 1, InetAddress.ofLiteral(Ports.HOST)), _ -> true);
    }

    /** Without it the test is skipped, except in CI, which installs it. */
    private static Path libfaketime() {
        Optional<Path> found = Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib", "lib64", "local/lib")
                .map(directory -> Path.of("/usr", directory, "faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
        assumeTrue(found.isPresent() || System.getenv("CI") != null, "libfaketime is not installed");
        return found.orElseThrow(() -> new AssertionError("libfaketime is not installed"));
    }
}
