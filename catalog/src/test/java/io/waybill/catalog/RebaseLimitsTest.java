package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.json;
import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebase takes only what it recognises, and changes only what it must. */
class RebaseLimitsTest extends OnOneTable {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            trino_query_id=1                                              | false | 409
            trino_query_id=1                                              | true  | 200
            engine-name=trino                                             | true  | 409
            spark.app.id=1 engine-name=spark engine-version=3.5.6-amzn-1  | false | 409
            spark.app.id=1 engine-name=spark engine-version=4.0.1         | true  | 409
            spark.app.id=1                                                | false | 409
            spark.app.id=1 spark.sql.streaming.epochId=3                  | false | 200
            engine-name=spark engine-version=4.1.0                        | false | 409
            spark.app.id=1 engine-name=spark engine-version=4.1.0         | false | 409
            spark.app.id=1 engine-name=spark engine-version=10.0          | false | 409
            engine-name=flink flink.job-id=1                              | false | 200
            kafka.connect.offsets.control.group={}                        | false | 200
            app=notebook                                                  | false | 409
            app=notebook                                                  | true  | 409
            """)
    void noCommitThatMayBeAMergeIsRebasedByDefault(String summary, boolean withStatistics, int status) {
        table.updateProperties()
                .remove("waybill.rebase.enabled")
                .remove("waybill.rebase.no-merges")
                .commit();
        Prepared late = Prepared.append(
                table, Splitter.on(' ').withKeyValueSeparator('=').split(summary), List.of(file(table)));
        ObjectNode request = late.request();
        if (withStatistics) {
            request.withArray("updates").add(json("""
                    {"action": "set-statistics", "statistics": {"snapshot-id": %d, "statistics-path": "%s",
                     "file-size-in-bytes": 1, "file-footer-size-in-bytes": 1, "blob-metadata": []}}""".formatted(late.snapshot().snapshotId(), Lake.write(table))));
        }
        land(Prepared.append(table, file(table)));

        Reply reply = call(Operation.COMMIT_TABLE, request);
        assertThat(reply.status()).as(text(reply)).isEqualTo(status);
        if (status == 409) {
            assertThat(text(reply)).contains("MERGE", "upsert", "waybill.rebase.no-merges");
            table.updateProperties().set("waybill.rebase.no-merges", "true").commit();
            assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(200);
        }
    }

    @Test
    void aMergeThatSaysSoIsNeverRebased() {
        Prepared late =
                Prepared.append(table, Map.of("spark.merge-into.num-target-rows-inserted", "1"), List.of(file(table)));
        land(Prepared.append(table, file(table)));

        assertThat(commit(late).status()).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBranchKeepsTheRetentionThatAnAppendLeavesOut(boolean overtaken) {
        land(Prepared.append(table, file(table)));
        Prepared late = Prepared.append(table, file(table));
        table.manageSnapshots()
                .setMinSnapshotsToKeep("main", 50)
                .setMaxSnapshotAgeMs("main", 7)
                .commit();
        if (overtaken) {
            land(Prepared.append(table, file(table)));
        }

        land(late);
        assertThat(table.refs().get("main"))
                .isEqualTo(SnapshotRef.branchBuilder(late.snapshot().snapshotId())
                        .minSnapshotsToKeep(50)
                        .maxSnapshotAgeMs(7L)
                        .build());
    }

    /** The request cannot show whether that retention is out of date or meant. */
    @Test
    void anAppendThatStatesAnotherRetentionLandsOnlyOnItsOwnBase() {
        land(Prepared.append(table, file(table)));
        Prepared first = Prepared.append(table, file(table))
                .then(t -> t.manageSnapshots().setMinSnapshotsToKeep("main", 5).commit());
        Prepared second = Prepared.append(table, file(table))
                .then(t -> t.manageSnapshots().setMinSnapshotsToKeep("main", 9).commit());

        land(first);
        assertThat(commit(second).status()).isEqualTo(409);
        assertThat(table.refs().get("main").minSnapshotsToKeep()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTagThatTookABranchsNameStaysWhereItIs(boolean onANewerSnapshot) {
        land(Prepared.append(table, file(table)));
        table.manageSnapshots().createBranch("audit").commit();
        Prepared late = Prepared.of(
                table,
                t -> t.newFastAppend().appendFile(file(table)).toBranch("audit").commit());
        if (onANewerSnapshot) {
            land(Prepared.append(table, file(table)));
        }
        long tagged = table.currentSnapshot().snapshotId();
        table.manageSnapshots().removeBranch("audit").commit();
        table.manageSnapshots().createTag("audit", tagged).commit();

        assertThat(commit(late).status()).isEqualTo(409);
        table.refresh();
        assertThat(table.refs().get("audit"))
                .isEqualTo(SnapshotRef.tagBuilder(tagged).build());
    }

    @Test
    void aSnapshotThatDoesNotStartAtItsAssertedBaseIsNotRebased() {
        Prepared parentless = Prepared.append(table, file(table));
        List<DataFile> files = Lake.files(table, 2);
        ObjectNode request = parentless.request();
        baseIn(request)
                .put(
                        "snapshot-id",
                        land(Prepared.append(table, files.get(0))).snapshot().snapshotId());
        land(Prepared.append(table, files.get(1)));

        assertThat(call(Operation.COMMIT_TABLE, request).status()).isEqualTo(409);
        assertHolds(table, files);
    }
}
