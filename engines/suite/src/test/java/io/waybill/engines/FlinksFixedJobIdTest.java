package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job that starts again without state, under the same id, counts its checkpoints from 1 again. */
class FlinksFixedJobIdTest {
    @Test
    @ExpectedToFail(
            value = "The version 2 sink takes the earlier run's checkpoints for its own, and sends nothing",
            withExceptions = AssertionError.class)
    void theVersion2SinkCommitsEveryRun() throws IOException {
        try (Engine flink = Engine.flink(Site.shared(Site.Backend.BLOB_SERVICE), Client.WAYBILL)) {
            flink.run("CREATE DATABASE waybill.fixed_job");
            flink.run("CREATE TABLE waybill.fixed_job.events (id BIGINT)");
            flink.run("SET 'table.exec.iceberg.use-v2-sink' = 'true'");
            flink.run("SET '$internal.pipeline.job-id' = '%s'".formatted("7".repeat(32)));

            flink.run("INSERT INTO waybill.fixed_job.events VALUES (1)");
            flink.run("INSERT INTO waybill.fixed_job.events VALUES (2)");

            assertThat(flink.run("SELECT id FROM waybill.fixed_job.events")).containsExactlyInAnyOrder("1", "2");
        }
    }
}
