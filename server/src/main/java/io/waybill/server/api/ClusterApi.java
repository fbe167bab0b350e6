package io.waybill.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.waybill.catalog.Reply;
import io.waybill.ledger.raft.Member;
import io.waybill.ledger.raft.RaftLedger;
import io.waybill.ledger.raft.RaftStatus;
import io.waybill.ledger.store.Backups;
import io.waybill.protocol.Finding;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import io.waybill.server.http.AccessGate;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import io.waybill.server.metrics.HealthGauges;
import io.waybill.server.routing.Liveness;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.util.JsonUtil;

/** Probes, the list of nodes, and what an operator does to the cluster. */
public final class ClusterApi {
    /** It is for a cluster that has no majority, so access to it cannot wait for one. */
    public static final String TRUST_DISK = "/v1/admin/trust-disk";

    private final String self;
    private final RaftLedger ledger;
    private final Liveness liveness;
    private final Function<Member, URI> uriOf;
    private final Path backups;
    private final HealthGauges health;
    private final Runnable requireOldHome;

    /** @param requireOldHome throws if a claim of an epoch could not halt the other clusters for certain */
    public ClusterApi(
            String self,
            RaftLedger ledger,
            Liveness liveness,
            Function<Member, URI> uriOf,
            Path backups,
            HealthGauges health,
            Runnable requireOldHome) {
        this.requireOldHome = requireOldHome;
        this.self = self;
        this.ledger = ledger;
        this.liveness = liveness;
        this.uriOf = uriOf;
        this.backups = backups;
        this.health = health;
    }

    public List<Route> routes() {
        return List.of(
                Route.instant("GET /livez", Access.ANYONE, _ -> Reply.json(object().put("live", true))),
                Route.instant("GET /readyz", Access.ANYONE, this::readiness),
                Route.instant("GET /v1/nodes", Access.READER, _ -> nodes()),
                Route.admin("GET /v1/admin/status", _ -> status()),
                Route.admin("GET /v1/admin/hashes", _ -> JsonUtil.mapper().valueToTree(ledger.replicaHashes())),
                Route.admin("POST /v1/admin/backups", call -> backUp(call.field("name"))),
                change("POST /v1/admin/takeover", this::takeOver),
                change("POST " + TRUST_DISK, _ -> ledger.trustDisk()),
                change("POST /v1/admin/leader", call -> ledger.membership().moveLeader(call.field("id"))),
                change("POST /v1/admin/members", call -> ledger.membership().add(member(call))),
                change(
                        "DELETE /v1/admin/members/{id}",
                        call -> ledger.membership().remove(id(call))),
                change(
                        "POST /v1/admin/members/{id}/promote",
                        call -> ledger.membership().promote(id(call))),
                change(
                        "POST /v1/admin/members/{id}/replace",
                        call -> ledger.membership().replace(id(call), successor(call))));
    }

    /**
     * Turns away a request that is meant for the cluster which had this address before. A node with a leader names its
     * own, since a client whose token has expired has no other way to learn of a restore.
     */
    public AccessGate inFrontOf(AccessGate gate) {
        return (route, call) -> {
            String meant = call.header(Headers.CLUSTER);
            return meant == null || meant.equals(ledger.cluster())
                    ? gate.admit(route, call)
                    : CompletableFuture.failedFuture(new Rejection(
                            Problem.UNAVAILABLE,
                            "This node is not in the cluster that the request is for",
                            ledger.status().leader() == null ? null : ledger.cluster()));
        };
    }

    /** The ledger's status, in which a node that is catching up or stopping is not ready either. */
    public RaftStatus health() {
        RaftStatus raft = ledger.status();
        return !raft.ready() || liveness.isServing()
                ? raft
                : new RaftStatus(
                        raft.leader(),
                        raft.roster(),
                        raft.term(),
                        raft.commitIndex(),
                        raft.appliedIndex(),
                        raft.pending(),
                        liveness.isAloneWithoutStorage()
                                ? "This node cannot reach storage, though others can"
                                : "This node is catching up or stopping");
    }

