package io.waybill.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.RoundingMode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "top", description = "Show who has cost the cluster most in the last minute, each second on average.")
public final class TopCommand implements Runnable {
    @Mixin
    private Remote remote = new Remote();

    @Option(names = "--warehouses", description = "Show warehouses in place of principals.")
    private boolean warehouses;

    @Override
    public void run() {
        JsonNode overview = remote.client().get("/v1/admin/overview");
        JsonNode rows = overview.path(warehouses ? "warehouses" : "principals");
        rows.forEach(row -> round((ObjectNode) row));
        if (warehouses) {
            remote.table(rows, "name", "requests", "overloaded", "over-quota");
        } else {
            remote.table(rows, "name", "cores", "requests", "bytes", "overloaded", "over-quota");
        }
        overview.path("nodes")
                .valueStream()
                .filter(node -> node.path("state").asText().equals("unreachable"))
                .forEach(node ->
                        remote.progress("Warning: " + node.path("id").asText() + " did not answer, and is left out."));
    }

    private static void round(ObjectNode row) {
        row.properties().stream()
                .filter(field -> field.getValue().isNumber())
                .forEach(field -> field.setValue(DecimalNode.valueOf(field.getValue()
                        .decimalValue()
                        .setScale(
                                switch (field.getKey()) {
                                    case "cores" -> 3;
                                    case "bytes" -> 0;
                                    default -> 1;
                                },
                                RoundingMode.HALF_UP))));
    }
}
