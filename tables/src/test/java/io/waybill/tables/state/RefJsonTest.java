package io.waybill.tables.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefJsonTest {
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 42, Long.MAX_VALUE})
    void aRefIsWrittenAndReadAsIcebergDoesIt(long id) {
        for (SnapshotRef ref : List.of(
                SnapshotRef.branchBuilder(id).build(),
                SnapshotRef.tagBuilder(id).build(),
                SnapshotRef.tagBuilder(id).maxRefAgeMs(5L).build(),
                SnapshotRef.branchBuilder(id).maxSnapshotAgeMs(5L).build(),
                SnapshotRef.branchBuilder(id).minSnapshotsToKeep(2).build())) {
            assertThat(RefJson.of(ref)).isEqualTo(SnapshotRefParser.toJson(ref));
            assertThat(RefJson.snapshotIdIn(RefJson.of(ref))).isEqualTo(id);
            assertThat(RefJson.snapshotIdIn(SnapshotRefParser.toJson(ref, true)))
                    .isEqualTo(id);
        }
    }
}
