package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/** Only a cherry-pick's snapshot tells Iceberg's expiry before 1.10 that the staged one's files are live. */
class MendedPicksTest extends OnOneTable {
    @Test
    void aBrokenPickTakesItsSourceAlong() {
        Snapshot first = append();
        table.newAppend().appendFile(Lake.file(table)).stageOnly().commit();
        long staged = Iterables.getLast(table.snapshots()).snapshotId();
        Snapshot between = append();
        table.manageSnapshots().cherrypick(staged).commit();
        Snapshot pick = table.currentSnapshot();
        Snapshot head = append();
        Stream.of(first, between, pick).forEach(it -> catalog.io.deleteFile(it.manifestListLocation()));

        registerAgainAcceptingLoss();

        assertThat(catalog.load(NAME.name()).snapshots())
                .map(Snapshot::snapshotId)
                .containsExactly(head.snapshotId());
    }

    private Snapshot append() {
        table.newFastAppend().appendFile(Lake.file(table)).commit();
        return table.currentSnapshot();
    }
}
