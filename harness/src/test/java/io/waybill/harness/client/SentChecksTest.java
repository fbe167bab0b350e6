package io.waybill.harness.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.waybill.catalog.Lake;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Attempt;
import io.waybill.client.transport.Call;
import io.waybill.protocol.Checks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Our client leaves the validation of an overwrite or a row delta to the table's owner. Each has read one partition. */
class SentChecksTest extends OnACluster {
    private final List<DataFile> live = new CopyOnWriteArrayList<>();
    private final List<Integer> statuses = new ArrayList<>();
    private final AtomicReference<Runnable> whileHeld = new AtomicReference<>();
    private boolean catalogIgnoresChecks;
    private boolean losesFirstReply;
    private Table appender;
    private Table table;
    private DataFile old;
    private DataFile fresh;

    @BeforeEach
    void fill() {
        live.clear();
        statuses.clear();
        catalogIgnoresChecks = false;
        losesFirstReply = false;
        observed.updateSpec().addField("id").commit();
        appender = client().loadTable(name);
        old = append(0);
        fresh = fileIn(0);
        table = client((attempt, wire) -> {
                    if (!new String(attempt.call().body(), UTF_8).contains("add-snapshot")) {
                        return wire.send(attempt);
                    }
                    whileHeld.getAndSet(() -> {}).run();
                    Answer answer = wire.send(catalogIgnoresChecks ? withoutChecks(attempt) : attempt);
                    statuses.add(answer.status());
                    if (losesFirstReply && statuses.size() == 1) {
                        throw new IOException("The connection broke");
                    }
                    return answer;
                })
                .loadTable(name);
        whileHeld.set(() -> {});
    }

    @Test
    void anOverwriteAndARowDeltaLandAtTheirFirstTryPastThousandsOfAppends() {
        DataFile other = append(-1);
        table.refresh();
        long start = table.currentSnapshot().snapshotId();
        OverwriteFiles overwrite = copyOnWrite();
        RowDelta delta = table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofPositionDeletes()
                        .withPath(Lake.write(table))
                        .withPartition(other.partition())
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .validateFromSnapshot(start)
                .validateDataFilesExist(List.of(other.location()))
                .conflictDetectionFilter(Expressions.equal("id", -1L))
                .validateDeletedFiles()
                .validateNoConflictingDataFiles()
                .validateNoConflictingDeleteFiles();
        appendElsewhere(2000);
        // Whoever read the manifest list of each append, the client or the owner, would now fail.
        observed.refresh();
        Snapshot head = observed.currentSnapshot();
        SnapshotUtil.ancestorsBetween(head.parentId(), start, observed::snapshot)
                .forEach(snapshot -> {
                    if (snapshot.sequenceNumber() % 20 == 0) {
                        observed.io().deleteFile(snapshot.manifestListLocation());
                    }
                });

        whileHeld.set(() -> appendElsewhere(100));
        overwrite.commit();
        whileHeld.set(() -> appendElsewhere(100));
        delta.commit();

        assertThat(statuses).containsExactly(204, 204);
        live.set(live.indexOf(old), fresh);
        observed.refresh();
        assertThat(Lake.live(observed, "main"))
                .isEqualTo(live.stream().map(DataFile::location).sorted().toList());
        assertThat(table.currentSnapshot().addedDeleteFiles(table.io())).hasSize(1);
    }

    @Test
    void aConflictIsThrownAsIcebergThrowsItAndIsNotRetried() {
        OverwriteFiles overwrite = copyOnWrite();
        append(0);

        assertConflicts(overwrite);
        assertThat(statuses).containsExactly(400);
        assertConflicts(overwrite);
    }

    @Test
    void aCatalogThatIgnoresChecksLandsNothingUnchecked() {
        catalogIgnoresChecks = true;
        OverwriteFiles overwrite = copyOnWrite();
        append(0);

        assertConflicts(overwrite);
        assertThat(statuses).containsExactly(409);
    }

    @Test
    void aCatalogThatIgnoresChecksCostsOneRetry() {
        catalogIgnoresChecks = true;
        OverwriteFiles overwrite = copyOnWrite();
        append(1);

        assertLands(overwrite, 409, 204);
    }

    @Test
    void aTableWithoutRetriesNeedsNoneOnACatalogThatIgnoresChecks() {
        catalogIgnoresChecks = true;
        table.updateProperties().set("commit.retry.num-retries", "0").commit();
        OverwriteFiles overwrite = copyOnWrite();
        append(1);

        assertLands(overwrite, 204);
    }

