package io.waybill.catalog.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;

/**
 * Every snapshot that ever landed, with its parent and its plan. It forgets nothing at an expiry, a register or a
 * restore, so it knows which runs a branch has where the catalog can only refuse.
 */
final class History {
    /** @param parent and {@code source} are manifest lists, or null */
    private record Node(long snapshotId, String parent, String source, Plan plan) {}

    /** By manifest list, since one snapshot id may land on different parents in copies of a table. */
    private final Map<String, Node> nodes = new HashMap<>();

    private final Set<String> files = new HashSet<>();

    void add(Snapshot snapshot, Snapshot parent, Plan plan) {
        nodes.put(listOf(snapshot), new Node(snapshot.snapshotId(), listOf(parent), listOf(plan.source), plan));
        files.addAll(plan.addedPaths());
    }

    Plan planOf(Snapshot snapshot) {
        return nodes.get(listOf(snapshot)).plan;
    }

    boolean wasEverLive(String file) {
        return files.contains(file);
    }

    /** Every branch descends from the empty one, whose id is null. */
    boolean descends(Snapshot head, Long ancestorId) {
        return ancestorId == null || ancestry(head).anyMatch(node -> node.snapshotId == ancestorId);
    }

    /** Whether a branch's history begins with this snapshot. */
    boolean beginsWith(Snapshot head, long snapshotId) {
        return ancestry(head).anyMatch(node -> node.snapshotId == snapshotId && node.parent == null);
    }

    boolean has(Snapshot head, Run.Step step) {
        return ancestry(head).anyMatch(node -> step.equals(node.plan.step));
    }

    /** The ids of the snapshots by which a branch has a run, and of their sources. None unless it has all of the run. */
    List<Long> snapshotsOf(Snapshot head, Run run) {
        List<Node> found = ancestry(head)
                .filter(node -> node.plan.step != null && node.plan.step.run().equals(run))
                .toList();
        return found.size() < run.steps.size()
                ? List.of()
                : found.stream()
                        .flatMap(node -> Stream.iterate(node, Objects::nonNull, it -> nodes.get(it.source)))
                        .map(Node::snapshotId)
                        .toList();
    }

    private Stream<Node> ancestry(Snapshot head) {
        return Stream.iterate(nodes.get(listOf(head)), Objects::nonNull, node -> nodes.get(node.parent));
    }

    private static String listOf(Snapshot snapshot) {
        return snapshot == null ? null : snapshot.manifestListLocation();
    }
}
