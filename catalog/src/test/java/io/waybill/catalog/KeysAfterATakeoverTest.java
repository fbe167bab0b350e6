package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.SharedWarehouse.LONG;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static io.waybill.catalog.SharedWarehouse.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.ledger.Gap;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.protocol.Keys;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A key that another cluster may have decided gets no second outcome. */
class KeysAfterATakeoverTest extends OnASharedWarehouse {
    @Test
    void theKeysOfAClusterThatRanOnAreRefusedFromTheMomentThatItHalts() {
        Cluster old = warehouse.found(LONG);
        Request own = newAppend();
        String outcome = TestCatalog.json(old.send(own)).required("snapshot-id").asText();
        old.catchUp();
        Cluster next = warehouse.restore(null, null, Fencing.NONE, LONG).start();
        List<Request> lost = landOn(old);
        List<Request> unsent = landOn(old);
        List<Integer> atTheNotice = new ArrayList<>();
        warehouse.marks.beforeWrite = name -> {
            if (name.startsWith("replaced/")) {
                lost.forEach(request -> atTheNotice.add(next.send(request).status()));
            }
        };

        next.takeOver(true);

        assertThat(unsent).map(request -> next.send(request).status()).containsOnly(422);
        assertThat(lost).map(request -> next.send(request).status()).containsOnly(422);
        assertThat(atTheNotice).containsOnly(422);
        assertThat(TestCatalog.json(next.send(own)).path("snapshot-id").asText())
                .isEqualTo(outcome);
        landOn(next);
    }

    @Test
    void aClusterWhoseBackgroundMarksStoodStillHasRunOnAllTheSame() {
        Cluster old = warehouse.found(LONG);
        await().until(() -> !warehouse.marks.list(old.id).isEmpty());
        warehouse.marks.beforeWrite = name -> checkState(!name.startsWith(old.id));
        Cluster next = warehouse.restore(null, null, Fencing.NONE, LONG).start();
        List<Request> lost = landOn(old);
        old.stop();

        next.takeOver(false);

        assertThat(lost).map(request -> next.send(request).status()).containsOnly(422);
    }

    @Test
    void aClusterThatComesBackRefusesItsSuccessorsKeys() {
        Cluster old = warehouse.found(LONG);
        List<Request> lost = landOnASuccessorOf(old);

        old.comeBack();

        // A node of 0.5.0 in the same cluster knows of no drill, and goes by the gap alone.
        assertThat(Gap.in(old.ledger.rows())
                        .covers(Keys.parse(lost.getFirst().caller().key())))
                .isTrue();
        assertThat(lost).map(request -> old.send(request).status()).containsOnly(422);
        old.takeOver(false);
        assertThat(lost).map(request -> old.send(request).status()).containsOnly(422);
        landOn(old);
    }

    @Test
    void theyAreRefusedBeforeTheTakeoverToo() {
        Cluster old = warehouse.found(LONG);
        Cluster next = warehouse.restore(null, null, Fencing.NONE, LONG).start();

        assertThat(landOn(old)).map(request -> next.send(request).status()).containsOnly(422);
    }

    @Test
    void aClusterThatTheLastReleaseReplacedRefusesItsSuccessorsKeys() {
        Cluster old = warehouse.found(LONG);
        List<Request> lost = landOnASuccessorOf(old);
        warehouse.marks.list("epochs/").forEach(warehouse.marks::delete);

        old.comeBack();

        assertThat(lost).map(request -> old.send(request).status()).containsOnly(422);
    }

    @Test
    void aClusterRefusesTheKeysOfARestoredBackupThatRanInItsPlace() {
        Cluster old = warehouse.found(LONG);
        Path backup = old.save();
        old.stop();
        Cluster standIn = warehouse.restore(backup, OFF).start();
        List<Request> lost = landOn(standIn);
        standIn.runOn();
        standIn.stop();

        assertThatIllegalStateException().isThrownBy(old::start).withMessageContaining("replaced");
        old.comeBack();

        assertThat(lost).map(request -> old.send(request).status()).containsOnly(422);
        Gap gap = Gap.in(old.ledger.rows());
        old.restartWith(LONG);
        assertThat(Gap.in(old.ledger.rows())).isEqualTo(gap);
    }

    @Test
    void aDrillThatTheLiveClusterOutlastedCostsItNoKey() {
        Cluster live = warehouse.found(LONG);
        Cluster drill = warehouse.restore(live.save(), Fencing.NONE, OFF).start();
        drill.runOn();
        drill.stop();
        live.runOn();
        Request unsent = newAppend();
        live.stop();
        warehouse.skip(Duration.ofSeconds(20));

        assertThat(live.start().send(unsent).status()).isEqualTo(200);
    }

    @Test
    void norDoesADrillFromTheArchiveWhileItWasStopped() {
        Cluster live = warehouse.found(LONG);
        live.stop();
        Cluster drill = warehouse.restore(null, null, Fencing.NONE, LONG).start();
        drill.runOn();
        drill.stop();
        Request unsent = newAppend();

        assertThat(live.start().send(unsent).status()).isEqualTo(200);
    }

    @Test
    void norDoesADrillFromABackupThatEndedWhileItWasStopped() {
        Cluster live = warehouse.found(LONG);
        Cluster drill = warehouse.restore(live.save(), Fencing.NONE, OFF).start();
        live.stop();
        drill.runOn();
        drill.stop();
        Request unsent = newAppend();

        assertThat(live.start().send(unsent).status()).isEqualTo(200);
    }

    /** Releases before 0.5.0 left only the notice, and 0.5.0 nothing at all for a backup that never took over. */
    @Test
    void aTakeoverRefusesTheKeysOfASuccessorThatLeftNoRecord() {
        Cluster old = warehouse.found(LONG);
        List<Request> lost = landOnASuccessorOf(old);
        Stream.of("epochs/", "successors/")
                .map(warehouse.marks::list)
                .flatMap(List::stream)
                .forEach(warehouse.marks::delete);
        old.comeBack();

        old.takeOver(false);

        assertThat(lost).map(request -> old.send(request).status()).containsOnly(422);
        landOn(old);
    }

    private List<Request> landOnASuccessorOf(Cluster old) {
        old.stop();
        Cluster successor =
                warehouse.restore(null, null, Fencing.IF_STOPPED, LONG).start();
        List<Request> landed = landOn(successor);
        successor.stop();
        return landed;
    }

    /** One key has a time that the ledger's has certainly not passed, and one is dated far ahead. */
    private List<Request> landOn(Cluster cluster) {
        return new ArrayList<>(List.of(landOn(cluster, Duration.ofSeconds(1)), landOn(cluster, Duration.ofMinutes(4))));
    }

    private Request landOn(Cluster cluster, Duration lead) {
        cluster.catchUp();
        Request append = appendUnder(
                Keys.mint(cluster.ledger.now() + lead.toMillis(), new Random()).toString());
        assertThat(cluster.send(append).status()).isEqualTo(200);
        return append;
    }
}