    private void takeOver(Call call) {
        JsonNode options = call.body().length > 0 ? call.json() : object();
        boolean haltRunning = options.path("halt-running").asBoolean();
        boolean claims = ledger.isDrill() || ledger.epoch().number() == 0;
        if (claims && !options.path("old-cluster-stopped").asBoolean()) {
            requireOldHome.run();
        }
        if (options.path("keep-files").asBoolean()) {
            ledger.claimEpoch(haltRunning);
        } else {
            ledger.takeOver(haltRunning);
        }
    }

    private Reply readiness(Call call) {
        Integer leastWeight = Ints.tryParse(call.query().getOrDefault("min-weight", "0"));
        if (leastWeight == null || leastWeight < 0 || leastWeight > Ownership.FULL_WEIGHT) {
            return Reply.error(Problem.BAD_REQUEST, "min-weight is a whole number from 0 to " + Ownership.FULL_WEIGHT);
        }
        String problem = health().problem();
        int weight = liveness.earnedWeight();
        if (problem == null && weight < leastWeight) {
            problem = "This node is slow or has just come back, and its weight is " + weight;
        }
        return problem == null ? Reply.json(object().put("ready", true)) : Reply.error(Problem.UNAVAILABLE, problem);
    }

    private Reply nodes() {
        RaftStatus status = ledger.status();
        ObjectNode body = object().put("cluster", ledger.cluster()).put("leader", status.leader());
        ArrayNode nodes = body.putArray("nodes");
        for (Member member : status.roster().all()) {
            ObjectNode node = nodes.addObject()
                    .put("id", member.id())
                    .put("uri", uriOf.apply(member).toString())
                    .put("voter", status.roster().voters().contains(member))
                    .put("live", liveness.live().contains(member.id()))
                    .put("weight", liveness.weight(member.id()))
                    .put("delay-ms", liveness.delay(member.id()).toMillis());
            Optional.ofNullable(liveness.topology().zones().get(member.id())).ifPresent(zone -> node.put("zone", zone));
        }
        return Reply.json(body);
    }

    private JsonNode status() {
        RaftStatus status = ledger.status();
        return object().put("id", self)
                .put("leader", status.leader())
                .put("term", status.term())
                .put("commit-index", status.commitIndex())
                .put("applied-index", status.appliedIndex())
                .put("pending", status.pending())
                .put("vouching", ledger.isVouching())
                .putPOJO("tables-outside-warehouse", health.tablesWith(Finding.OUTSIDE_WAREHOUSE))
                .put("epoch", ledger.epoch().number())
                .put("drill", ledger.epoch().isDrill())
                .put("old-region-unfenced", !ledger.unfenced().isEmpty())
                .put("ready", status.ready())
                .put("problem", status.problem());
    }

    private JsonNode backUp(String name) {
        if (!name.matches("\\w[\\w.-]{0,99}")) {
            throw new Rejection(Problem.BAD_REQUEST, "A backup's name is up to 100 letters, digits, '.', '_' or '-'");
        }
        Path directory = backups.resolve(name).toAbsolutePath();
        try {
            ledger.backup(directory);
        } catch (UncheckedIOException e) {
            throw new Rejection(Problem.INTERNAL, "Cannot save a backup in %s: %s".formatted(backups, e));
        }
        ObjectNode saved = object().put("directory", directory.toString());
        String caveat = Backups.caveat(directory);
        return caveat == null ? saved : saved.put("caveat", caveat);
    }

    private static Route change(String endpoint, Consumer<Call> change) {
        return Route.admin(endpoint, call -> {
            change.accept(call);
            return null;
        });
    }

    private static String id(Call call) {
        return call.variable("id");
    }

    /** A node that is a member already can be named by its id alone. */
    private Member successor(Call call) {
        return ledger.status().roster().find(call.field("member")).orElseGet(() -> member(call));
    }

    private static Member member(Call call) {
        return Member.parse(call.field("member"));
    }

    private static ObjectNode object() {
        return JsonUtil.mapper().createObjectNode();
    }
}
