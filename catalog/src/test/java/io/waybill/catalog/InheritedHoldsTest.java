package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.SharedWarehouse.LONG;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.ledger.store.Backups;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A backup's hold binds whichever cluster takes the warehouse over. */
class InheritedHoldsTest extends OnASharedWarehouse {
    @Test
    void aRestoreToBeforeABackupKeepsItsFiles() {
        Cluster old = warehouse.found(LONG);
        Instant point = old.point();
        Path wayBack = old.save();
        old.stop();

        Cluster restored =
                warehouse.restore(null, point, Fencing.IF_STOPPED, OFF).start();
        restored.overwrite();
        restored.takeOver(false);
        restored.collect();

        assertThat(warehouse.restore(wayBack, OFF).start().load().status()).isEqualTo(200);
    }

    /** The old cluster had no use for the file before the backup was saved, so the backup's own time would not keep it. */
    @Test
    void aClusterThatComesBackKeepsTheFilesOfItsSuccessorsBackup() {
        Cluster old = warehouse.found(LONG);
        Instant point = old.point();
        old.overwrite();
        old.collect();
        old.stop();
        Cluster successor =
                warehouse.restore(null, point, Fencing.IF_STOPPED, OFF).start();
        Path backup = successor.save();
        successor.stop();

        old.comeBack();
        old.restartWith(OFF);
        old.takeOver(false);
        old.collect();

        assertThat(warehouse.restore(backup, OFF).start().load().status()).isEqualTo(200);
    }

    @Test
    void aBackupWhoseHoldTheWarehouseLacksHasACaveat() {
        Cluster cluster = warehouse.found(OFF);
        warehouse.marks.beforeWrite = name -> checkState(!name.startsWith("holds/"));

        assertThat(Backups.caveat(cluster.save())).isNotNull();

        warehouse.marks.beforeWrite = _ -> {};
        cluster.serve().owner.sweep(Chore.GARBAGE, _ -> true);
        assertThat(warehouse.marks.list("holds/")).hasSize(1);
    }
}
