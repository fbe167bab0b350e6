package io.waybill.cli.admin;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.cli.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** How a cluster's nodes and votes lie over its zones: what the loss of one would do, and where a vote should go. */
record ZoneLayout(List<Node> nodes) {
    /** @param zone empty if it has none */
    record Node(String id, String zone, boolean voter, boolean live, int weight) {}

    /** Reads the answer to {@code GET /v1/nodes}. */
    static ZoneLayout of(JsonNode view) {
        return new ZoneLayout(view.path("nodes")
                .valueStream()
                .map(node -> new Node(
                        node.path("id").asText(),
                        node.path("zone").asText(),
                        node.path("voter").asBoolean(),
                        node.path("live").asBoolean(),
                        node.path("weight").asInt()))
                .toList());
    }

    /** Why the cluster could not lose a zone, even with every node up. A cluster without zones has no warnings. */
    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        List<String> unplaced = ids(node -> node.zone.isEmpty());
        if (!unplaced.isEmpty() && unplaced.size() < nodes.size()) {
            warnings.add("No zone is known for " + String.join(", ", unplaced) + ". Set node.zone there.");
        }
        int voters = ids(Node::voter).size();
        for (String zone : zones()) {
            int votersLeft = ids(node -> node.voter && !node.zone.equals(zone)).size();
            int nodesLeft = ids(node -> !node.zone.equals(zone)).size();
            if (2 * votersLeft <= voters) {
                warnings.add("The loss of zone %s would leave %d of %d voters, which is no majority."
                        .formatted(zone, votersLeft, voters));
            } else if (2 * nodesLeft < nodes.size()) {
                warnings.add("The loss of zone %s would leave %d of %d nodes, each with over twice its load."
                        .formatted(zone, nodesLeft, nodes.size()));
            }
        }
        return warnings;
    }

    private List<String> zones() {
        return nodes.stream()
                .map(Node::zone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * The live non-voter that should get a voter's vote. It is in the same zone, unless another has fewer voters. So a
     * replacement spreads voters that are crowded, and never crowds those that are spread.
     */
    String successorOf(String id) {
        Node old = nodes.stream()
                .filter(node -> node.id.equals(id))
                .findAny()
                .orElseThrow(() -> new Failure.Usage("There is no member " + id + "."));
        if (!old.voter) {
            throw new Failure.Usage(id + " does not vote. Name the node that replaces it, or remove it.");
        }
        if (ids(Node::voter).size() % 2 == 0) {
            throw new Failure.Usage("The voters are even in number, as after a replacement that was cut short. Remove "
                    + id + ", or name the node that replaces it.");
        }
        return nodes.stream()
                .filter(node -> !node.voter && node.live)
                .filter(node -> node.zone.equals(old.zone)
                        || (!node.zone.isEmpty() && otherVoters(node.zone, old) <= otherVoters(old.zone, old)))
                .min(comparingLong((Node node) -> otherVoters(node.zone, old))
                        .thenComparing(node -> !node.zone.equals(old.zone))
                        .thenComparingInt(node -> -node.weight))
                .orElseThrow(() -> new Failure("No live non-voter can take the vote of " + id
                        + (old.zone.isEmpty() ? "" : " without crowding the voters into fewer zones")
                        + ". Name the node that replaces it."))
                .id;
    }

    private int otherVoters(String zone, Node old) {
        return ids(node -> node.voter && node.zone.equals(zone) && !node.equals(old))
                .size();
    }

    private List<String> ids(Predicate<Node> which) {
        return nodes.stream().filter(which).map(Node::id).toList();
    }
}
