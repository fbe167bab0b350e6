package io.waybill.harness.operations;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.util.JsonUtil;

/**
 * Stands in for Kubernetes in a test: it runs a pod's specification as a process, from the files that the Containerfile
 * copies. Each start has a new loopback address, and names resolve through a hosts file. There is no container, so
 * mounted paths move under a directory of the pod's, and users, limits and placement do not apply.
 */
final class Kubelet implements AutoCloseable {
    private static final Pattern REFERENCE = Pattern.compile("\\$\\((\\w+)\\)");

    record Pod(JsonNode spec, Path root, String address, Shell shell, Process process) {}

    /** The Secrets and ConfigMaps, by name. */
    final Map<String, Map<String, String>> objects = new HashMap<>();

    final Map<String, Pod> pods = new ConcurrentHashMap<>();

    private final Path dir;
    private final String domain;
    private final List<String> entrypoint = new ArrayList<>();
    private int starts;

    /** @param domain what follows a pod's name in its host */
    Kubelet(Path dir, Path unpacked, String domain) throws IOException {
        this.dir = dir;
        this.domain = domain;
        for (String line : Files.readAllLines(unpacked.resolve("deploy/Containerfile"))) {
            String[] words = line.split(" ", 3);
            if (words[0].equals("COPY")) {
                Path target = Path.of(dir + "/image" + words[2]);
                Files.createDirectories(target.getParent());
                Files.move(unpacked.resolve(words[1]), target);
            } else if (words[0].equals("ENTRYPOINT")) {
                entrypoint.add(dir + "/image"
                        + JsonUtil.mapper().readTree(words[1]).get(0).asText());
            }
        }
    }

