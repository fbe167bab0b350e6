package io.waybill.harness.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.MoreCollectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What Helm renders for the release {@code waybill} in the namespace {@code data}. */
record Chart(List<JsonNode> manifests) {
    /** Runs Helm with the manual's own example of values, and these on top. */
    static Operator.Result template(Path home, Path scratch, String values) throws IOException, InterruptedException {
        String example = Files.readString(home.resolve("docs/operating/kubernetes.md"))
                .replaceFirst("(?s).*?```yaml\n(.*?)```.*", "$1");
        return new Shell(home, Map.of())
                .run(
                        Operator.program("helm"),
                        "template",
                        "waybill",
                        "deploy/helm",
                        "--namespace=data",
                        "--kube-version=1.35.0",
                        "--values=" + Files.writeString(scratch.resolve("example.yaml"), example),
                        "--values=" + Files.writeString(scratch.resolve("values.yaml"), values));
    }

    static Chart render(Path home, Path scratch, String values) throws IOException, InterruptedException {
        return new Chart(new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(template(home, scratch, values).output())
                .readAll());
    }

    JsonNode get(String kind, String name) {
        return manifests.stream()
                .filter(it -> it.path("kind").asText().equals(kind)
                        && it.at("/metadata/name").asText().equals(name))
                .collect(MoreCollectors.onlyElement());
    }

    JsonNode nodePod() {
        return get("StatefulSet", "waybill").at("/spec/template/spec");
    }

    int replicas() {
        return get("StatefulSet", "waybill").at("/spec/replicas").asInt(-1);
    }

    String proxyConfig() {
        return get("ConfigMap", "waybill-proxy").at("/data/haproxy.cfg").asText();
    }

    /** The pods that the service leads to. */
    JsonNode servedPod() {
        JsonNode selector = get("Service", "waybill").at("/spec/selector");
        return manifests.stream()
                .filter(it -> it.at("/spec/template/metadata/labels").equals(selector))
                .collect(MoreCollectors.onlyElement())
                .at("/spec/template/spec");
    }

    String settings() {
        return get("ConfigMap", "waybill").at("/data/waybill.properties").asText();
    }
}
