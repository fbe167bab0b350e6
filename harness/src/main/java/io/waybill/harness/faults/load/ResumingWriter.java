package io.waybill.harness.faults.load;

import io.waybill.client.Commit;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.harness.faults.history.Write.Belief;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;

/** A job that was restarted while its old self still runs. Both hold one saved key, and each writes the row anew. */
record ResumingWriter(WaybillCatalog catalog, Site site, String name) {
    void appendTwice() {
        String row = site.newRow();
        UUID key = Commit.create().key();
        var zombie = CompletableFuture.supplyAsync(() -> append(row, key), Thread::startVirtualThread);
        boolean resumed = append(row, key);
        boolean landed = zombie.join() || resumed;
        site.believe("resumed commit", row, List.of(name), landed ? Belief.ACKNOWLEDGED : Belief.UNKNOWN);
    }

    private boolean append(String row, UUID key) {
        try {
            WaybillTable table = catalog.table(site.identifier(name));
            DataFile file = RowFiles.write(table, 1, List.of(row));
            table.under(Commit.resume(key)).newFastAppend().appendFile(file).commit();
            return true;
        } catch (RuntimeException unknown) {
            return false;
        }
    }
}
