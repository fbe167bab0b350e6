package io.waybill.engines.flink;

import io.waybill.engines.shell.Shell;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.util.CollectionUtil;

/**
 * Flink, with each job on a cluster inside this process. Queries run in batch mode and writes in streaming mode. A
 * statement returns when its job has finished.
 */
public final class FlinkShell {
    private static final Pattern SET = Pattern.compile("SET '(.*)' = '(.*)'");

    private final TableEnvironment batch = environment("batch");
    private final TableEnvironment streaming = environment("streaming");

    private FlinkShell() {}

    public static void main(String[] args) throws InterruptedException {
        Shell.serve(new FlinkShell()::run);
    }

    private List<List<Object>> run(String statement) {
        Matcher setting = SET.matcher(statement);
        if (setting.matches()) {
            streaming.getConfig().set(setting.group(1), setting.group(2));
            return List.of();
        }
        if (statement.startsWith("CREATE CATALOG")) {
            batch.executeSql(statement);
        }
        TableEnvironment flink = statement.startsWith("SELECT") ? batch : streaming;
        return CollectionUtil.iteratorToList(flink.executeSql(statement).collect()).stream()
                .map(row -> IntStream.range(0, row.getArity())
                        .mapToObj(row::getField)
                        .toList())
                .toList();
    }

    private static TableEnvironment environment(String mode) {
        return TableEnvironment.create(Configuration.fromMap(Map.of(
                "execution.runtime-mode", mode,
                "rest.bind-address", "127.0.0.1",
                "jobmanager.bind-host", "127.0.0.1",
                "taskmanager.bind-host", "127.0.0.1",
                "parallelism.default", "2",
                "table.dml-sync", "true",
                // A job that meets an error must fail the test, not try again.
                "restart-strategy.type", "none")));
    }
}
