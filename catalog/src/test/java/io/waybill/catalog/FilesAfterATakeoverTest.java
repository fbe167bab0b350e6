package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.SharedWarehouse.BRIEF;
import static io.waybill.catalog.SharedWarehouse.LONG;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static io.waybill.catalog.SharedWarehouse.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.ledger.Gap;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster serves no table whose files another cluster has deleted since it was searched. */
class FilesAfterATakeoverTest extends OnASharedWarehouse {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrillThatTakesOverSearchesAgain(boolean oldClusterLeavesNoMarks) {
        Cluster old = warehouse.found(BRIEF);
        Cluster drill = warehouse.restore(null, null, Fencing.NONE, BRIEF).start();
        assertThat(drill.load().status()).isEqualTo(200);
        drill.stop();
        old.overwrite();
        old.collect();
        if (oldClusterLeavesNoMarks) {
            old.stop();
            warehouse.marks.list("deleted/").forEach(warehouse.marks::delete);
        }

        drill.start().takeOver(!oldClusterLeavesNoMarks);

        assertLacksAFile(drill.load());
    }

    @Test
    void aDrillStopsServingATableOnceTheLiveClusterHasDeletedItsFile() {
        Cluster live = warehouse.found(BRIEF);
        Cluster drill = warehouse.restore(null, null, Fencing.NONE, BRIEF).start();
        assertThat(drill.load().status()).isEqualTo(200);

        live.overwrite();
        live.collect();

        await().untilAsserted(() -> assertLacksAFile(drill.load()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatComesBackSearchesBeforeItServes(boolean successorIsOfTheLastRelease) {
        Cluster old = warehouse.found(LONG);
        Cluster successor = successorOf(old);
        successor.overwrite();
        successor.collect();
        successor.stop();
        if (successorIsOfTheLastRelease) {
            warehouse.marks.list("epochs/").forEach(warehouse.marks::delete);
            warehouse.marks.list("deleted/").forEach(warehouse.marks::delete);
        }

        old.comeBack();
        assertLacksAFile(old.load());
        old.takeOver(false);
        assertLacksAFile(old.load());
    }

    @ParameterizedTest
    @EnumSource(names = {"UNREGISTER_TABLE", "DROP_TABLE"})
    void aClusterThatComesBackSparesTheFilesOfATableThatLeftItsSuccessor(Operation leave) {
        Cluster old = warehouse.found(BRIEF);
        old.stop();
        Cluster successor =
                warehouse.restore(null, null, Fencing.IF_STOPPED, OFF).start();
        assertThat(successor.serve().send(leave, "t", "").status()).isIn(200, 204);
        successor.stop();
        Set<String> takenAlong = Set.copyOf(warehouse.client.files);

        old.comeBack();
        old.takeOver(false);
        old.overwrite();
        old.collect();

        assertThat(warehouse.client.files).containsAll(takenAlong);
    }

    @Test
    void aTakeoverFromBeforeAClusterBeganIsNoGapInItsHistory() {
        warehouse.marks.write("taken-over-by", Longs.toByteArray(DataDirectory.newCluster()));
        Cluster later = warehouse.foundEmpty();
        later.stop();

        assertThat(Gap.endOf(later.start().ledger)).isZero();
    }

    @Test
    void aTakeoverSearchesAgainAfterASuccessorThatLeftNoRecord() {
        Cluster old = warehouse.found(LONG);
        Cluster successor = successorOf(old);
        successor.overwrite();
        successor.collect();
        successor.stop();
        for (String newer : Set.of("successors/", "deleted/", "epochs/")) {
            warehouse.marks.list(newer).forEach(warehouse.marks::delete);
        }

        old.comeBack();
        old.takeOver(false);

        assertLacksAFile(old.load());
    }

    @Test
    void aTakeoverByTheRunbookRepeatsNoSearchAndRefusesNoKey() {
        Cluster old = warehouse.found(LONG);
        old.stop();
        Cluster restored =
                warehouse.restore(null, null, Fencing.IF_STOPPED, LONG).start();
        assertThat(restored.load().status()).isEqualTo(200);
        restored.collect();
        Request unsent = newAppend();

        restored.takeOver(false);

        warehouse.client.reads.clear();
        assertThat(restored.load().status()).isEqualTo(200);
        assertThat(warehouse.client.reads).noneMatch(file -> file.endsWith(".parquet"));
        assertThat(restored.send(unsent).status()).isEqualTo(200);
    }

    @Test
    void aDropAndARegisterDoNotBringBackWhatARestoreUndid() {
        Cluster old = warehouse.found(LONG);
        Path backup = old.save();
        old.overwrite();
        old.overwrite();
        old.stop();
        Cluster restored = warehouse.restore(backup, LONG).start();
        restored.takeOver(false);
        TestCatalog client = restored.serve();
        long head = client.load("t").currentSnapshot().snapshotId();
        checkState(client.send(Operation.DROP_TABLE, "t", "").status() == 204);

        Reply reply = client.register("t", client.newestMetadataFile());

        if (reply.status() != 400) {
            assertThat(TestCatalog.metadata(reply).currentSnapshot().snapshotId())
                    .isEqualTo(head);
        }
    }

    private Cluster successorOf(Cluster old) {
        old.stop();
        Cluster successor =
                warehouse.restore(null, null, Fencing.IF_STOPPED, OFF).start();
        successor.takeOver(false);
        return successor;
    }
}
