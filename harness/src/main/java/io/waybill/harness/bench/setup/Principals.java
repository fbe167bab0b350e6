package io.waybill.harness.bench.setup;

import io.waybill.cli.NodeClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes a run's principals. Each may write in the run's namespaces, and do nothing else. */
public final class Principals {
    private final NodeClient anyone;
    private final NodeClient admin;

    public Principals(List<URI> nodes, String adminToken) {
        this.anyone = new NodeClient(nodes, Duration.ofMinutes(3));
        this.admin = anyone.withToken(adminToken);
    }

    /** Returns a token for each name. The catalog knows the principal by the prefix and that name. */
    public Map<String, String> add(String prefix, List<String> names, List<String> namespaces) {
        return names.stream().collect(Collectors.toMap(name -> name, name -> add(prefix + name, namespaces)));
    }

    private String add(String name, List<String> namespaces) {
        String credential = admin.post("/v1/admin/principals", Map.of("name", name))
                .path("credential")
                .asText();
        for (String namespace : namespaces) {
            admin.post(
                    "/v1/admin/grants", Map.of("principal", name, "level", "write", "namespace", List.of(namespace)));
        }
        return anyone.logIn(credential);
    }
}
