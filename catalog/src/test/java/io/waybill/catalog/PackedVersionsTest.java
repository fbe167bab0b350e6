package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.waybill.catalog.names.Names;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.HistoryRange;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.RowKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's rows say what its owner has in memory, whether they are packed, not yet, or partly. */
class PackedVersionsTest {
    private static final int VERSIONS_A_PAGE = 16;

    private final TestCatalog catalog = TestCatalog.beforeUpgrade();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 14, 15, 16, 23, 40})
    void everyNodeShowsTheSameHistory(int changesBeforeUpgrade) {
        Random random = new Random(changesBeforeUpgrade);
        Table table = catalog.create("t", Map.of());
        for (int i = 0; i < 120; i++) {
            if (i == changesBeforeUpgrade) {
                catalog.raiseFormat();
            }
            change(table, random);

            JsonNode inMemory = shownBy(catalog.owner);
            assertThat(shownBy(catalog.newNode())).isEqualTo(inMemory);
            if (random.nextInt(8) == 0) {
                assertThat(shownBy(catalog.other)).isEqualTo(inMemory);
            }
            checkLog(ListKind.SNAPSHOT_LOG, RowKind.SNAPSHOT_LOG, inMemory, random);
            checkLog(ListKind.METADATA_LOG, RowKind.METADATA_LOG, inMemory, random);
            if (random.nextInt(10) == 0) {
                catalog.failOver();
            }
        }
    }

    @Test
    void nothingIsPackedWhileANodeOfTheLastReleaseMayReadIt() {
        catalog.create("t", Map.of());
        for (int i = 0; i < 20; i++) {
            catalog.append("t");
        }
        assertThat(rowsOf(RowKind.REF)).isOne();
        assertThat(rowsOf(RowKind.SNAPSHOT_LOG)).isEqualTo(20);

        catalog.raiseFormat();
        for (int i = 0; i < 2 * VERSIONS_A_PAGE; i++) {
            catalog.append("t");
        }
        assertThat(rowsOf(RowKind.REF)).isZero();
        assertThat(rowsOf(RowKind.SNAPSHOT_LOG)).isEqualTo(22);
        assertThat(catalog.load("t").snapshotLog()).hasSize(20 + 2 * VERSIONS_A_PAGE);
    }

    private void change(Table table, Random random) {
        table.refresh();
        List<Snapshot> snapshots = Lists.newArrayList(table.snapshots());
        long some = snapshots.isEmpty()
                ? 0
                : snapshots.get(random.nextInt(snapshots.size())).snapshotId();
        switch (table.currentSnapshot() == null ? 0 : random.nextInt(24)) {
            case 1 -> table.manageSnapshots().setCurrentSnapshot(some).commit();
            case 2 -> table.manageSnapshots().setMinSnapshotsToKeep("main", 2).commit();
            case 3, 4 ->
                table.newFastAppend()
                        .appendFile(catalog.newFile(0))
                        .toBranch("side")
                        .commit();
            case 5 -> {
                if (table.refs().values().stream().noneMatch(ref -> ref.snapshotId() == some)) {
                    table.expireSnapshots()
                            .expireSnapshotId(some)
                            .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                            .commit();
                }
            }
            case 6 ->
                table.updateProperties()
                        .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "" + (1 + random.nextInt(50)))
                        .set(TableProperties.METADATA_COMPRESSION, random.nextBoolean() ? "gzip" : "none")
                        .commit();
            case 7 ->
                table.updateProperties()
                        .set(TableProperties.WRITE_METADATA_LOCATION, table.location() + "/m" + random.nextInt(3))
                        .commit();
            case 8, 9, 10, 11, 12, 13 -> {
                catalog.append("t");
                catalog.append("t");
            }
            default -> table.newFastAppend().appendFile(catalog.newFile(0)).commit();
        }
    }

    private JsonNode shownBy(Catalog node) {
        return TestCatalog.json(catalog.get(node, Operation.LOAD_TABLE, "t", Map.of()))
                .get("metadata");
    }

    /** Paging in either direction gives the log, and no row is left that holds none of it. */
    private void checkLog(ListKind log, RowKind rows, JsonNode table, Random random) {
        HistoryRange range = new HistoryRange(catalog.ledger.rows(), id(), log, head().version());
        List<Entry> forward = new ArrayList<>();
        for (Long next = 0L; next != null; ) {
            HistoryRange.Page page = range.forward(next, 1 + random.nextInt(20));
            forward.addAll(page.entries());
            next = page.next();
        }
        List<Entry> backward = new ArrayList<>();
        for (Long next = Long.MAX_VALUE; next != null; ) {
            HistoryRange.Page page = range.backward(next, 1 + random.nextInt(20));
            backward.addAll(page.entries());
            next = page.next();
        }

        List<JsonNode> expected = Lists.newArrayList(table.path(log.field()));
        assertThat(forward).map(PackedVersionsTest::json).isEqualTo(expected);
        assertThat(backward.reversed()).map(PackedVersionsTest::json).isEqualTo(expected);
        Entry first = Iterables.getFirst(forward, null);
        rows.forEach(
                catalog.ledger.rows(),
                id(),
                (name, _) -> assertThat(name.fixed())
                        .isGreaterThanOrEqualTo(first == null ? Long.MAX_VALUE : first.ordinal()));
    }

    private static JsonNode json(Entry entry) {
        return TestCatalog.json(new String(entry.json(), StandardCharsets.UTF_8));
    }

    private int rowsOf(RowKind kind) {
        int[] count = {0};
        kind.forEach(catalog.ledger.rows(), id(), (_, _) -> count[0]++);
        return count[0];
    }

    private Head head() {
        return Objects.requireNonNull(Head.read(catalog.ledger.rows(), id()));
    }

    private long id() {
        return Objects.requireNonNull(
                Names.tableId(catalog.ledger.rows().get(Names.key(TableIdentifier.of(TestCatalog.NAMESPACE, "t")))));
    }
}
