package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.RuntimeIOException;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock client that needs what a window hides fails, and one that does not is undisturbed. */
class WindowEdgeTest extends OnOneTable {
    private final List<Long> all = new ArrayList<>();

    @BeforeEach
    void showThreeOfEight() {
        TestCatalog.metadata(update("""
                {"action": "set-properties",
                 "updates": {"waybill.history.window": "3", "waybill.history.window-ms": "0"}}"""));
        Stream.generate(this::append).limit(8).forEach(all::add);
        table.refresh();
    }

    @Test
    void aReadOfAllChangesFails() {
        assertThatThrownBy(() -> Iterables.size(table.newIncrementalAppendScan().planFiles()))
                .isInstanceOf(RuntimeIOException.class);
        assertThatThrownBy(
                        () -> Iterables.size(table.newIncrementalChangelogScan().planFiles()))
                .isInstanceOf(RuntimeIOException.class);
    }

    @Test
    void aReadFromTheEdgeGetsTheWholeWindow() {
        assertThat(table.newIncrementalAppendScan()
                        .fromSnapshotExclusive(all.get(4))
                        .planFiles())
                .hasSize(3);
        assertThat(SnapshotUtil.oldestAncestorAfter(table, timeOf(all.get(4)) + 1)
                        .snapshotId())
                .isEqualTo(all.get(5));
    }

    /** Were there an answer, Spark would take a range between two hidden times for an empty one. */
    @Test
    void aSearchForAHiddenTimeFails() {
        assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(table, timeOf(all.get(4)) - 1))
                .hasMessageContaining("Cannot find snapshot older than");
    }

    /** Spark saves it, and would go on from there once it can see past the window. */
    @Test
    void theStartOfANewStreamIsNoSnapshotOfTheTable() {
        assertThat(SnapshotUtil.oldestAncestor(table).snapshotId()).isNotIn(all);
    }

    @Test
    void aValidationDoesNotPassOverOneHiddenSnapshotToATag() {
        TestCatalog.metadata(setRef("base", "tag", all.get(3)));
        table.refresh();

        assertThatThrownBy(() -> table.newRowDelta()
                        .addRows(Lake.file(table))
                        .validateFromSnapshot(all.get(3))
                        .validateDataFilesExist(List.of("any"))
                        .commit())
                .hasMessageContaining("is not an ancestor");
    }

    @Test
    void anExpiryThatKnowsTheOldestSnapshotOnlyAsAParentIsRefused() {
        TestCatalog.metadata(setRef("second", "tag", all.get(1)));

        assertThat(TestCatalog.text(remove(List.of(all.get(0), all.get(4), all.get(5)))))
                .contains("sees only the table's window");
    }

    @Test
    void aReadOfAllChangesWorksOnceTheHiddenSnapshotsHaveExpired() {
        TestCatalog.metadata(remove(all.subList(0, 5)));
        table.refresh();

        assertThat(table.newIncrementalAppendScan().planFiles()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyNodeShowsAPlaceholderForJustTheParentsThatAreKeptAndHidden(int seed) {
        Random random = new Random(seed);
        Map<String, Long> refs = new HashMap<>(Map.of("main", all.getLast()));
        for (int step = 0; step < 150; step++) {
            long some = all.get(random.nextInt(all.size()));
            int kind = random.nextInt(10);
            if (kind < 2) {
                String name = kind == 0 ? "main" : "tag" + random.nextInt(3);
                TestCatalog.metadata(setRef(name, kind == 0 ? "branch" : "tag", some));
                refs.put(name, some);
            } else if (kind < 4) {
                List<Long> unnamed =
                        all.stream().filter(id -> !refs.containsValue(id)).toList();
                List<Long> gone = unnamed.stream()
                        .filter(id -> kind == 2 || id == some)
                        .limit(2)
                        .toList();
                TestCatalog.metadata(update(removalOf(gone), Map.of("sees-all-history", "true")));
                all.removeAll(gone);
            } else if (kind == 4) {
                catalog.owner = catalog.newNode();
            } else {
                all.add(append());
                refs.put("main", all.getLast());
            }
            if (random.nextBoolean()) {
                assertThatPlaceholdersStandForHiddenParents();
            }
        }
    }

    private void assertThatPlaceholdersStandForHiddenParents() {
        Reply reply = get(Operation.LOAD_TABLE, Map.of());
        JsonNode cold = TestCatalog.json(catalog.get(catalog.newNode(), Operation.LOAD_TABLE, NAME.name(), Map.of()));
        Map<Boolean, List<Snapshot>> byIsPlaceholder = TestCatalog.metadata(reply).snapshots().stream()
                .collect(Collectors.partitioningBy(it -> it.summary().containsKey("waybill.history.placeholder")));
        List<Long> real =
                byIsPlaceholder.get(false).stream().map(Snapshot::snapshotId).toList();

        assertThat(cold).isEqualTo(TestCatalog.json(reply));
        assertThat(byIsPlaceholder.get(true).stream()
                        .filter(it -> it.sequenceNumber() > 0)
                        .map(Snapshot::snapshotId))
                .containsExactlyInAnyOrderElementsOf(byIsPlaceholder.get(false).stream()
                        .map(Snapshot::parentId)
                        .filter(id -> all.contains(id) && !real.contains(id))
                        .collect(Collectors.toSet()));
    }

    private long append() {
        long id = TestCatalog.json(call(Operation.APPEND, appendOf(Lake.file(table))))
                .get("snapshot-id")
                .asLong();
        catalog.advance(Duration.ofMinutes(1));
        return id;
    }

    private long timeOf(long snapshotId) {
        return TestCatalog.json(get(Operation.LOAD_HISTORY, Map.of("snapshot", "" + snapshotId)))
                .requiredAt("/entries/0/timestamp-ms")
                .asLong();
    }

    private Reply remove(List<Long> ids) {
        return update(removalOf(ids));
    }

    private static String removalOf(List<Long> ids) {
        return "{\"action\": \"remove-snapshots\", \"snapshot-ids\": " + ids + "}";
    }

    private Reply setRef(String name, String type, long snapshotId) {
        return update("""
                {"action": "set-snapshot-ref", "ref-name": "%s", "type": "%s", "snapshot-id": %d}""".formatted(name, type, snapshotId));
    }

    private Reply update(String update) {
        return update(update, Map.of());
    }

    private Reply update(String update, Map<String, String> query) {
        byte[] body = ("{\"requirements\": [], \"updates\": [" + update + "]}").getBytes(UTF_8);
        return catalog.owner.handle(new Request(
                Operation.COMMIT_TABLE,
                TestCatalog.NAMESPACE,
                NAME.name(),
                query,
                body,
                catalog.caller("owner", catalog.newKey(), null)));
    }
}
