package io.waybill.harness.operations;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** testing/run in a small checkout, on test classes that end as their names say. */
class TestQueueTest {
    private static final String JOB = "ledger:" + TestQueueTest.class.getName() + "$";
    private static final int AMPLE = 6000;

    @TempDir
    Path dir;

    static class Passing {
        @Test
        void one() {
            System.out.println(getClass().getSimpleName() + " ran in "
                    + ProcessHandle.current().pid());
        }

        @Test
        void two() {}

        @Test
        void skipped() {
            abort();
        }
    }

    static class PassingToo extends Passing {}

    static class PassingLast extends Passing {}

    static class Failing {
        @Test
        void passes() {}

        @Test
        void fails() {
            fail("expected a row");
        }

        @Test
        void breaks() {
            throw new IllegalStateException();
        }
    }

    static class Killed {
        @Test
        void dies() throws Exception {
            new ProcessBuilder("sh", "-c", "kill -9 $PPID").start().waitFor();
        }
    }

    static class Quitting {
        @Test
        void quits() {
            System.exit(0);
        }
    }

    static class Empty {}

    static class DyingLate {
        @Test
        void passes() {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(134)));
        }
    }

    static class Hanging {
        @Test
        void hangs() throws InterruptedException {
            Thread.sleep(Duration.ofMinutes(10));
        }
    }

    @BeforeEach
    void layOut() throws IOException {
        Files.createDirectories(dir.resolve("testing"));
        for (String file : List.of("testing/run", "testing/Batch.java", "testing/jvm.options")) {
            Files.copy(Operator.CHECKOUT.resolve(file), dir.resolve(file), COPY_ATTRIBUTES);
        }
        Files.createFile(dir.resolve("testing/slowest"));
        Files.createFile(dir.resolve("pom.xml"));
        Files.writeString(
                Files.createDirectories(dir.resolve("ledger/target")).resolve("test.classpath"),
                System.getProperty("java.class.path"));
    }

    @Test
    void smallClassesShareAJvmAndEachHasItsOwnLogAndReport() throws Exception {
        assertThat(run(AMPLE, "Passing", "PassingToo", "PassingLast").output())
                .endsWith("\n6 passed, 0 failed, 3 skipped\n");

        String jvm = log("Passing").replaceAll("(?s).*( ran in \\d+\n).*", "$1");
        for (String name : List.of("Passing", "PassingToo", "PassingLast")) {
            assertThat(log(name)).contains(name + jvm).containsOnlyOnce(" ran in ");
        }
    }

    @Test
    void aFailureIsPrintedAndTheOtherJobsStillRun() throws Exception {
        Operator.Result result = run(AMPLE, "Failing", "Passing");

        assertThat(result.status()).isNotZero();
        assertThat(result.out())
                .contains("expected a row")
                .endsWith("FAILED " + JOB + "Failing\n3 passed, 2 failed, 1 skipped\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Killed", "Quitting", "Empty"})
    void aClassThatEndsASharedJvmFailsAlone(String name) throws Exception {
        Operator.Result result = run(AMPLE, "Passing", name, "PassingToo");

        assertThat(result.status()).isNotZero();
        assertThat(result.out()).endsWith("\nCRASHED " + JOB + name + "\n4 passed, 1 failed, 2 skipped\n");
    }

    @ParameterizedTest
    @CsvSource({"DyingLate, 6000, CRASHED", "Hanging, 1, HUNG"})
    void aJvmThatDoesNotEndWellFailsTheRunByName(String name, int limit, String verdict) throws Exception {
        Operator.Result result = run(limit, name);

        assertThat(result.status()).isNotZero();
        assertThat(result.out())
                .contains("\n" + verdict + " " + JOB + name + "\n")
                .endsWith(" 1 failed, 0 skipped\n");
    }

    private String log(String name) throws IOException {
        return Files.readString(dir.resolve(".waybill/test", JOB.replace(':', '-') + name, "log"));
    }

    private Operator.Result run(int limit, String... classes) throws Exception {
        Map<String, String> variables = Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "WAYBILL_TEST_SECONDS",
                "" + limit,
                "WAYBILL_TEST_JOBS",
                "1");
        String jobs = JOB + String.join("\n" + JOB, classes);
        return new Shell(dir, variables).run("sh", "-c", "echo \"$0\" | testing/run all", jobs);
    }
}
