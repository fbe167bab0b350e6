package io.waybill.harness.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Lake;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

/** Runs the manual's curl examples as they are printed. */
class DocumentedAppendTest extends OnACluster {
    @Test
    void curlAppendsOnceHoweverOftenItIsSent() throws IOException, InterruptedException {
        DataFile file = Lake.file(observed);

        List<String> answers = run(
                "reference/clients.md",
                "Append with curl",
                Map.of("TABLE", name.name(), "FILE", file.location(), "BYTES", "1", "ROWS", "1"));

        Lake.assertHolds(observed, file);
        assertThat(answers).hasSize(3).allMatch(this::isTheReceipt);
    }

    @Test
    void curlAppendsToTwoTables() throws IOException, InterruptedException {
        Table totals = stock.createTable(TableIdentifier.of(name.namespace(), "totals"), Lake.SCHEMA);
        DataFile scan = Lake.file(observed);
        DataFile total = Lake.file(totals);

        List<String> answers = run(
                "concepts/commits.md", "Several tables", Map.of("SCANS", scan.location(), "TOTALS", total.location()));

        Lake.assertHolds(observed, scan);
        Lake.assertHolds(totals, total);
        assertThat(answers).hasSize(1).allMatch(this::isTheReceipt);
    }

    private boolean isTheReceipt(String answer) {
        return answer.contains("\"committed\"")
                && answer.contains(Long.toString(observed.currentSnapshot().snapshotId()));
    }

    /** The lines that the first script under a heading prints. */
    private List<String> run(String page, String heading, Map<String, String> variables)
            throws IOException, InterruptedException {
        Matcher example = Pattern.compile("(?s)## " + heading + ".*?```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs", page)));
        assertThat(example.find()).isTrue();
        ProcessBuilder shell = new ProcessBuilder("bash", "-euc", example.group(1)).redirectErrorStream(true);
        shell.environment().putAll(variables);
        shell.environment().put("CATALOG", cluster.uris().getFirst().toString());
        shell.environment().put("NAMESPACE", name.namespace().toString());
        Process curl = shell.start();
        String output = new String(curl.getInputStream().readAllBytes(), UTF_8);

        assertThat(curl.waitFor()).as(output).isZero();
        return output.lines().toList();
    }
}
