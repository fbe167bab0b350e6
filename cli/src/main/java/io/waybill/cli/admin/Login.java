package io.waybill.cli.admin;

import io.waybill.cli.Failure;
import io.waybill.cli.NodeClient;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import picocli.CommandLine.Option;

/** The options for a cluster with TLS, authentication or several warehouses. Variables keep secrets out of the process list. */
final class Login {
    @Option(
            names = "--credential",
            paramLabel = "NAME:SECRET",
            description = "Who to act as. Default: WAYBILL_CREDENTIAL.")
    private String credential = System.getenv().getOrDefault("WAYBILL_CREDENTIAL", "");

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "A bearer token to use instead. Default: WAYBILL_TOKEN.")
    private String token = System.getenv().getOrDefault("WAYBILL_TOKEN", "");

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The authority that signed the nodes' certificates, as PEM. Default: WAYBILL_CA.")
    private String authority = System.getenv().getOrDefault("WAYBILL_CA", "");

    @Option(
            names = "--warehouse",
            paramLabel = "NAME",
            description =
                    "The warehouse of the tables, principals, grants or quotas. Default: the first, or all for running upkeep.")
    private String warehouse = "";

    NodeClient apply(NodeClient plain) {
        if (!token.strip().matches("\\p{Graph}*")) {
            throw new Failure.Usage("A token is one word of ASCII, without 'Bearer' or line breaks.");
        }
        NodeClient client =
                (authority.isEmpty() ? plain : plain.trusting(Trust.contextFor(authority))).preferringReady();
        return client.withToken(
                        token.isBlank() && !credential.isBlank() ? client.logIn(credential.strip()) : token.strip())
                .in(warehouse);
    }

    /** The same, for an Iceberg client. */
    Map<String, String> clientProperties() {
        Map<String, String> properties = new HashMap<>();
        if (!token.isBlank()) {
            properties.put("token", token.strip());
        } else if (!credential.isBlank()) {
            properties.put("credential", credential.strip());
        }
        if (!warehouse.isEmpty()) {
            properties.put(CatalogProperties.WAREHOUSE_LOCATION, warehouse);
        }
        if (!authority.isEmpty()) {
            properties.putAll(Trust.clientPropertiesFor(authority));
        }
        return properties;
    }
}