    @Test
    void aCustomValidatorKeepsItsCommitStrict() {
        List<Long> heads = new ArrayList<>();
        OverwriteFiles overwrite = copyOnWrite()
                .validateWith(ancestors -> heads.add(ancestors.iterator().next().snapshotId()));
        whileHeld.set(() -> append(1));

        assertLands(overwrite, 409, 204);
        assertThat(heads).endsWith(observed.currentSnapshot().parentId());
    }

    @Test
    void aRebasedCommitWhoseReplyIsLostLandsOnce() {
        losesFirstReply = true;
        OverwriteFiles overwrite = copyOnWrite();
        append(1);
        whileHeld.set(() -> append(1));

        assertLands(overwrite, 204, 204);
    }

    @Test
    void anOverwriteByFilterIsBuiltAgainToRemoveANewFile() {
        OverwriteFiles overwrite = table.newOverwrite()
                .overwriteByRowFilter(Expressions.equal("id", 0L))
                .addFile(fresh);
        whileHeld.set(() -> live.remove(append(0)));

        assertLands(overwrite, 409, 204);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackToTheStartingSnapshotIsNotUndone(boolean ignoresChecks) {
        catalogIgnoresChecks = ignoresChecks;
        long start = table.currentSnapshot().snapshotId();
        OverwriteFiles overwrite = copyOnWrite();
        live.remove(append(0));
        whileHeld.set(() -> {
            observed.refresh();
            observed.manageSnapshots().rollbackTo(start).commit();
        });

        overwrite.commit();

        observed.refresh();
        assertThat(Lake.live(observed, "main")).containsExactly(fresh.location());
        assertThat(observed.currentSnapshot().parentId()).isEqualTo(start);
    }

    @Test
    void aCherryPickedAppendThatWasStagedBeforeTheStartConflicts() {
        DataFile staged = fileIn(0);
        observed.refresh();
        observed.newAppend().appendFile(staged).stageOnly().commit();
        long stagedId = Iterables.getLast(observed.snapshots()).snapshotId();
        append(1);
        table.refresh();
        OverwriteFiles overwrite = copyOnWrite();
        whileHeld.set(() -> observed.manageSnapshots().cherrypick(stagedId).commit());
        live.add(staged);

        assertConflicts(overwrite);
        assertThat(statuses).containsExactly(400);
    }

    private OverwriteFiles copyOnWrite() {
        return table.newOverwrite()
                .deleteFile(old)
                .addFile(fresh)
                .validateFromSnapshot(table.currentSnapshot().snapshotId())
                .conflictDetectionFilter(Expressions.equal("id", 0L))
                .validateNoConflictingData()
                .validateNoConflictingDeletes();
    }

    private void assertLands(OverwriteFiles overwrite, Integer... answers) {
        overwrite.commit();
        assertThat(statuses).containsExactly(answers);
        live.set(live.indexOf(old), fresh);
        Lake.assertHolds(observed, live);
    }

    private void assertConflicts(OverwriteFiles overwrite) {
        assertThatThrownBy(overwrite::commit)
                .isInstanceOf(ValidationException.class)
                .hasMessageStartingWith("Found conflicting files that can contain records matching");
        Lake.assertHolds(observed, live);
    }

    private void appendElsewhere(int count) {
        try (ExecutorService writers = Executors.newFixedThreadPool(16)) {
            IntStream.range(0, count)
                    .mapToObj(i -> CompletableFuture.runAsync(() -> append(1 + i % 5), writers))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private DataFile append(long partition) {
        DataFile file = fileIn(partition);
        appender.newAppend().appendFile(file).commit();
        live.add(file);
        return file;
    }

    private DataFile fileIn(long partition) {
        return Lake.describe(observed).withPartitionPath("id=" + partition).build();
    }

    /** A node of an earlier release reads no field of that name. */
    private static Attempt withoutChecks(Attempt attempt) {
        Call call = attempt.call();
        byte[] body =
                new String(call.body(), UTF_8).replace(Checks.FIELD, "unknown").getBytes(UTF_8);
        return new Attempt(
                attempt.node(),
                new Call(call.method(), call.path(), call.headers(), body, call.table()),
                attempt.timeout(),
                attempt.abandoned());
    }
}
