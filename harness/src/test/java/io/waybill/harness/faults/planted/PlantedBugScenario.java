package io.waybill.harness.faults.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMultiset;
import io.waybill.catalog.Lake;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.LocalService;
import io.waybill.harness.faults.check.Checker;
import io.waybill.harness.faults.check.FinalState;
import io.waybill.harness.faults.history.History;
import io.waybill.harness.faults.history.Promise;
import io.waybill.harness.faults.history.Violation;
import io.waybill.harness.faults.history.Write;
import io.waybill.harness.faults.history.Write.Belief;
import io.waybill.harness.faults.node.FaultyNode;
import io.waybill.harness.faults.node.PlantedBug;
import io.waybill.harness.faults.wire.Tap;
import io.waybill.harness.http.Answer;
import io.waybill.harness.http.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows that the fault run's recorder and checker catch a planted bug in real nodes. One client takes the steps that
 * expose the bug, each after the last has taken effect, so the outcome does not depend on timing.
 */
abstract class PlantedBugScenario {
    static final Duration PATIENCE = Duration.ofMinutes(3);
    static final String TABLE = "/v1/namespaces/db/tables/rows";
    private static final TableIdentifier NAME = TableIdentifier.of("db", "rows");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final History history = new History();
    private final RESTCatalog catalog = new RESTCatalog();
    final Tap tap = new Tap(history);
    LocalCluster cluster;
    Table table;

    /** Starts a cluster with one table, which has one row. The first node must be up for the final check. */
    void start(PlantedBug bug, int nodes) {
        cluster = FaultyNode.plan(dir, bug).nodes(nodes).brief().start();
        catalog.initialize("audit", cluster.clientProperties());
        catalog.createNamespace(NAME.namespace());
        table = catalog.createTable(NAME, Lake.SCHEMA);
        append(cluster.node("n1"));
        assertThat(violations()).as("the violations before the bug is exposed").isEmpty();
    }

    @AfterEach
    void stop() throws IOException {
        tap.close();
        catalog.close();
        if (cluster != null) {
            cluster.close();
        }
    }

    Message appendOf(DataFile file) {
        String body = "{\"data-files\": [%s]}".formatted(ContentFileParser.toJson(file, table.spec()));
        return Message.post(TABLE + "/append", body).keyed();
    }

    /** Appends a new row, which must be acknowledged. */
    void append(LocalService node) {
        DataFile file = Lake.file(table);
        Answer answer = settle(node, appendOf(file));
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        believe(file, answer);
    }

    /** Records what an answer tells a writer about its row. */
    void believe(DataFile file, Answer answer) {
        Belief belief = answer.succeeded() ? Belief.ACKNOWLEDGED : answer.refused() ? Belief.REFUSED : Belief.UNKNOWN;
        history.writes().add(new Write("append endpoint", file.location(), List.of(NAME.name()), belief));
    }

    /** Resends a request until an answer says what became of it. */
    Answer settle(LocalService node, Message message) {
        AtomicReference<Answer> last = new AtomicReference<>(Answer.NONE);
        await().atMost(PATIENCE).untilAsserted(() -> {
            last.set(tap.send(node.uri(), message));
            assertThat(last.get().settled())
                    .as("%s to %s: %s", message.name(), node, last.get().text())
                    .isTrue();
        });
        return last.get();
    }

    void assertTheCheckerReports(Promise broken) {
        assertThat(violations())
                .as("the violations in %s", history.calls())
                .extracting(Violation::promise)
                .contains(broken);
    }

    private List<Violation> violations() {
        settle(cluster.node("n1"), Message.of("GET", TABLE));
        var rows = ImmutableMultiset.copyOf(Lake.live(catalog.loadTable(NAME), "main"));
        FinalState state = new FinalState(
                Map.of(NAME.name(), rows), file -> table.io().newInputFile(file).exists(), _ -> List.of(), Map.of());
        return Checker.check(history, state);
    }
}
