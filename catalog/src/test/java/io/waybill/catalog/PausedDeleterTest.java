package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.upkeep.Chore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node can be paused for any time between its last look at the log and its request to storage. */
class PausedDeleterTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Map<String, String> shared = Map.of("write.data.path", catalog.warehouse + "/data");
    private final DataFile file = catalog.newFile(0);

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void noCommitAddsTheFileThatItIsAboutToDelete(int hours) {
        dropOldForADay();

        Reply reply = whilePausedAt(file.location(), Duration.ofHours(hours), () -> append("new"));

        assertThat(reply.status()).isEqualTo(422);
        assertThat(catalog.load("new").snapshots()).isEmpty();
        catalog.advance(Duration.ofSeconds(1));
        catalog.io.addFile(file.location(), new byte[1]);
        assertThat(append("new").status()).as("once the deletion is over").isEqualTo(200);
    }

    @Test
    void noRegisterBringsInItsDataFile() {
        catalog.create("elsewhere", shared);
        append("elsewhere");
        String metadata = catalog.load("elsewhere").metadataFileLocation();
        catalog.send(Operation.DROP_TABLE, "elsewhere", "");
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        dropOldForADay();

        Reply reply = whilePausedAt(file.location(), Duration.ofHours(1), () -> register(metadata));

        assertThat(reply.status()).isEqualTo(422);
    }

    @Test
    void noRegisterBringsInItsListButOtherVersionsCanBeRegistered() {
        catalog.create("t", Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
        catalog.append("t");
        TableMetadata earlier = catalog.load("t");
        catalog.append("t");
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner.sweep(_ -> true);
        catalog.advance(Duration.ofHours(2));

        Reply reply = whilePausedAt(earlier.currentSnapshot().manifestListLocation(), Duration.ofHours(1), () -> {
            Reply refused = register(earlier.metadataFileLocation());
            return refused.status() == 422 ? register(catalog.load("t").metadataFileLocation()) : refused;
        });

        assertThat(TestCatalog.metadata(reply).currentSnapshot()).isNotEqualTo(earlier.currentSnapshot());
    }

    /** Its request may have left it before it was killed. */
    @Test
    void aNodeThatStartsAgainDoesNotFreeTheFileThatItWasDeleting() {
        dropOldForADay();

        Reply reply = whilePausedAt(file.location(), Duration.ofHours(1), () -> {
            catalog.newNode().sweep(Chore.GARBAGE, _ -> false);
            return append("new");
        });

        assertThat(reply.status()).isEqualTo(422);
    }

    private void dropOldForADay() {
        catalog.create("old", shared);
        append("old");
        catalog.get(catalog.owner, Operation.DROP_TABLE, "old", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(26));
        catalog.create("new", Map.of());
    }

    private Reply whilePausedAt(String doomed, Duration pause, Supplier<Reply> request) {
        AtomicReference<Reply> reply = new AtomicReference<>();
        AtomicReference<Catalog> deleter = new AtomicReference<>();
        deleter.set(catalog.newNodeThatDeletesAfter(location -> {
            if (location.equals(doomed)) {
                catalog.advance(pause);
                deleter.get().sweep(Chore.GARBAGE, name -> name.name().equals("marks"));
                reply.set(request.get());
            }
        }));
        deleter.get().sweep(_ -> true);
        return reply.get();
    }

    private Reply append(String name) {
        return catalog.send(Operation.APPEND, name, TestCatalog.appendOf(file).toString());
    }

    private Reply register(String metadata) {
        return catalog.send(
                Operation.REGISTER_TABLE,
                "",
                "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(metadata));
    }
}
