package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static io.waybill.catalog.SharedWarehouse.BRIEF;
import static io.waybill.catalog.SharedWarehouse.OFF;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.SharedWarehouse.Cluster;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.raft.archive.RestoreRequest.Fencing;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** A table that took another's file and left by a plain drop keeps that file, even from a cluster that never knew of it. */
class DroppedClonesTest extends OnASharedWarehouse {
    private Table clone;
    private DataFile file;

    @Test
    void theFileThatItTookAlongStays() {
        collectAfterAForgottenDrop(_ -> clone.newAppend().appendFile(file).commit());

        assertThat(warehouse.client.files).contains(file.location());
    }

    @Test
    void theDropOfAnUnrelatedTableKeepsNoFile() {
        collectAfterAForgottenDrop(_ -> {});

        assertThat(warehouse.client.files).doesNotContain(file.location());
    }

    @Test
    void theFileOfATableWhoseHistoryIsUnreadStays() {
        assertItStaysThoughTheIndexLacksIt(() -> {});
    }

    @Test
    void theFileOfATableWhoseHistoryCannotBeReadStays() {
        assertItStaysThoughTheIndexLacksIt(
                () -> warehouse.client.io.addFile(clone.currentSnapshot().manifestListLocation(), new byte[1]));
    }

    private void assertItStaysThoughTheIndexLacksIt(Runnable beforeTheDrop) {
        collectAfterAForgottenDrop(ledger -> {
            clone.newAppend().appendFile(file).commit();
            long id = Names.tableId(ledger.rows().get(Names.key(TableIdentifier.of("db", "clone"))));
            List<Edit> edits = new ArrayList<>(Footprint.removal(ledger.rows(), id));
            ledger.rows()
                    .scan(
                            RowKind.FOOTPRINT.of(id).pack(),
                            RowKind.FOOTPRINT.of(id).packEnd(),
                            (key, _) -> edits.add(new Edit.Delete(key)));
            Overlay unread = new Overlay(ledger.rows(), List.of());
            Footprint.addUnknown(unread, id);
            edits.addAll(unread.edits().all());
            ledger.propose(new Command(null, List.of(), edits)).join();
            beforeTheDrop.run();
        });

        assertThat(warehouse.client.files).contains(file.location());
    }

    private void collectAfterAForgottenDrop(Consumer<Ledger> beforeTheDrop) {
        Cluster old = warehouse.found(BRIEF);
        old.stop();
        Cluster successor =
                warehouse.restore(null, null, Fencing.IF_STOPPED, OFF).start();
        TestCatalog client = successor.serve();
        file = client.load("t")
                .currentSnapshot()
                .addedDataFiles(client.io)
                .iterator()
                .next();
        clone = client.create("clone", Map.of());
        beforeTheDrop.accept(successor.ledger);
        checkState(client.send(Operation.DROP_TABLE, "clone", "").status() == 204);
        successor.stop();

        old.comeBack();
        old.takeOver(false);
        old.overwrite();
        old.collect();
    }
}
