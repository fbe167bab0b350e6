package io.waybill.catalog;

import static io.waybill.catalog.ForgottenGuardsTest.checkpoint;
import static io.waybill.catalog.Lake.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.waybill.protocol.Headers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats that the catalog takes for new work, and new work that it takes for a repeat. */
class MisjudgedRerunsTest extends OnOneTable {
    private static final Map<String, String> RUN = Map.of("waybill.writer", "nightly", "waybill.writer-sequence", "7");

    private final DataFile old = file(table);
    private final DataFile rows = file(table);
    private final long base = land(Prepared.append(table, old)).snapshot().snapshotId();

    @Test
    void aRestoreFromASavepointBringsNoDeletedRowsBack() {
        land(Prepared.append(table, checkpoint(2), List.of(rows)));
        table.newDelete().deleteFile(rows).commit();
        expire(table);

        commit(Prepared.append(table, checkpoint(1), List.of(rows)));

        Lake.assertHolds(table, old);
    }

    @Test
    void anAppendThatClaimsADiscardedSourceDoesNotMakeItsRunDone() {
        long discarded = land(Prepared.append(table, RUN, List.of(file(table))))
                .snapshot()
                .snapshotId();
        table.manageSnapshots().rollbackTo(base).commit();
        commit(Prepared.append(table, Map.of("source-snapshot-id", "" + discarded), List.of(file(table))));
        table.refresh();

        land(Prepared.append(table, RUN, List.of(rows)));

        assertThat(Lake.live(table, "main")).contains(rows.location());
    }

    @Test
    void anotherOverwriteUnderALandedNumberIsRefused() {
        land(Prepared.append(table, rows));
        land(overwriteInTheRun(old));

        assertThat(commit(overwriteInTheRun(rows)).status()).isEqualTo(422);
    }

    @Test
    @ExpectedToFail(value = "The registered file has no trace of the run", withExceptions = AssertionError.class)
    void aRunThatExpiredInAnotherCatalogLandsOnce() {
        landsOnceThoughItExpiredElsewhere(RUN, file(table));
    }

    @Test
    void aFlinkCommitThatExpiredInAnotherCatalogLandsOnce() {
        long written = catalog.ledger.now() - Duration.ofHours(1).toMillis();
        catalog.files.add(rows.location());
        catalog.owner = catalog.newNodeThatLists(
                catalog.ledger, file -> file.equals(rows.location()) ? written : catalog.ledger.now());

        landsOnceThoughItExpiredElsewhere(checkpoint(1), rows);

        registerAgain();
        table.refresh();
        assertCannotTell(commit(Prepared.append(table, checkpoint(1), List.of(rows))));
        land(Prepared.append(table, checkpoint(1), List.of(file(table))));
    }

    private void landsOnceThoughItExpiredElsewhere(Map<String, String> run, DataFile again) {
        DataFile compacted = file(table);
        unregisterTheTable();
        Prepared elsewhere = Prepared.append(table, run, List.of(rows))
                .then(draft ->
                        draft.newRewrite().deleteFile(rows).addFile(compacted).commit())
                .then(MisjudgedRerunsTest::expire);
        String location = table.location() + "/metadata/elsewhere.metadata.json";
        catalog.io.addFile(
                location, TableMetadataParser.toJson(elsewhere.refresh()).getBytes(UTF_8));
        registerUnderItsName(location);
        table.refresh();
        Prepared rerun = Prepared.append(table, run, List.of(again));
        catalog.advance(Duration.ofHours(30));

        commit(rerun);

        Lake.assertHolds(table, old, compacted);
    }

    @Test
    void aKeylessCommitThatGot409NeverLands() {
        long head = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        ObjectNode loser = Prepared.append(table, rows).request();
        table.manageSnapshots().rollbackTo(base).commit();
        int refusal = call(Operation.COMMIT_TABLE, loser, null, false).status();
        table.manageSnapshots().setCurrentSnapshot(head).commit();
        catalog.advance(Duration.ofHours(30));

        int late = call(Operation.COMMIT_TABLE, loser, null, false).status();

        assertThat(List.of(refusal, late)).isNotEqualTo(List.of(409, 200));
    }

    @Test
    void aKeylessAppendThatIsResentADayLaterBringsNoDeletedRowsBack() {
        call(Operation.APPEND, appendOf(rows));
        table.newDelete().deleteFile(rows).commit();
        catalog.advance(Duration.ofHours(30));

        call(Operation.APPEND, appendOf(rows), null, null);

        Lake.assertHolds(table, old);
    }

    @Test
    void aPickOfSomeOfItsSourcesFilesLeavesTheRunInDoubt() {
        long discarded = land(Prepared.append(table, RUN, List.of(rows, file(table))))
                .snapshot()
                .snapshotId();
        table.manageSnapshots().rollbackTo(base).commit();
        land(Prepared.append(table, Map.of("source-snapshot-id", "" + discarded), List.of(rows)));

        assertCannotTell(commit(Prepared.append(table, RUN, List.of(file(table)))));
    }

    @Test
    void theRerunOfAnOverwriteIsDoneIfItReplacesTheFirstRunsFiles() {
        Prepared first = land(overwriteInTheRun(old));
        DataFile written = Iterables.getOnlyElement(table.newScan().planFiles()).file();

        assertThat(commit(overwriteInTheRun(written)).headers())
                .containsEntry(Headers.SNAPSHOT_ID, "" + first.snapshot().snapshotId());
    }

    @Test
    void anOverwriteInTwoSnapshotsIsDoneIfItsTwinOvertookIt() {
        Supplier<Prepared> overwrite = () -> Prepared.of(table, draft -> {
            for (SnapshotUpdate<?> step :
                    List.of(draft.newDelete().deleteFile(old), draft.newAppend().appendFile(file(table)))) {
                RUN.forEach(step::set);
                step.commit();
            }
        });
        Prepared twin = overwrite.get();
        land(overwrite.get());

        assertThat(commit(twin).status()).isEqualTo(200);
    }

    private Prepared overwriteInTheRun(DataFile replaced) {
        return Prepared.of(table, draft -> {
            var overwrite = draft.newOverwrite().deleteFile(replaced).addFile(file(table));
            RUN.forEach(overwrite::set);
            overwrite.commit();
        });
    }

    private static void expire(Table table) {
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                .commit();
    }
}
