package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.BackupHolds;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;

/** A backup that is saved while a drop is on its way to the log has the table under its name. */
class LateDropTest {
    private final TestCatalog catalog = new TestCatalog();
    private final DataFile file = catalog.newFile(0);

    @Test
    void theLateDropsPurgeWaitsForTheHoldOfABackupThatHasTheTable() {
        catalog.create("t", Map.of("write.data.path", catalog.warehouse + "/data"))
                .newFastAppend()
                .appendFile(file)
                .commit();

        Reply drop = catalog.get(overtakenByABackup(), Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));

        assertThat(drop.status()).isEqualTo(204);
        sweepAfter(Duration.ofHours(26));
        assertThat(catalog.files).contains(file.location());
        sweepAfter(Duration.ofHours(24));
        assertThat(catalog.files).doesNotContain(file.location());
    }

    @Test
    void anUnregisterThatIsOvertakenLandsToo() {
        catalog.create("t", Map.of());

        Reply reply = overtakenByABackup().handle(catalog.request(Operation.UNREGISTER_TABLE, "t", ""));

        assertThat(reply.status()).isEqualTo(200);
    }

    private Catalog overtakenByABackup() {
        AtomicBoolean saved = new AtomicBoolean();
        return catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && saved.compareAndSet(false, true)) {
                catalog.advance(Duration.ofSeconds(1));
                BackupHolds.around(catalog.ledger, () -> {});
            }
            return method.invoke(catalog.ledger, arguments);
        }));
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.owner.sweep(_ -> true);
    }
}
