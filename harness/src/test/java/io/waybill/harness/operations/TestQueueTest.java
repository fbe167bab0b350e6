package io.waybill.harness.operations;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** testing/run in a small checkout, where the JVM is a script that ends as its test class's name says. */
class TestQueueTest {
    private static final String JAVA = """
            #!/bin/bash
            for word; do [[ $word == --reports-dir=* ]] && folder=${word#*=}; done
            report() { echo "<testsuite name='x' tests=\\"$1\\" skipped=\\"$2\\" failures=\\"$3\\" errors=\\"$4\\">" >"$folder/TEST-x.xml"; }
            case "$*" in
              *=Passing*) report 3 1 0 0 ;;
              *=Failing*) report 3 0 1 1; printf 'noise\\nFailures (2):\\nexpected a row\\n'; exit 1 ;;
              *=Killed*) echo 'its last words'; kill -9 $$ ;;
              *=Quitting*) exit 0 ;;
              *=Empty*) report 0 0 0 0 ;;
              *=DyingLate*) report 1 0 0 0; exit 134 ;;
              *=Hanging*) exec sleep 600 ;;
            esac
            """;

    @TempDir
    Path dir;

    @BeforeEach
    void layOut() throws IOException {
        for (String folder : new String[] {"testing", "jdk/bin", "ledger/target"}) {
            Files.createDirectories(dir.resolve(folder));
        }
        Files.copy(Operator.CHECKOUT.resolve("testing/run"), dir.resolve("testing/run"), COPY_ATTRIBUTES);
        Files.writeString(dir.resolve("testing/alone"), "ledger:PassingTooTest\n");
        Files.createFile(dir.resolve("pom.xml"));
        Files.createFile(dir.resolve("ledger/target/test.classpath"));
        assertThat(Files.writeString(dir.resolve("jdk/bin/java"), JAVA).toFile().setExecutable(true))
                .isTrue();
    }

    @Test
    void theLastLineSumsEveryJobsReport() throws Exception {
        assertThat(run(600, "ledger:PassingTest", "ledger:PassingTooTest").output())
                .endsWith("\n4 passed, 0 failed, 2 skipped\n");
    }

    @Test
    void aFailureIsPrintedAndTheOtherJobsStillRun() throws Exception {
        Operator.Result result = run(600, "ledger:FailingTest", "ledger:PassingTest");

        assertThat(result.status()).isNotZero();
        assertThat(result.out())
                .contains("expected a row")
                .endsWith("FAILED ledger:FailingTest\n3 passed, 2 failed, 1 skipped\n");
    }

    @ParameterizedTest
    @CsvSource({
        "KilledTest, 600, CRASHED",
        "QuittingTest, 600, CRASHED",
        "EmptyTest, 600, CRASHED",
        "DyingLateTest, 600, CRASHED",
        "HangingTest, 1, HUNG"
    })
    void aJvmThatDoesNotEndWellFailsTheRunByName(String name, int limit, String verdict) throws Exception {
        Operator.Result result = run(limit, "ledger:" + name);

        assertThat(result.status()).isNotZero();
        assertThat(result.out())
                .contains("\n%s ledger:%s\n".formatted(verdict, name))
                .endsWith(" 1 failed, 0 skipped\n");
    }

    private Operator.Result run(int limit, String... jobs) throws Exception {
        Shell shell = new Shell(dir, Map.of("JAVA_HOME", dir + "/jdk", "WAYBILL_TEST_SECONDS", "" + limit));
        return shell.run("sh", "-c", "echo \"$0\" | testing/run all", String.join("\n", jobs));
    }
}
