package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.waybill.client.WaybillCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore from state whose files the job has committed since. A savepoint holds the same state as a checkpoint. */
class FlinksLateRestoreTest {
    @TempDir
    private Path checkpoints;

    @TempDir
    private Path laterCheckpoints;

    @Test
    void itSucceedsWhileTheSinkFindsItsCommit() throws IOException {
        restore("kept_commits", false);
    }

    @Test
    @ExpectedToFail(
            value = "The sink reads a temporary manifest that it has deleted, before it asks the catalog",
            withExceptions = AssertionError.class)
    void itSucceedsAfterTheSinksCommitsHaveExpired() throws IOException {
        restore("expired_commits", true);
    }

    private void restore(String database, boolean expire) throws IOException {
        Site site = Site.shared(Site.Backend.BLOB_SERVICE);
        String name = "waybill.%s.events".formatted(database);
        try (WaybillCatalog catalog =
                WaybillCatalog.builder().build("expiry", site.cluster().clientProperties())) {
            Table table;
            try (Engine flink = Engine.flink(site, Client.WAYBILL)) {
                flink.run("CREATE DATABASE waybill." + database);
                flink.run("CREATE TABLE %s (engine STRING, id BIGINT)".formatted(name));
                flink.run("SET 'execution.checkpointing.num-retained' = '10000'");
                table = catalog.loadTable(TableIdentifier.of(database, "events"));
                var _ = new FlinkJob(name, 600, 2, checkpoints).start(flink);
                await().atMost(Duration.ofMinutes(3)).until(() -> {
                    table.refresh();
                    return Iterables.size(table.snapshots()) > 1;
                });
            }
            Map<String, String> first = Iterables.get(table.snapshots(), 0).summary();
            Path state = checkpoints.resolve(
                    first.get("flink.job-id"), "chk-" + first.get("flink.max-committed-checkpoint-id"));
            table.newAppend().commit();
            if (expire) {
                table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            }

            try (Engine flink = Engine.flink(site, Client.WAYBILL)) {
                flink.run("SET 'execution.state-recovery.path' = '%s'".formatted(state.toUri()));
                CompletableFuture<?> job = new FlinkJob(name, 600, 600, laterCheckpoints).start(flink);

                assertThatCode(job::join).doesNotThrowAnyException();
            }
        }
    }
}
