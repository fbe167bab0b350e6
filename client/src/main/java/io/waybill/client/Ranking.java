package io.waybill.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.client.transport.Call;
import io.waybill.client.transport.Sender;
import io.waybill.protocol.Finding;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ErrorHandlers;
import org.apache.iceberg.rest.RESTUtil;

/** Reads every page of the catalog's ranking of tables. */
final class Ranking {
    private static final int PAGE = 1000;

    private Ranking() {}

    static List<TableIdentifier> read(Sender sender, Set<Finding> findings, Namespace namespace) {
        return read(sender, "finding=" + findings.stream().map(Finding::label).collect(joining(",")), namespace);
    }

    static List<TableIdentifier> read(Sender sender, String filter, Namespace namespace) {
        String path = "v1/table-health?namespace=%s&%s&limit=%s&offset="
                .formatted(RESTUtil.encodeString(String.join("\u001f", namespace.levels())), filter, PAGE);
        // A table can move from one page to the next between two requests.
        Set<TableIdentifier> tables = new LinkedHashSet<>();
        for (int offset = 0; ; offset += PAGE) {
            JsonNode page = sender.send(Call.get(path + offset, null))
                    .orThrow(ErrorHandlers.defaultErrorHandler())
                    .json()
                    .required("ranking");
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
