package io.waybill.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Answer;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Finding;
import io.waybill.protocol.Headers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.RESTUtil;

/** Reads every page of the catalog's ranking of tables. */
final class Ranking {
    static final String DUE = "upkeep=due";

    private static final int PAGE = 1000;

    private Ranking() {}

    static List<TableIdentifier> read(Sender sender, Set<Finding> findings, Namespace namespace) {
        return read(sender, "finding=" + findings.stream().map(Finding::label).collect(joining(",")), namespace);
    }

    /** The names of those in which the caller has a grant and upkeep has work. */
    static List<String> warehousesDue(Sender sender, Namespace namespace) {
        List<String> due = new ArrayList<>();
        for (JsonNode warehouse :
                get(sender, Call.get("v1/admin/warehouses", null)).required("warehouses")) {
            if (!warehouse.path("held").asBoolean(true)) {
                continue;
            }
            Call first = Call.get(pathOf(DUE, namespace, 1) + 0, null)
                    .with(Map.of(Headers.PREFIX, warehouse.required("prefix").asText()));
            // One that cannot be ranked must not hide the others. Whoever opens it learns why.
            Answer answer = sender.send(first);
            if (!answer.isSuccess() || !answer.json().required("ranking").isEmpty()) {
                due.add(warehouse.required("name").asText());
            }
        }
        return due;
    }

    private static JsonNode get(Sender sender, Call call) {
        return sender.send(call).orThrow(ErrorHandlers.defaultErrorHandler()).json();
    }

    private static String pathOf(String filter, Namespace namespace, int limit) {
        return "v1/table-health?namespace=%s&%s&limit=%s&offset="
                .formatted(RESTUtil.encodeString(String.join("\u001f", namespace.levels())), filter, limit);
    }

    static List<TableIdentifier> read(Sender sender, String filter, Namespace namespace) {
        String path = pathOf(filter, namespace, PAGE);
        // A table can move from one page to the next between two requests.
        Set<TableIdentifier> tables = new LinkedHashSet<>();
        for (int offset = 0; ; offset += PAGE) {
            JsonNode page = get(sender, Call.get(path + offset, null)).required("ranking");
            for (JsonNode table : page) {
                String[] levels = table.required("namespace")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toArray(String[]::new);
                tables.add(TableIdentifier.of(
                        Namespace.of(levels), table.required("name").asText()));
            }
            if (page.size() < PAGE) {
                return List.copyOf(tables);
            }
        }
    }
}
