package io.waybill.harness.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URL;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;

/** PyIceberg, in a process whose script takes one task a line. */
public final class PyIceberg implements AutoCloseable {
    private final Process process;

    public PyIceberg(URL source, Map<String, String> properties, Path dir) throws IOException {
        String script = Resources.toString(source, UTF_8);
        ProcessBuilder python = new ProcessBuilder(interpreter(), "-c", script, json(properties))
                .directory(dir.toFile())
                .redirectError(dir.resolve("python.log").toFile());
        python.environment().putAll(Map.of("AWS_EC2_METADATA_DISABLED", "true", "PYTHONUTF8", "1"));
        process = python.start();
    }

    /** Runs the script on a table, and fails if that does. */
    public synchronized void use(TableIdentifier table, String... arguments) throws IOException {
        process.outputWriter(UTF_8)
                .write(json(Lists.asList(table.namespace().level(0), table.name(), arguments)) + "\n");
        process.outputWriter(UTF_8).flush();
        String failure = JsonUtil.parse(process.inputReader(UTF_8).readLine(), JsonNode::asText);
        assertThat(failure).withFailMessage("PyIceberg: %s", failure).isEmpty();
    }

    @Override
    public void close() {
        process.destroy();
    }

    static String interpreter() throws IOException {
        Process environment = new ProcessBuilder("../python/environment")
                .redirectError(Redirect.INHERIT)
                .start();
        return environment.inputReader().readLine();
    }

    static String json(Object value) {
        return JsonUtil.mapper().valueToTree(value).toString();
    }
}
