package io.waybill.tables.commit.runs;

import io.waybill.tables.state.Run;
import io.waybill.tables.state.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The registered snapshots whose writer's run goes on in a child. Only a run's last snapshot completes it. */
public final class HalfRuns {
    private final Set<Map.Entry<Long, Run>> continued = new HashSet<>();

    public HalfRuns(Stream<SnapshotInfo> snapshots) {
        snapshots.forEach(child -> {
            Run run = WriterSequence.runIn(child.summary(), "");
            Long parentId = child.parentId();
            if (run != null && parentId != null) {
                continued.add(Map.entry(parentId, run));
            }
        });
    }

    /** Those of a snapshot's runs that it completes. */
    public List<Run> completedBy(long snapshotId, List<Run> runs) {
        return runs.stream()
                .filter(run -> !continued.contains(Map.entry(snapshotId, run)))
                .toList();
    }
}
