package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion, and what it rests on, is decided through the log. Each test holds one side of a race open. */
@Timeout(300)
class DeletionRacesTest {
    private static final Map<String, String> EXPIRING =
            Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1");

    private TestCatalog catalog = new TestCatalog();
    private final Map<String, String> shared = Map.of("write.data.path", catalog.warehouse + "/data");
    private final AtomicReference<Reply> raced = new AtomicReference<>();

    @Test
    void aCommitCannotNameAFileThatAPurgeIsDeleting() {
        DataFile file = purgedFile();

        sweepPausedAt(file.location(), () -> append(catalog.owner, "new", file));

        assertThat(raced.get().status()).isEqualTo(503);
        assertThat(catalog.load("new").snapshots()).isEmpty();
        catalog.advance(Duration.ofSeconds(1));
        catalog.io.addFile(file.location(), new byte[1]);
        assertThat(append(catalog.owner, "new", file).status())
                .as("once it is written again")
                .isEqualTo(200);
    }

    @Test
    void aDeletionThatFailsKeepsOnlyItsOwnFileLocked() {
        DataFile stuck = catalog.newFile(0);
        DataFile other = catalog.newFile(0);
        catalog.create("old", shared)
                .newFastAppend()
                .appendFile(stuck)
                .appendFile(other)
                .commit();
        drop(catalog.owner, "old");
        catalog.create("new", Map.of());
        catalog.advance(Duration.ofHours(26));

        catalog.newNodeThatDeletesAfter(location -> {
                    if (location.equals(stuck.location())) {
                        throw new UncheckedIOException(new IOException("403"));
                    }
                })
                .sweep(_ -> true);

        catalog.advance(Duration.ofSeconds(1));
        catalog.ledger.sync().join();
        catalog.io.addFile(other.location(), new byte[1]);
        assertThat(append(catalog.owner, "new", other).status()).isEqualTo(200);
        assertThat(append(catalog.owner, "new", stuck).status()).isEqualTo(503);
    }

