package io.waybill.catalog;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.NotFoundException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standard commit's manifests are read beside its list, by their likely names. That may only save time. */
class GuessedManifestsTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Table table = catalog.create("t", Map.of(TableProperties.MANIFEST_MIN_MERGE_COUNT, "5"));
    private final DataFile file = catalog.newFile(0);

    private record Sent(String request, String list, List<String> manifests) {}

    @Test
    void anAppendsListAndManifestAreReadInOneWait() {
        assertReadInOneWait(append(), 1);
    }

    @Test
    void aMergingAppendsListAndManifestAreReadInOneWait() {
        IntStream.range(0, 4)
                .forEach(_ -> table.newAppend().appendFile(catalog.newFile(0)).commit());
        assertReadInOneWait(append(), 1);
    }

    @Test
    void anOverwritesListAndManifestsAreReadInOneWait() {
        table.newAppend().appendFile(file).commit();
        assertReadInOneWait(
                prepare(it -> it.newOverwrite()
                        .deleteFile(file)
                        .addFile(catalog.newFile(0))
                        .commit()),
                2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGuessThatFailsOrFindsNothingIsReadAgain(boolean findsNothing) {
        Sent sent = append();
        AtomicBoolean isGuess = new AtomicBoolean(true);
        catalog.beforeRead = location -> {
            if (sent.manifests.contains(location) && isGuess.getAndSet(false)) {
                throw findsNothing ? new NotFoundException("Not yet") : new IllegalStateException("Storage is down");
            }
        };

        assertThat(commit(sent.request)).isEqualTo(200);
        assertThat(isGuess).isFalse();
        Lake.assertHolds(table, file);
    }

    @Test
    void aMissingManifestIsStillRefused() {
        Sent sent = append();
        catalog.io.deleteFile(sent.manifests.getFirst());

        assertThat(commit(sent.request)).isEqualTo(400);
    }

    @Test
    void aCommitDoesNotWaitForAWrongGuess() throws IOException {
        UUID other = UUID.randomUUID();
        String request = withListAt(append(), table.location() + "/metadata/snap-1-1-" + other + ".avro");
        CountDownLatch guessed = new CountDownLatch(1);
        CountDownLatch committed = new CountDownLatch(1);
        CountDownLatch released = new CountDownLatch(1);
        catalog.beforeRead = location -> {
            if (location.endsWith(other + "-m0.avro")) {
                guessed.countDown();
                var _ = opens(committed);
                released.countDown();
            }
        };

        assertThat(commit(request)).isEqualTo(200);
        assertThat(opens(guessed)).isTrue();
        assertThat(released.getCount()).isOne();
        committed.countDown();
        Lake.assertHolds(table, file);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/../other/metadata", "-other/metadata", "/metadata/deeper"})
    void nothingIsGuessedOutsideTheTablesDirectoryForMetadata(String directory) throws IOException {
        UUID other = UUID.randomUUID();

        var _ = commit(withListAt(append(), table.location() + directory + "/snap-1-1-" + other + ".avro"));

        assertThat(List.copyOf(catalog.reads)).noneMatch(location -> location.contains(other + "-m"));
    }

    @Test
    void aSummaryCannotCauseMoreThanFourGuesses() {
        Sent sent = append();
        String request = sent.request.replaceAll("(\"manifests-created\" ?: ?\")1", "$1" + Long.MAX_VALUE);
        assertThat(request).isNotEqualTo(sent.request);

        assertThat(commit(request)).isEqualTo(200);
        assertThat(List.copyOf(catalog.reads))
                .filteredOn(location -> location.matches(".*-m\\d+\\.avro"))
                .hasSizeLessThanOrEqualTo(4);
    }

    /** Storage serves none of the files until it has been asked for all. */
    private void assertReadInOneWait(Sent sent, int manifests) {
        assertThat(sent.manifests).hasSize(manifests);
        List<String> files =
                Stream.concat(Stream.of(sent.list), sent.manifests.stream()).toList();
        CountDownLatch asked = new CountDownLatch(files.size());
        AtomicBoolean waitedInVain = new AtomicBoolean();
        catalog.beforeRead = location -> {
            if (files.contains(location)) {
                asked.countDown();
                waitedInVain.compareAndSet(false, !opens(asked));
            }
        };

        assertThat(commit(sent.request)).isEqualTo(200);
        assertThat(waitedInVain).isFalse();
        assertThat(List.copyOf(catalog.reads))
                .filteredOn(location -> location.endsWith(".avro"))
                .containsExactlyInAnyOrderElementsOf(files);
    }

    private Sent append() {
        return prepare(it -> it.newAppend().appendFile(file).commit());
    }

    private Sent prepare(Consumer<Transaction> change) {
        table.refresh();
        Transaction transaction = table.newTransaction();
        change.accept(transaction);
        Snapshot snapshot = transaction.table().currentSnapshot();
        return new Sent(
                TestOperations.requestFor("t", transaction),
                snapshot.manifestListLocation(),
                snapshot.allManifests(catalog.io).stream()
                        .filter(it -> it.snapshotId() == snapshot.snapshotId())
                        .map(ManifestFile::path)
                        .toList());
    }

    private String withListAt(Sent sent, String location) throws IOException {
        try (InputStream in = catalog.io.newInputFile(sent.list).newStream();
                OutputStream out = catalog.io.newOutputFile(location).create()) {
            in.transferTo(out);
        }
        return sent.request.replace(sent.list, location);
    }

    private int commit(String request) {
        catalog.reads.clear();
        return catalog.send(Operation.COMMIT_TABLE, "t", request).status();
    }

    private static boolean opens(CountDownLatch latch) {
        return Uninterruptibles.awaitUninterruptibly(latch, 1, MINUTES);
    }
}
