package io.waybill.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** What the compaction job does to tables that nobody else is changing. */
class CompactionJobTest extends CompactionScenario {
    @Test
    void theJobEndsEveryFindingWorstFirstAndGoesOnPastABrokenTable() throws Exception {
        ModelledTable broken = create("broken", 1, Map.of());
        broken.append(500);
        Table lacking = broken.table;
        lacking.io()
                .deleteFile(
                        Iterables.getLast(lacking.newScan().planFiles()).file().location());
        ModelledTable small = create("small", 3, Map.of("format-version", "1"));
        small.append(400);
        ModelledTable scattered = create("scattered", 1000, Map.of("commit.manifest-merge.enabled", "false"));
        for (int i = 0; i < 210; i++) {
            scattered.append(1);
        }
        ModelledTable deleted = create("deleted", 2, Map.of());
        deleted.appendLoneFile();
        deleted.append(150);
        for (int id = 0; id < 149; id++) {
            deleted.delete(id);
        }
        assertThat(ranking()).containsExactly("broken", "small", "scattered", "deleted");

        try (SubmittedCompaction job = submit(0)) {
            assertThat(job.awaitExit(1))
                    .containsSubsequence(
                            "broken: failed", "small: done", "scattered: done; 0 data files", "deleted: done");
        }

        assertThat(ranking()).isSubsetOf("broken");
        assertThat(small.total("data-files")).isEqualTo(3);
        assertThat(scattered.total("data-files")).isEqualTo(210);
        assertThat(scattered.table.currentSnapshot().allManifests(scattered.table.io()))
                .hasSize(1);
        assertThat(deleted.total("delete-files")).isZero();
        for (ModelledTable table : List.of(small, scattered, deleted)) {
            table.assertRowsMatchTheModel();
        }
    }

    @Test
    void theJobLeavesAnEncryptedFileAndCommitsNoCopyThatItsWritersContradict() throws Exception {
        ModelledTable keyed = create("keyed", 1, Map.of());
        keyed.append(120);
        String encrypted = keyed.appendWithKey();
        ModelledTable misread = create("misread", 1, Map.of());
        misread.append(120);
        misread.appendWithWrongBounds();

        try (SubmittedCompaction job = submit(0)) {
            assertThat(job.awaitExit(1))
                    .contains(encrypted + " is encrypted", "misread: failed", "a value of revision outside the bounds");
        }

        assertThat(keyed.total("data-files")).isEqualTo(2);
        assertThat(misread.total("data-files")).isEqualTo(121);
        assertThat(keyed.total("records")).isEqualTo(121);
        misread.assertRowsMatchTheModel();
    }

    @Test
    void theJobRewritesNoMoreThanItsBudgetAllows() throws Exception {
        ModelledTable scans = create("scans", 1, Map.of());
        scans.append(300);
        long third = scans.total("files-size") / 3;

        compact("--minutes", "0");
        assertThat(scans.total("data-files")).isEqualTo(300);
        assertThat(compact("--gigabytes", "0.%09d".formatted(third))).contains("scans: over budget");

        scans.assertRowsMatchTheModel();
        assertThat(Streams.stream(scans.table.snapshots())
                        .mapToLong(it -> Long.parseLong(it.summary().getOrDefault("removed-files-size", "0")))
                        .sum())
                .isBetween(third / 2, third);
    }

    @Test
    void aRepeatingJobTakesUpATableThatFallsBehindLater() throws Exception {
        ModelledTable scans = create("scans", 1, Map.of());
        try (SubmittedCompaction job = submit(0, "--repeat-seconds", "1")) {
            await().atMost(Duration.ofMinutes(5)).until(() -> job.printed().contains("Tables to compact: 0."));

            scans.append(100);

            await().atMost(Duration.ofMinutes(5)).until(() -> scans.total("data-files") == 1);
        }
        scans.assertRowsMatchTheModel();
    }

    @Test
    void filesComeOutInTheTablesOrderAndSortTakesThoseThatAreNotRanked() throws Exception {
        ModelledTable ranked = create("ranked", 2, Map.of());
        ranked.append(120);
        ModelledTable healthy = create("healthy", 2, Map.of());
        healthy.append(6);
        List<ModelledTable> both = List.of(ranked, healthy);
        both.forEach(it -> it.table.replaceSortOrder().desc("id").commit());

        assertThat(compact()).contains("ranked: done; 120 data files into 2").doesNotContain("healthy");
        assertThat(compact("--sort", namespace + ".healthy")).contains("healthy: done; 6 data files into 2,");

        for (ModelledTable sorted : both) {
            sorted.assertRowsMatchTheModel();
            try (var rows = IcebergGenerics.read(sorted.table)
                    .where(Expressions.equal("part", 1))
                    .build()) {
                assertThat(Streams.stream(rows)
                                .map(row -> row.get(0, Integer.class))
                                .toList())
                        .hasSizeGreaterThan(2)
                        .isSortedAccordingTo(Comparator.reverseOrder());
            }
        }
    }

    @Test
    void rowsKeepTheirIdsThoughTheSchemaAndThePartitioningHaveChanged() throws Exception {
        ModelledTable scans = create("scans", 2, Map.of("format-version", "3"));
        scans.append(120);
        scans.delete(7);
        scans.table
                .updateSchema()
                .addColumn("note", Types.StringType.get())
                .renameColumn("revision", "edits")
                .commit();
        scans.table.updateSpec().removeField("part").commit();
        String query = "SELECT _row_id, _last_updated_sequence_number, * FROM " + namespace + ".scans ORDER BY id";

        try (Engine spark = Engine.spark(site, Client.STOCK)) {
            List<String> before = spark.run(query);
            compact();
            assertThat(spark.run(query)).hasSize(119).isEqualTo(before);
        }
        assertThat(scans.total("data-files")).isLessThan(5);
    }
}