    /** A volume that the specification does not list is a StatefulSet's claim. */
    void start(String name, JsonNode spec, String zone) throws IOException {
        JsonNode container = spec.at("/containers/0");
        Path root = Files.createTempDirectory(dir, name);
        for (JsonNode mount : container.path("volumeMounts")) {
            Path path = Path.of(root + mount.path("mountPath").asText());
            Files.createDirectories(path.getParent());
            JsonNode volume = volumeOf(spec, mount);
            if (volume.has("projected") || volume.has("emptyDir")) {
                Files.createDirectory(path);
            } else {
                String claim = volume.at("/persistentVolumeClaim/claimName")
                        .asText(mount.path("name").asText() + "-" + name);
                Files.createSymbolicLink(path, Files.createDirectories(dir.resolve(claim)));
            }
        }
        project(spec, root);

        String address = "127.0.1." + ++starts;
        Map<String, String> variables = variables(
                container, Map.of("metadata.name", name, "metadata.labels['topology.kubernetes.io/zone']", zone));
        variables.replaceAll((_, value) -> under(root, value));
        variables.put("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=%s/hosts -Djava.io.tmpdir=%s/tmp".formatted(dir, root));
        // The pods share this machine's network, so they cannot all listen on every address.
        variables.put("WAYBILL_HTTP_BIND", address);
        for (String listener : List.of("FRONT", "WAYBILL_UPKEEP_METRICS")) {
            variables.computeIfPresent(listener, (_, place) -> place.replace("0.0.0.0", address));
        }
        variables.put("PATH", System.getenv("PATH") + ":/usr/sbin");
        Shell shell = new Shell(Path.of(root + container.path("workingDir").asText()), variables);
        Stream<String> program = container.has("command") ? texts(container.path("command")) : entrypoint.stream();
        Stream<String> arguments = texts(container.path("args")).map(word -> under(root, word.replace("$$", "$")));
        publishHosts(Map.of(name, address));
        Process process = shell.command(Stream.concat(program, arguments).toArray())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log(name).toFile()))
                .start();
        pods.put(name, new Pod(spec, root, address, shell, process));
    }

    /** Kills the pod, and its name is unknown until it starts again. */
    void kill(String name) throws IOException {
        pods.remove(name).process().destroyForcibly().onExit().join();
        publishHosts(Map.of());
    }

    /** Changes a Secret or ConfigMap, and the files of the pods that mount it. */
    void update(String name, Map<String, String> data) throws IOException {
        objects.put(name, data);
        for (Pod pod : pods.values()) {
            project(pod.spec(), pod.root());
        }
    }

    /** Runs a line of shell in the pod, and returns its output. */
    String exec(String name, String line) throws IOException, InterruptedException {
        Pod pod = pods.get(name);
        String path = "PATH=%s:$PATH; ".formatted(Path.of(entrypoint.getFirst()).getParent());
        return pod.shell().run("sh", "-c", path + under(pod.root(), line)).output();
    }

    Path log(String name) {
        return dir.resolve(name + ".log");
    }

    @Override
    public void close() throws IOException {
        for (String name : pods.keySet()) {
            kill(name);
        }
    }

    static Stream<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText);
    }

    private Map<String, String> variables(JsonNode container, Map<String, String> fields) {
        Map<String, String> variables = new HashMap<>();
        container
                .path("envFrom")
                .forEach(from ->
                        variables.putAll(objects.get(from.at("/secretRef/name").asText())));
        for (JsonNode variable : container.path("env")) {
            JsonNode secret = variable.at("/valueFrom/secretKeyRef");
            String value;
            if (variable.has("value")) {
                value = REFERENCE
                        .matcher(variable.path("value").asText())
                        .replaceAll(earlier -> Matcher.quoteReplacement(variables.get(earlier.group(1))));
            } else if (secret.isObject()) {
                value = objects.get(secret.path("name").asText())
                        .get(secret.path("key").asText());
            } else {
                value = fields.get(variable.at("/valueFrom/fieldRef/fieldPath").asText());
            }
            assertThat(value).as(variable.toString()).isNotNull();
            variables.put(variable.path("name").asText(), value);
        }
        variables.put("JAVA_HOME", System.getProperty("java.home"));
        return variables;
    }

    /** Each file is a link through {@code ..data}, and that link is swapped to a new directory of them all. */
    private void project(JsonNode spec, Path root) throws IOException {
        for (JsonNode mount : spec.at("/containers/0/volumeMounts")) {
            Map<String, String> files = projectedFiles(volumeOf(spec, mount));
            if (files.isEmpty()) {
                continue;
            }
            Path path = Path.of(root + mount.path("mountPath").asText());
            Path version = Files.createTempDirectory(path, "..");
            for (var file : files.entrySet()) {
                Files.writeString(version.resolve(file.getKey()), under(root, file.getValue()));
                if (!Files.isSymbolicLink(path.resolve(file.getKey()))) {
                    Files.createSymbolicLink(path.resolve(file.getKey()), Path.of("..data", file.getKey()));
                }
            }
            Files.move(
                    Files.createSymbolicLink(path.resolve("..next"), version.getFileName()),
                    path.resolve("..data"),
                    ATOMIC_MOVE);
        }
    }

    private Map<String, String> projectedFiles(JsonNode volume) {
        Map<String, String> files = new HashMap<>();
        for (JsonNode either : volume.at("/projected/sources")) {
            JsonNode source = either.iterator().next();
            Map<String, String> data = objects.get(source.path("name").asText());
            if (source.has("items")) {
                source.path("items")
                        .forEach(item -> files.put(
                                item.path("path").asText(),
                                data.get(item.path("key").asText())));
            } else {
                files.putAll(data);
            }
        }
        return files;
    }

    private static JsonNode volumeOf(JsonNode spec, JsonNode mount) {
        return spec.path("volumes")
                .valueStream()
                .filter(volume -> volume.path("name").equals(mount.path("name")))
                .findAny()
                .orElse(JsonUtil.mapper().missingNode());
    }

    private void publishHosts(Map<String, String> starting) throws IOException {
        Map<String, String> addresses = new HashMap<>(starting);
        pods.forEach((name, pod) -> addresses.put(name, pod.address()));
        List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
        addresses.forEach((name, address) -> lines.add(address + " " + name + "." + domain));
        Files.move(Files.write(dir.resolve("hosts.next"), lines), dir.resolve("hosts"), ATOMIC_MOVE);
    }

    private static String under(Path root, String text) {
        return text.replaceAll("/(etc|var/lib)/waybill", Matcher.quoteReplacement(root.toString()) + "$0");
    }
}
