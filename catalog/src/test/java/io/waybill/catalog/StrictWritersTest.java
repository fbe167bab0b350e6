package io.waybill.catalog;

import static io.waybill.catalog.Lake.assertHolds;
import static io.waybill.catalog.Lake.file;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stock commits that may not be rebased get on a busy table, apart from turns. */
class StrictWritersTest extends OnOneTable {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void retriedAppendsNeverHaveToMergeManifestsThemselves(int formatVersion) {
        recreate(formatVersion);
        List<DataFile> files = Lake.files(table, 110);

        for (DataFile file : files) {
            assertThat(strictly(secondAttempt(file))).isEqualTo(200);
            table.refresh();
            assertThat(table.currentSnapshot().allManifests(catalog.io)).hasSizeLessThan(99);
        }

        assertHolds(table, files);
    }

    @Test
    void aLongListIsKeptAtAFirstAttemptAndGetsNoRetryRebased() {
        List<DataFile> files = new ArrayList<>(Lake.files(table, 70));
        for (DataFile file : files.subList(0, 69)) {
            String sent = land(Prepared.append(table, file)).snapshot().manifestListLocation();
            assertThat(table.currentSnapshot().manifestListLocation()).isEqualTo(sent);
        }
        Prepared stale = secondAttempt(file(table));
        land(Prepared.append(table, files.getLast()));

        assertThat(strictly(stale)).isEqualTo(409);
        assertHolds(table, files);
    }

    @Test
    void aTagAndANewColumnLandThoughAppendsOvertakeThem() {
        long tagged = land(Prepared.append(table, file(table))).snapshot().snapshotId();
        Prepared tag = Prepared.of(
                table, t -> t.manageSnapshots().createTag("first", tagged).commit());
        Prepared column = Prepared.of(
                table,
                t -> t.updateSchema().addColumn("note", Types.StringType.get()).commit());

        for (Prepared change : List.of(tag, column)) {
            assertThat(call(Operation.APPEND, appendOf(file(table))).status()).isEqualTo(200);
            assertThat(strictly(change)).isEqualTo(200);
        }

        table.refresh();
        assertThat(table.snapshot("first").snapshotId()).isEqualTo(tagged);
        assertThat(table.schema().findField("note")).isNotNull();
        assertThat(table.snapshots()).hasSize(3);
    }

    private Prepared secondAttempt(DataFile file) {
        return Prepared.of(table, t -> {
            AppendFiles append = t.newFastAppend().appendFile(file);
            var _ = append.apply();
            append.commit();
        });
    }

    private int strictly(Prepared commit) {
        return call(Operation.COMMIT_TABLE, commit.request(), catalog.newKey(), false)
                .status();
    }
}
