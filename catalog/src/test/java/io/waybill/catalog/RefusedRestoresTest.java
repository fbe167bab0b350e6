package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.SharedWarehouse.BRIEF;
import static io.waybill.catalog.SharedWarehouse.LONG;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A restore from the archive gives the state that was asked for, with its files, or is refused and fences nobody. */
class RefusedRestoresTest extends OnASharedWarehouse {
    @Test
    void aPointIsRefusedIfItsFilesWentWhileTheArchiveWasOff() {
        Cluster old = warehouse.found(LONG);
        Instant point = old.point();
        old.restartWith(OFF);
        old.overwrite();
        old.collect();
        assertRefused(null, null, "may lack files", old.id);

        old.restartWith(LONG);
        Instant later = old.point();
        old.overwrite();
        old.collect();
        assertRefused(null, point, "may lack files", old.id);

        old.stop();
        assertThat(warehouse
                        .restore(null, later, Fencing.IF_STOPPED, LONG)
                        .start()
                        .load()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aSecondRestoreDoesNotHideTheClusterThatTheFirstMade() {
        Cluster first = warehouse.found(LONG);
        Instant point = first.point();
        first.stop();
        Cluster second = warehouse.restore(null, null, Fencing.IF_STOPPED, OFF).start();
        second.stop();
        warehouse.restore(first, null, Fencing.IF_STOPPED, OFF);
        assertThat(warehouse.restore(first, null, Fencing.NONE, OFF).report).anyMatch(line -> line.contains(second.id));

        second.comeBack();
        second.takeOver(false);
        second.overwrite();
        second.collect();
        second.stop();
        Cluster drill = warehouse.restore(first, null, Fencing.NONE, OFF).start();
        drill.takeOver(false);

        assertRefused(first, point, "may lack files", second.id);
    }

    @Test
    void aDrillThatTookOverPastTheRetentionCanItselfBeRestored() throws IOException {
        Cluster old = warehouse.found(BRIEF);
        Cluster drill = warehouse.restore(null, null, Fencing.NONE, LONG).start();
        TestCatalog client = warehouse.client;
        Map<String, byte[]> versions = new HashMap<>();
        for (String file : client.files) {
            try (InputStream in = client.io.newInputFile(file).newStream()) {
                versions.put(file, in.readAllBytes());
            }
        }
        old.overwrite();
        old.collect();
        drill.takeOver(true);
        assertLacksAFile(drill.load());
        versions.forEach(client.io::addFile);
        drill.stop();

        assertThat(warehouse
                        .restore(null, null, Fencing.EVEN_IF_RUNNING, LONG)
                        .start()
                        .load()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void nothingIsDeletedUntilTheWarehouseHasTheMark() {
        Cluster cluster = warehouse.found(OFF);
        cluster.overwrite();
        Set<String> files = Set.copyOf(warehouse.client.files);
        warehouse.marks.beforeWrite = name -> checkState(!name.startsWith("deleted/"));

        cluster.collect();
        assertThat(warehouse.client.files).containsAll(files);

        warehouse.marks.beforeWrite = _ -> {};
        cluster.collect();
        assertThat(files).anyMatch(file -> !warehouse.client.files.contains(file));
    }

    @Test
    void aTimeThatAnEarlierRestoreGaveUpNeedsItsCluster() {
        Cluster first = warehouse.found(LONG);
        Instant tooEarly = first.point();
        long wanted = first.serve().append("t");
        Instant later = first.point();
        first.stop();
        Cluster second = warehouse.restore(null, tooEarly, Fencing.IF_STOPPED, LONG);
        // Its log waits for storage's clock, as it might for other voters, until its first checkpoint has gone up.
        warehouse.skip(Duration.ofMinutes(10));
        warehouse.marks.beforeWrite = mark -> checkState(!mark.startsWith("clocks/")
                || warehouse.archive.list("").stream()
                        .anyMatch(name -> name.contains("/checkpoints/") && !name.startsWith(first.id)));
        second.start().stop();

        assertRefused(null, later, "--cluster", first.id);

        Cluster third =
                warehouse.restore(first, later, Fencing.IF_STOPPED, LONG).start();
        assertThat(third.serve().load("t").currentSnapshot().snapshotId()).isEqualTo(wanted);
    }

    @Test
    void aTimeAtWhichAnUndoneSuccessorServedNeedsItsCluster() {
        Cluster first = warehouse.found(LONG);
        first.stop();
        Cluster second = warehouse.restore(null, null, Fencing.IF_STOPPED, LONG).start();
        second.serve().append("t");
        Instant point = second.point();
        second.stop();
        first.comeBack();
        first.takeOver(false);

        assertRefused(null, point, "--cluster", second.id);
    }

    private void assertRefused(Cluster named, Instant point, String... words) {
        List<String> fenced = warehouse.fenced();
        assertThatThrownBy(() -> warehouse.restore(named, point, Fencing.EVEN_IF_RUNNING, LONG))
                .hasMessageContainingAll(words);
        assertThat(warehouse.fenced()).isEqualTo(fenced);
    }
}
