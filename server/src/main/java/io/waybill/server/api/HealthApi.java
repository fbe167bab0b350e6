package io.waybill.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.catalog.Reply;
import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.health.Matches;
import io.waybill.catalog.health.Ranking;
import io.waybill.catalog.health.TableHealth;
import io.waybill.protocol.Finding;
import io.waybill.protocol.Problem;
import io.waybill.protocol.WarehouseId;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.security.AccessControl;
import io.waybill.tables.files.Parallel;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;

/**
 * Serves the ranking of tables and the search for them, on the node that is asked. Neither names nor totals cover a table that the
 * caller may not read. Requests take turns, so that no number of them crowds out commits.
 */
public final class HealthApi {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1000;
    private static final int MAX_SEARCH_LENGTH = 200;
    private static final int MAX_WAIT_SECONDS = 5;
    private static final Map<String, Finding> FINDINGS = Maps.uniqueIndex(List.of(Finding.values()), Finding::label);

    private final Function<WarehouseId, HealthScan> scans;
    private final AccessControl access;
    private final Semaphore turn = new Semaphore(1, true);

    private record Page(Namespace namespace, int offset, int limit) {
        Page(Call call) {
            this(
                    IcebergApi.namespace(call.query().getOrDefault("namespace", "")),
                    number(call, "offset", 0, Integer.MAX_VALUE),
                    number(call, "limit", DEFAULT_LIMIT, MAX_LIMIT));
        }
    }

    /** @param scans may block, and rejects a warehouse that the cluster lacks */
    public HealthApi(Function<WarehouseId, HealthScan> scans, AccessControl access) {
        this.scans = scans;
        this.access = access;
    }

    public List<Route> routes() {
        return List.of(
                Route.of("GET /v1/table-health", Route.Access.READER, this::ranking),
                Route.of("GET /v1/table-search", Route.Access.READER, this::search));
    }

    private Reply search(Call call) {
        String text = call.query().getOrDefault("q", "");
        if (text.length() > MAX_SEARCH_LENGTH) {
            throw new Rejection(Problem.BAD_REQUEST, "A search has " + MAX_SEARCH_LENGTH + " characters at most");
        }
        Page page = new Page(call);
        String name = call.query().get("name");
        HealthScan scan = scans.apply(call.warehouse());
        Matches found =
                inTurn(() -> scan.search(page.namespace, name, text, () -> readableBy(call), page.offset, page.limit));
        ObjectNode body = JsonUtil.mapper().createObjectNode().put("matches", found.total());
        ArrayNode rows = body.putArray("tables");
        found.page().forEach(table -> render(table, rows.addObject()));
        return Reply.json(body);
    }

    private Reply ranking(Call call) {
        Page page = new Page(call);
        Predicate<TableHealth> wanted = wanted(call);
        HealthScan scan = scans.apply(call.warehouse());
        String upkeep = call.query().getOrDefault("upkeep", "");
        ObjectNode body = JsonUtil.mapper().createObjectNode();
        Predicate<TableIdentifier> readable = readableBy(call);
        // Grants are looked at again, so that nothing is shown that came after a revocation.
        Ranking ranking = inTurn(() -> {
                    // Upkeep asks every few seconds, and must not have all names read for that.
                    if (upkeep.isEmpty()) {
                        body.put("tables", scan.count(page.namespace, () -> readableBy(call)));
                    }
                    return upkeep.equals("all")
                            ? scan.rankKeptUp(page.namespace, readable)
                            : scan.rank(page.namespace, readable);
                })
                .only(readableBy(call));
        ObjectNode counts = body.putObject("findings");
        FINDINGS.forEach((label, finding) -> counts.put(label, ranking.count(finding)));
        ArrayNode rows = body.putArray("ranking");
        ranking.tables().stream()
                .filter(wanted)
                .skip(page.offset)
                .limit(page.limit)
                .forEach(table -> render(table, rows.addObject()));
        return Reply.json(body);
    }

    private Predicate<TableIdentifier> readableBy(Call call) {
        return Parallel.await(access.readableBy(call.warehouse(), call.principal()));
    }

    private <T> T inTurn(Supplier<T> work) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(turn, MAX_WAIT_SECONDS, SECONDS)) {
            throw new Rejection(Problem.OVERLOADED, "This node is busy ranking tables for others. Ask again later");
        }
        try {
            return work.get();
        } finally {
            turn.release();
        }
    }

    private static void render(TableHealth table, ObjectNode row) {
        Stream.of(table.name().namespace().levels()).forEach(row.putArray("namespace")::add);
        ArrayNode findings = row.put("name", table.name().name())
                .put("managed", table.isManaged())
                .put("score", rounded(table.score()))
                .put("data-files", table.counts().dataFiles())
                .put("delete-files", table.counts().deleteFiles())
                .put("bytes", table.counts().bytes())
                .put("manifests", table.counts().manifests())
                .put("snapshots", table.counts().snapshots())
                .putArray("findings");
        table.findings()
                .forEach((finding, score) -> findings.addObject()
                        .put("finding", finding.label())
                        .put("score", rounded(score))
                        .put("detail", table.describe(finding))
                        .put("remedy", finding.remedy()));
    }

    private static double rounded(double score) {
        return Math.rint(10 * score) / 10;
    }

    private static Predicate<TableHealth> wanted(Call call) {
        List<Finding> findings = findings(call);
        return switch (call.query().getOrDefault("upkeep", "")) {
            case "" -> table -> !Collections.disjoint(table.findings().keySet(), findings);
            case "all" -> table -> table.upkeep() != TableHealth.Upkeep.OFF;
            case "due" -> table -> table.upkeep() == TableHealth.Upkeep.DUE;
            default -> throw new Rejection(Problem.BAD_REQUEST, "upkeep is all or due");
        };
    }

    private static List<Finding> findings(Call call) {
        String text = call.query().getOrDefault("finding", "");
        List<String> labels = text.isEmpty()
                ? List.copyOf(FINDINGS.keySet())
                : Splitter.on(',').splitToList(text);
        if (!FINDINGS.keySet().containsAll(labels)) {
            throw new Rejection(Problem.BAD_REQUEST, "A finding is one of " + String.join(", ", FINDINGS.keySet()));
        }
        return labels.stream().distinct().map(FINDINGS::get).toList();
    }

    private static int number(Call call, String name, int fallback, int max) {
        Integer number = Ints.tryParse(call.query().getOrDefault(name, Integer.toString(fallback)));
        if (number == null || number < 0 || number > max) {
            throw new Rejection(Problem.BAD_REQUEST, name + " is a whole number from 0 to " + max);
        }
        return number;
    }
}
