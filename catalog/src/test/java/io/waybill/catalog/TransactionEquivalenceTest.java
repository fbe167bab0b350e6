package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same random transactions of Iceberg's library go to a plain catalog and to this one, which is meanwhile made cold, a
 * day older, or given the table anew. Wherever the plain catalog takes one and is left readable, this one must have the same rows.
 */
class TransactionEquivalenceTest extends OnOneTable {
    private static final int SEEDS = Integer.getInteger("seeds", 30);
    private static final int TRANSACTIONS = 8;
    private static final AtomicInteger BEGUN = new AtomicInteger();
    private static final AtomicInteger COMPARED = new AtomicInteger();

    static IntStream seeds() {
        return IntStream.range(0, SEEDS);
    }

    /** The library refuses a table whose times are ahead of its clock, so the days that pass are past ones. */
    @Override
    Duration ledgersLead() {
        return Duration.ofDays(-2L * TRANSACTIONS);
    }

    @AfterAll
    static void mostTransactionsWereCompared() {
        assertThat(COMPARED).hasValueGreaterThan(BEGUN.get() * TRANSACTIONS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTransactionLeavesTheSameRowsAsOnAPlainCatalog(int seed) throws IOException {
        BEGUN.incrementAndGet();
        Map<String, String> properties = Map.of(
                "format-version",
                "" + (1 + seed % 3),
                "commit.manifest.min-count-to-merge",
                seed % 2 == 0 ? "2" : "100",
                "commit.retry.min-wait-ms",
                "0");
        call(Operation.DROP_TABLE, "");
        table = catalog.create(NAME.name(), properties);
        try (InMemoryCatalog plain = new InMemoryCatalog()) {
            plain.initialize("plain", Map.of("warehouse", catalog.warehouse + "/plain"));
            plain.createNamespace(TestCatalog.NAMESPACE);
            plain.createTable(NAME, TestCatalog.SCHEMA, TestCatalog.SPEC, properties);
            compare(plain, seed * 7919L + 13);
        }
    }

    private void compare(InMemoryCatalog plain, long seed) {
        RandomWriter reference = new RandomWriter(seed);
        RandomWriter writer = new RandomWriter(seed);
        Random events = new Random(~seed);
        for (int i = 0; i < TRANSACTIONS; i++) {
            Map<String, List<String>> expected;
            try {
                reference.transact(
                        plain.loadTable(NAME),
                        file -> plain.loadTable(NAME)
                                .newFastAppend()
                                .appendFile(file)
                                .commit());
                expected = RandomWriter.rows(plain.loadTable(NAME));
            } catch (RuntimeException e) {
                // The library has failed by itself, and may have broken the table.
                return;
            }
            writer.log().add(disturb(events));

            assertThatCode(() -> writer.transact(load(), this::append))
                    .as(() -> writer.log().toString())
                    .doesNotThrowAnyException();

            assertThat(RandomWriter.rows(load())).as(writer.log().toString()).isEqualTo(expected);
            COMPARED.incrementAndGet();
        }
    }

    private String disturb(Random events) {
        String event =
                List.of("warm", "warm", "cold", "registered", "a day later").get(events.nextInt(5));
        if (event.equals("registered")) {
            registerAgain();
        } else if (event.equals("a day later")) {
            catalog.advance(Duration.ofHours(25));
        }
        if (!event.equals("warm")) {
            catalog.failOver();
        }
        return event;
    }

    /** Through the append endpoint, so that the table has lists and manifests that the catalog wrote. */
    private void append(DataFile file) {
        Reply reply = call(Operation.APPEND, TestCatalog.appendOf(file));
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(200);
    }

    private Table load() {
        return catalog.table(NAME.name(), "writer");
    }
}
