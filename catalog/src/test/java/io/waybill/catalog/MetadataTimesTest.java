package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.waybill.protocol.Placeholders;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadata.MetadataLogEntry;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

/** The times by which readers choose a version. */
class MetadataTimesTest {
    private final TestCatalog catalog = new TestCatalog();

    MetadataTimesTest() {
        catalog.create("t", Map.of());
    }

    @Test
    void aSnapshotIsNotDatedByALedgerThatTrails() {
        TestCatalog trailing = new TestCatalog(Duration.ofSeconds(-5));
        trailing.create("t", Map.of());
        long sent = System.currentTimeMillis();
        trailing.append("t");

        TableMetadata table = trailing.load("t");
        assertThat(table.currentSnapshot().timestampMillis()).isGreaterThanOrEqualTo(sent);
        assertThat(table.snapshotLog().getLast().timestampMillis()).isGreaterThanOrEqualTo(sent);
    }

    @Test
    void aLoadDoesNotUpdateTheTable() {
        for (int i = 0; i < 5; i++) {
            catalog.append("t");
        }
        catalog.advance(Duration.ofHours(1));

        TableMetadata table = catalog.load("t");
        assertThat(table.lastUpdatedMillis())
                .isLessThanOrEqualTo(table.currentSnapshot().timestampMillis());
    }

    @Test
    void aPurgeFindsTheFilesThatLeftTheLogAtAGap() {
        for (int i = 1; i <= 18; i++) {
            catalog.append("t");
            if (i % 6 == 0) {
                catalog.load("t");
            }
        }
        catalog.table("t", "owner")
                .updateProperties()
                .set("waybill.history.window", "100")
                .commit();
        assertThat(catalog.load("t").previousFiles()).hasSize(1);
        catalog.get(catalog.owner, Operation.DROP_TABLE, "t", Map.of("purgeRequested", "true"));
        catalog.advance(Duration.ofHours(26));
        catalog.owner.sweep(_ -> true);

        assertThat(catalog.files).noneMatch(file -> file.contains(".metadata.json"));
    }

    /** DuckDB reads the log's last file from before its transaction began. Finding none is an error, not an old table. */
    @Test
    void theMetadataLogNeverLeadsToAnOlderTableThanThereWas() {
        Random random = new Random(1);
        Map<Long, Long> headAt = new TreeMap<>();
        int found = 0;
        for (int step = 0; step < 80; step++) {
            catalog.advance(Duration.ofMinutes(1));
            long head = catalog.append("t");
            headAt.put(catalog.ledger.now() + 10_000, head);
            if (random.nextInt(4) > 0) {
                continue;
            }
            TableMetadata table = catalog.load("t");
            for (Map.Entry<Long, Long> then : headAt.entrySet()) {
                MetadataLogEntry entry = table.previousFiles().stream()
                        .filter(it -> it.timestampMillis() <= then.getKey())
                        .reduce((_, later) -> later)
                        .orElse(null);
                if (entry != null && table.lastUpdatedMillis() > then.getKey()) {
                    Snapshot shown =
                            TableMetadataParser.read(catalog.io, entry.file()).currentSnapshot();
                    if (shown.snapshotId() == Placeholders.MARKER) {
                        assertThatRuntimeException().isThrownBy(() -> shown.allManifests(catalog.io));
                    } else {
                        found++;
                        assertThat(shown.snapshotId()).isEqualTo(then.getValue());
                    }
                }
            }
        }
        assertThat(found).isPositive();
    }
}
