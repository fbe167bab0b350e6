package io.waybill.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.tables.cleanup.Expiry;
import io.waybill.tables.cleanup.Retention;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Footprint;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Background work stays out of commits' way, and one piece of it does not stop another. */
class BackgroundWorkTest extends OnOneTable {
    private static final int SNAPSHOTS = 300;

    @Test
    void expiringTwoBranchesReadsRowsInProportionToTheirHistory() {
        for (int i = 0; i < SNAPSHOTS; i++) {
            call(Operation.APPEND, appendOf(Lake.file(table)).put("branch", i % 2 == 0 ? "main" : "side"));
        }
        expireAfterAMinute();
        AtomicInteger reads = new AtomicInteger();
        Rows counted = Reflection.newProxy(Rows.class, (_, method, arguments) -> {
            reads.incrementAndGet();
            return method.invoke(catalog.ledger.rows(), arguments);
        });

        catalog.newNode(Reflection.newProxy(
                        Ledger.class,
                        (_, method, arguments) ->
                                method.getName().equals("rows") ? counted : method.invoke(catalog.ledger, arguments)))
                .sweep(_ -> true);

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(2);
        assertThat(reads.get()).isLessThan(40 * SNAPSHOTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tag", "branch", "rollback"})
    void whatARefTakesUpWhileAnExpiryIsChosenStays(String how) {
        IntStream.range(0, 5).forEach(_ -> call(Operation.APPEND, appendOf(Lake.file(table))));
        expireAfterAMinute();
        List<Long> ids = Lists.transform(catalog.load(NAME.name()).snapshots(), Snapshot::snapshotId);
        long tableId = requireNonNull(Names.tableId(catalog.ledger.rows().get(Names.key(NAME))));
        Function<Draft, Retention> retention = _ -> new Retention(1, 2);
        Expiry expiry = new Expiry(
                draft(tableId),
                TableState.read(catalog.ledger, tableId, null),
                catalog.ledger.rows(),
                retention,
                _ -> null,
                _ -> true);

        ManageSnapshots refs = table.manageSnapshots();
        (switch (how) {
                    case "tag" -> refs.createTag("kept", ids.get(1));
                    case "branch" -> refs.createBranch("kept", ids.get(2));
                    default -> refs.rollbackTo(ids.get(2));
                })
                .commit();
        Draft later = draft(tableId);
        expiry.applyTo(later, null);

        assertThat(later.lineage().retains(ids.get(1))).isTrue();
    }

    @Test
    void everySnapshotOfARequestFromTheFutureCountsFromWhenItLanded() {
        ObjectNode request = Prepared.append(table, Lake.file(table))
                .then(it -> it.newAppend().appendFile(Lake.file(table)).commit())
                .request();
        long nextYear = catalog.ledger.now() + Duration.ofDays(365).toMillis();
        request.findValues("snapshot").forEach(snapshot -> ((ObjectNode) snapshot).put("timestamp-ms", nextYear));
        TestCatalog.metadata(call(Operation.COMMIT_TABLE, request));
        call(Operation.APPEND, appendOf(Lake.file(table)));
        expireAfterAMinute();

        catalog.owner.sweep(_ -> true);

        assertThat(catalog.load(NAME.name()).snapshots()).hasSize(1);
    }

    @Test
    void aTableThatStorageRefusesStopsHoldingUpDeletionsOnceItIsDropped() {
        DataFile file = refuseARegisteredTableAndPurgeAnother();
        leaveUnread("refused");
        catalog.send(Operation.DROP_TABLE, "refused", "");

        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.files).doesNotContain(file.location());
    }

    @Test
    void aTableThatStorageRefusesHoldsUpNoOthersPurge() {
        DataFile file = refuseARegisteredTableAndPurgeAnother();

        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.files).doesNotContain(file.location());
    }

    @Test
    void aTableThatHasYetToBeReadHoldsUpEveryPurgeUntilStorageShowsIt() {
        DataFile file = refuseARegisteredTableAndPurgeAnother();
        leaveUnread("refused");

        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.files).contains(file.location());

        catalog.beforeRead = _ -> {};
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.files).doesNotContain(file.location());
    }

    @Test
    void aSinkThatWasStoppedForTwoDaysStillFindsItsLastCommit() {
        Map<String, String> offsets = Map.of("kafka.connect.offsets.control.group", "{\"0\": 7}");
        long last = land(Prepared.append(table, offsets, Lake.files(table, 1)))
                .snapshot()
                .snapshotId();
        call(Operation.APPEND, appendOf(Lake.file(table)));
        expireAfterAMinute();

        catalog.advance(Duration.ofDays(2));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.load(NAME.name()).snapshot(last)).isNotNull();

        call(Operation.APPEND, appendOf(Lake.file(table)));
        TestCatalog.metadata(call(
                Operation.COMMIT_TABLE,
                "{\"requirements\": [], \"updates\": [{\"action\": \"remove-snapshots\", \"snapshot-ids\": [%d]}]}"
                        .formatted(last)));
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner.sweep(_ -> true);
        assertThat(catalog.load(NAME.name()).snapshots())
                .as("once an engine has expired that commit")
                .hasSize(1);
    }

    private void leaveUnread(String name) {
        Overlay rows = new Overlay(catalog.ledger.rows(), List.of());
        byte[] row = catalog.ledger.rows().get(Names.key(TableIdentifier.of(TestCatalog.NAMESPACE, name)));
        Footprint.addUnknown(rows, Names.tableId(row));
        catalog.ledger
                .propose(new Command(null, List.of(), List.copyOf(rows.edits().all())))
                .join();
    }

    private DataFile refuseARegisteredTableAndPurgeAnother() {
        land(Prepared.append(table, Lake.file(table)));
        String metadata = catalog.load(NAME.name()).metadataFileLocation();
        TestCatalog.metadata(call(
                Operation.REGISTER_TABLE,
                "{\"name\": \"refused\", \"metadata-location\": \"%s\"}".formatted(metadata)));
        call(Operation.DROP_TABLE, "");
        Table purged = catalog.create("purged", PartitionSpec.unpartitioned(), Map.of());
        DataFile file = Lake.file(purged);
        purged.newAppend().appendFile(file).commit();
        catalog.get(catalog.owner, Operation.DROP_TABLE, "purged", Map.of("purgeRequested", "true"));
        catalog.beforeRead = location -> {
            if (location.startsWith(table.location())) {
                throw new IllegalStateException("Access denied");
            }
        };
        return file;
    }

    private Draft draft(long tableId) {
        TableState state = TableState.read(catalog.ledger, tableId, null);
        return new Draft(tableId, state, new Overlay(catalog.ledger.rows(), List.of()), 0, catalog.ledger.now());
    }

    private void expireAfterAMinute() {
        table.refresh();
        table.updateProperties()
                .set("waybill.expire.enabled", "true")
                .set("history.expire.max-snapshot-age-ms", "1")
                .commit();
        catalog.advance(Duration.ofMinutes(1));
    }
}
