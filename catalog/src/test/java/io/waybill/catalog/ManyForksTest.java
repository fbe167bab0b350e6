package io.waybill.catalog;

import static io.waybill.catalog.Lake.file;
import static io.waybill.catalog.TestCatalog.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A stream's table on which snapshots are staged all day forks at each of them. */
class ManyForksTest extends OnOneTable {
    private static final int EPOCHS = 300;

    @Test
    void expiryReadsRowsInProportionToHistory() {
        List<Long> old = new ArrayList<>();
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            old.add(append(epoch, "main"));
            append(null, "side" + epoch);
            change("{\"action\": \"remove-snapshot-ref\", \"ref-name\": \"side%d\"}".formatted(epoch), catalog.owner);
        }
        append(EPOCHS, "main");
        WatchedNode watched = new WatchedNode(catalog);
        AtomicInteger reads = new AtomicInteger();
        watched.afterRow = _ -> reads.incrementAndGet();

        change("{\"action\": \"remove-snapshots\", \"snapshot-ids\": %s}".formatted(old), watched.node);

        assertThat(reads.get()).isBetween(EPOCHS, 40 * EPOCHS);
        assertThat(append(0, "main")).isEqualTo(old.getFirst());
    }

    @Test
    void anAppendDoesNotReadEveryFork() {
        append(null, "main");
        int withoutForks = readsOfAnAppend();
        for (int fork = 0; fork < EPOCHS; fork++) {
            append(null, "side");
            append(null, "main");
            change("{\"action\": \"remove-snapshot-ref\", \"ref-name\": \"side\"}", catalog.owner);
        }

        assertThat(readsOfAnAppend()).isLessThan(withoutForks + 20);
    }

    private int readsOfAnAppend() {
        WatchedNode watched = new WatchedNode(catalog);
        AtomicInteger reads = new AtomicInteger();
        watched.afterRow = _ -> reads.incrementAndGet();
        Request append = catalog.request(
                Operation.APPEND, NAME.name(), appendOf(file(table)).toString());
        assertThat(watched.node.handle(append).status()).isEqualTo(200);
        return reads.get();
    }

    private long append(Integer epoch, String branch) {
        ObjectNode body = appendOf(file(table)).put("branch", branch);
        if (epoch != null) {
            body.putObject("summary")
                    .put("spark.sql.streaming.queryId", "q")
                    .put("spark.sql.streaming.epochId", "" + epoch);
        }
        return json(call(Operation.APPEND, body)).required("snapshot-id").asLong();
    }

    private void change(String update, Catalog node) {
        TestCatalog.metadata(node.handle(catalog.request(
                Operation.COMMIT_TABLE, NAME.name(), "{\"requirements\": [], \"updates\": [%s]}".formatted(update))));
    }
}
