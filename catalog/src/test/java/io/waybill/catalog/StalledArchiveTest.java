package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.protocol.Keys;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While the archive is behind, what cannot be taken back waits, and nothing else does. */
class StalledArchiveTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Catalog stalled =
            catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> switch (method.getName()) {
                case "archived" -> CompletableFuture.failedFuture(new UnavailableException("The archive is behind"));
                case "restorableMillis" -> Duration.ofHours(1).toMillis();
                default -> method.invoke(catalog.ledger, arguments);
            }));

    @BeforeEach
    void createTable() {
        catalog.create("t", Map.of("write.data.path", catalog.warehouse + "/data"));
    }

    @Test
    void commitsLoadsAndRefusedDropsDoNotWait() {
        String setProperty = """
                {"requirements": [], "updates": [{"action": "set-properties", "updates": {"a": "b"}}]}""";

        assertThat(stalled.handle(catalog.request(Operation.APPEND, "t", append()))
                        .status())
                .isEqualTo(200);
        assertThat(stalled.handle(catalog.request(Operation.COMMIT_TABLE, "t", setProperty))
                        .status())
                .isEqualTo(200);
        assertThat(catalog.get(stalled, Operation.LOAD_TABLE, "t", Map.of()).status())
                .isEqualTo(200);
        assertThat(stalled.handle(catalog.request(Operation.DROP_TABLE, "absent", ""))
                        .status())
                .isEqualTo(404);
    }

    @Test
    void aDropIsConfirmedOnlyOnceItIsArchived() {
        assertWaits(catalog.request(Operation.DROP_TABLE, "t", ""), 204);
    }

    @Test
    void anUnregisterIsConfirmedOnlyOnceItIsArchived() {
        assertWaits(catalog.request(Operation.UNREGISTER_TABLE, "t", ""), 200);
    }

    @Test
    void anExpiryIsConfirmedOnlyOnceItIsArchived() {
        long old = catalog.append("t");
        catalog.append("t");
        String expiry = """
                {"requirements": [], "updates": [{"action": "remove-snapshots", "snapshot-ids": [%d]}]}""".formatted(old);

        assertWaits(catalog.request(Operation.COMMIT_TABLE, "t", expiry), 200);
    }

    @Test
    void aKeyThatIsDatedAheadIsConfirmedOnlyOnceItIsArchived() {
        String key = Keys.of(catalog.ledger.now() + Duration.ofMinutes(4).toMillis(), 1, 1)
                .toString();

        assertWaits(catalog.request(Operation.APPEND, "t", append(), catalog.caller("fast clock", key, null)), 200);
    }

    @Test
    void aFileIsDeletedOnlyOnceItsLockIsArchived() {
        DataFile file = catalog.newFile(0);
        catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(file).toString());
        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(26));

        stalled.sweep(_ -> true);
        assertThat(catalog.files).contains(file.location());
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.files).doesNotContain(file.location());
    }

    private String append() {
        return TestCatalog.appendOf(catalog.newFile(0)).toString();
    }

    private void assertWaits(Request request, int statusOnceArchived) {
        assertThat(stalled.handle(request).status()).isEqualTo(503);
        assertThat(stalled.handle(request).status()).as("its replay").isEqualTo(503);
        assertThat(catalog.owner.handle(request).status()).isEqualTo(statusOnceArchived);
    }
}
