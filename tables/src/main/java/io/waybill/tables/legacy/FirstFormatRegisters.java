package io.waybill.tables.legacy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.tables.commit.runs.RegisteredRuns;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Entry;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.ListKind;
import io.waybill.tables.state.Origin;
import io.waybill.tables.state.RowKind;
import io.waybill.tables.state.Run;
import io.waybill.tables.state.Runs;
import io.waybill.tables.state.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.SnapshotRef;

/** The first storage format kept no records of the runs in a table that it registered. */
public final class FirstFormatRegisters {
    private static final int MAX_RECOVERED_PER_SERIES = 1000;

    private FirstFormatRegisters() {}

    /**
     * Gives those runs records, once for each table. Those snapshots are the
     * table's oldest, and share a version.
     */
    public static void recover(Draft draft) {
        Lineage table = draft.lineage();
        byte[] done = RowKind.RUNS_RECOVERED.of(table.tableId()).pack();
        if (draft.lastSerial() == 0
                || !table.ancestry().beganWithoutLines()
                || table.rows().get(done) != null) {
            return;
        }
        table.rows().put(done, new byte[0]);
        Runs runs = new Runs(table);
        Multiset<Run> series = HashMultiset.create();
        List<Map.Entry<Long, List<Run>>> unrecorded = new ArrayList<>();
        List<SnapshotInfo> oldest = oldest(draft);
        long last =
                oldest.stream().mapToLong(SnapshotInfo::sequenceNumber).max().orElse(0);
        RegisteredRuns registered = new RegisteredRuns(oldest, last, List.of());
        for (SnapshotInfo snapshot : oldest.reversed()) {
            if (!Origin.of(table, snapshot.id()).runs().isEmpty()) {
                return; // A later format has added these.
            }
            List<Run> own = registered.originOf(table, snapshot, null, List::of).runs().stream()
                    .filter(run -> !runs.knowsSeriesOf(run) && series.count(run.numbered(0)) < MAX_RECOVERED_PER_SERIES)
                    .toList();
            own.forEach(run -> series.add(run.numbered(0)));
            if (!own.isEmpty()) {
                unrecorded.add(Map.entry(snapshot.id(), own));
            }
        }
        for (var snapshot : unrecorded.reversed()) {
            new Origin(SnapshotRef.MAIN_BRANCH, List.of(), snapshot.getValue()).record(table, snapshot.getKey());
            snapshot.getValue().forEach(run -> runs.record(run, snapshot.getKey()));
        }
    }

    private static List<SnapshotInfo> oldest(Draft draft) {
        Entry first = draft.list(ListKind.SNAPSHOTS).streamFrom(0).findFirst().orElse(null);
        return first == null
                ? List.of()
                : draft.list(ListKind.SNAPSHOTS)
                        .streamFrom(0)
                        .takeWhile(first::isOfSameVersion)
                        .map(SnapshotInfo::of)
                        .toList();
    }
}