    @Test
    void aFileWhoseDeletionTimedOutAnHourAgoCannotBeNamedYet() {
        DataFile file = purgedFile();
        catalog.newNodeThatDeletesAfter(location -> {
                    if (location.equals(file.location())) {
                        throw new UncheckedIOException(new IOException("A proxy still holds the request"));
                    }
                })
                .sweep(_ -> true);

        catalog.advance(Duration.ofHours(1));

        assertThat(append(catalog.owner, "new", file).status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aFileWhoseDeletionTimedOutCannotBeNamedThoughALaterTryDeletedIt(int timeouts) {
        DataFile file = purgedFile();
        AtomicInteger tries = new AtomicInteger();
        catalog.newNodeThatDeletesAfter(location -> {
                    if (location.equals(file.location()) && tries.incrementAndGet() <= timeouts) {
                        throw new UncheckedIOException(new IOException("A proxy still holds the request"));
                    }
                })
                .sweep(_ -> true);
        for (int day = 0; day < 3; day++) {
            catalog.advance(Duration.ofDays(1));
            sweep();
        }
        assertThat(catalog.files).doesNotContain(file.location());
        catalog.io.addFile(file.location(), new byte[1]);

        assertThat(append(catalog.owner, "new", file).status()).isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedDeletionLeavesTheNameFreeUnlessAnEarlierTryTimedOut(boolean timedOut) {
        DataFile file = purgedFile();
        AtomicBoolean timesOut = new AtomicBoolean(timedOut);
        catalog.newNodeThatDeletesAfter(location -> {
                    if (location.equals(file.location())) {
                        throw new UncheckedIOException(
                                timesOut.getAndSet(false)
                                        ? new IOException("A proxy still holds the request")
                                        : new AccessDeniedException(location));
                    }
                })
                .sweep(_ -> true);
        assertThat(catalog.files).contains(file.location());
        for (int day = 0; day < 3; day++) {
            catalog.advance(Duration.ofDays(1));
            sweep();
        }
        assertThat(catalog.files).doesNotContain(file.location());
        catalog.io.addFile(file.location(), new byte[1]);

        assertThat(append(catalog.owner, "new", file).status()).isEqualTo(timedOut ? 422 : 200);
    }

    @Test
    void aVersionWhoseListsDeletionTimedOutCannotBeRegistered() {
        catalog.create("t", EXPIRING);
        catalog.append("t");
        TableMetadata earlier = catalog.load("t");
        catalog.append("t");
        catalog.advance(Duration.ofMinutes(1));
        sweep();
        catalog.advance(Duration.ofHours(2));
        catalog.newNodeThatDeletesAfter(_ -> {
                    throw new UncheckedIOException(new IOException("A proxy still holds the request"));
                })
                .sweep(_ -> true);
        catalog.advance(Duration.ofHours(1));

        assertThat(register(earlier.metadataFileLocation()).status()).isEqualTo(422);
    }

    @Test
    void aCommitThatFoundItsFileBeforeAPurgeDoesNotLandAfterIt() {
        DataFile file = purgedFile();

        Reply reply = append(pausedBefore(command -> command.claim() != null, this::sweep), "new", file);

        assertThat(catalog.files).doesNotContain(file.location());
        assertThat(reply.status()).isEqualTo(503);
        assertThat(catalog.load("new").snapshots()).isEmpty();
    }

    @Test
    void aPurgeSparesAFileThatACommitTookJustBeforeItWasLocked() {
        DataFile file = purgedFile();
        Predicate<Command> locks = command ->
                command.edits().stream().anyMatch(edit -> edit instanceof Edit.Put put && put.key()[0] == 'D');
        AtomicInteger batches = new AtomicInteger();

        // The first batch, which has the metadata files, takes its locks and releases them.
        pausedBefore(
                        locks.and(_ -> batches.incrementAndGet() == 3),
                        () -> raced.set(append(catalog.owner, "new", file)))
                .sweep(_ -> true);

        assertThat(raced.get().status()).isEqualTo(200);
        assertThat(catalog.files).contains(file.location());
    }

    @Test
    void aTableCannotBeRegisteredWhileItIsPurged() {
        catalog.create("old", shared);
        catalog.append("old");
        String metadata = catalog.load("old").metadataFileLocation();
        drop(catalog.owner, "old");
        catalog.advance(Duration.ofHours(26));

        sweepPausedAt(metadata, () -> register(metadata));

        assertThat(raced.get().status()).isIn(400, 503);
    }

    @Test
    void aVersionCannotBeRegisteredWhileItsListIsDeleted() {
        catalog.create("t", EXPIRING);
        catalog.append("t");
        TableMetadata earlier = catalog.load("t");
        catalog.append("t");
        catalog.advance(Duration.ofMinutes(1));
        sweep();
        catalog.advance(Duration.ofHours(2));

        sweepPausedAt(earlier.currentSnapshot().manifestListLocation(), () -> register(earlier.metadataFileLocation()));

        assertThat(raced.get().status()).isEqualTo(503);
        catalog.advance(Duration.ofSeconds(1));
        assertThat(register(catalog.load("t").metadataFileLocation()).status()).isEqualTo(200);
    }

    @Test
    void anUndropThatWasOnItsWayDoesNotLandOnceThePurgeHasBegun() {
        catalog.create("t", shared);
        DataFile file = catalog.newFile(0);
        append(catalog.owner, "t", file);
        drop(catalog.owner, "t");
        catalog.advance(Duration.ofHours(23));
        Catalog failing = catalog.newNodeThatDeletesAfter(location -> {
            if (location.contains("/wb-snap-")) {
                throw new IllegalStateException("Storage fails before the purge has ended");
            }
        });
        Catalog slow = pausedBefore(_ -> true, () -> {
            catalog.advance(Duration.ofHours(3));
            failing.sweep(_ -> true);
        });

        Reply reply = slow.handle(catalog.request(Operation.UNDROP_TABLE, "t", ""));

        assertThat(catalog.files).doesNotContain(file.location());
        assertThat(reply.status()).isEqualTo(404);
    }

    @Test
    void aDropThatReachesTheLogLateStillHasItsDay() {
        catalog.create("t", shared);
        catalog.append("t");
        List<String> files = List.copyOf(catalog.files);

        drop(pausedBefore(_ -> true, () -> catalog.advance(Duration.ofHours(23))), "t");
        catalog.advance(Duration.ofHours(23));
        sweep();

        assertThat(catalog.files).containsAll(files);
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(204);
    }

    @Test
    void anUndropTakesTheTableThatTheLogDroppedLast() {
        UUID real = catalog.create("t", Map.of()).uuid();
        Catalog slow = pausedBefore(_ -> true, () -> {
            catalog.advance(Duration.ofSeconds(5));
            rename("t", "aside");
            catalog.create("t", Map.of());
            drop(catalog.owner, "t");
            rename("aside", "t");
        });

        drop(slow, "t");

        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(204);
        assertThat(catalog.load("t").uuid()).isEqualTo(real.toString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiryDoesNotLandOnceItIsSwitchedOffOrItsTableHasLeft(boolean dropped) {
        catalog.create("t", Map.of("history.expire.max-snapshot-age-ms", "1"));
        setExpiry(true);
        IntStream.range(0, 5).forEach(_ -> catalog.append("t"));
        catalog.advance(Duration.ofMinutes(1));

        pausedBefore(_ -> true, dropped ? () -> drop(catalog.owner, "t") : () -> setExpiry(false))
                .sweep(_ -> true);

        catalog.send(Operation.UNDROP_TABLE, "t", "");
        assertThat(catalog.load("t").snapshots()).hasSize(5);
    }

    @Test
    void aRenameDuringASweepDoesNotEndExpiry() {
        catalog.create("t", EXPIRING);
        IntStream.range(0, 5).forEach(_ -> catalog.append("t"));
        catalog.load("t");
        catalog.advance(Duration.ofMinutes(1));

        catalog.owner.sweep(name -> {
            if (name.name().equals("t")) {
                rename("t", "renamed");
            }
            return true;
        });
        sweep();

        assertThat(catalog.load("renamed").snapshots()).hasSize(1);
    }

    /** A file of a table whose purge is due, and an empty table named "new" that has yet to share its directory. */
    private DataFile purgedFile() {
        DataFile file = catalog.newFile(0);
        catalog.create("old", shared);
        append(catalog.owner, "old", file);
        drop(catalog.owner, "old");
        catalog.advance(Duration.ofHours(26));
        catalog.create("new", Map.of());
        return file;
    }

    private void sweep() {
        catalog.owner.sweep(_ -> true);
    }

    /** Sends a request while storage has yet to carry out the deletion of a file. */
    private void sweepPausedAt(String file, Supplier<Reply> request) {
        catalog.newNodeThatDeletesAfter(location -> {
                    if (location.equals(file)) {
                        raced.set(request.get());
                    }
                })
                .sweep(_ -> true);
    }

    /** A node whose first such command reaches the log only after something else has happened. */
    private Catalog pausedBefore(Predicate<Command> command, Runnable meanwhile) {
        AtomicBoolean paused = new AtomicBoolean();
        return catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && command.test((Command) arguments[0]) && !paused.getAndSet(true)) {
                meanwhile.run();
            }
            return method.invoke(catalog.ledger, arguments);
        }));
    }

    private Reply append(Catalog node, String name, DataFile file) {
        return node.handle(catalog.request(
                Operation.APPEND, name, TestCatalog.appendOf(file).toString()));
    }

    private void drop(Catalog node, String name) {
        assertThat(catalog.get(node, Operation.DROP_TABLE, name, Map.of("purgeRequested", "true"))
                        .status())
                .isEqualTo(204);
    }

    private void rename(String from, String to) {
        String body = """
                {"source": {"namespace": ["db"], "name": "%s"}, "destination": {"namespace": ["db"], "name": "%s"}}""".formatted(from, to);
        catalog.send(Operation.RENAME_TABLE, "", body);
    }

    private Reply register(String file) {
        return catalog.send(
                Operation.REGISTER_TABLE, "", "{\"name\": \"copy\", \"metadata-location\": \"%s\"}".formatted(file));
    }

    private void setExpiry(boolean on) {
        catalog.send(
                Operation.UPDATE_NAMESPACE, "", "{\"updates\": {\"waybill.expire.enabled\": \"%s\"}}".formatted(on));
    }
}
