package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.owner.Changed;
import io.waybill.ledger.Command;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The janitor finishes with tables that need nothing in few commands, since each costs every node a sync. */
class IdleTablesTest {
    private final TestCatalog catalog = new TestCatalog();
    private final List<Command> commands = new CopyOnWriteArrayList<>();

    @BeforeEach
    void beginTheFirstReview() {
        catalog.owner.sweep(_ -> true);
    }

    @Test
    void sixHundredNewTablesCostThreeCommandsAndNoFile() {
        create(600);
        int writes = catalog.writes.get();

        sweep(() -> {});
        assertThat(commands.size()).isEqualTo(3);
        assertThat(changedTables()).isEmpty();

        sweep(() -> {});
        assertThat(commands.size()).isZero();
        assertThat(catalog.writes).hasValue(writes);
    }

    @Test
    void theChoresShareOneReadingOfALongList() {
        Transaction many = new Transaction(catalog.ledger.rows());
        IntStream.rangeClosed(1, 10_000).forEach(n -> new Changed(n, TableIdentifier.of("db", "t" + n)).record(many));
        catalog.ledger.propose(many.command(null)).join();
        AtomicInteger asked = new AtomicInteger();

        catalog.owner.sweep(table -> table.name().equals("t1") && asked.incrementAndGet() < 0);

        assertThat(asked).hasValue(1);
    }

    @Test
    void aCommitThatOvertakesTheJanitorKeepsOnlyItsOwnTableListed() {
        create(100);

        sweep(() -> catalog.append("t7"));

        assertThat(changedTables()).containsExactly("t7");
        assertThat(commands.size()).isEqualTo(3);
    }

    @Test
    void anUndropThatOvertakesTheJanitorKeepsItsTableListed() {
        create(1);
        catalog.send(Operation.DROP_TABLE, "t0", "");

        sweep(() -> assertThat(catalog.send(Operation.UNDROP_TABLE, "t0", "").status())
                .isLessThan(300));

        assertThat(changedTables()).containsExactly("t0");
    }

    @Test
    void aJanitorThatOvertakesASlowCommitLeavesItsTableListed() {
        create(1);
        AtomicBoolean isFirst = new AtomicBoolean(true);
        catalog.owner = catalog.newNode(new ForwardingLedger(catalog.ledger) {
            @Override
            public CompletableFuture<Verdict> propose(Command command) {
                if (command.claim() != null && isFirst.getAndSet(false)) {
                    sweep(() -> {});
                    assertThat(changedTables()).isEmpty();
                }
                return super.propose(command);
            }
        });

        catalog.append("t0");

        assertThat(changedTables()).containsExactly("t0");
    }

    @Test
    void aNamespaceSettingThatOvertakesTheJanitorKeepsItsTablesListed() {
        create(10);

        sweep(() -> setOnNamespace("waybill.expire.enabled", "true"));

        assertThat(changedTables()).hasSize(10);
        assertThat(commands.size())
                .as("the one that went stale, and the namespace's review")
                .isEqualTo(2);
    }

    @Test
    void aNamespacesLargePropertiesMakeNoCommandOutgrowTheLog() {
        setOnNamespace("comment", "x".repeat(1_000_000));
        create(Command.MAX_BYTES / 1_000_000 + 1);

        sweep(() -> {});

        assertThat(changedTables()).isEmpty();
        assertThat(commands.stream().mapToInt(command -> command.conditions().size()))
                .allMatch(conditions -> conditions < 10);
    }

    private void create(int tables) {
        IntStream.range(0, tables).forEach(n -> catalog.create("t" + n, Map.of()));
    }

    private void setOnNamespace(String property, String value) {
        String body = "{\"updates\": {\"%s\": \"%s\"}}".formatted(property, value);
        assertThat(catalog.send(Operation.UPDATE_NAMESPACE, "", body).status()).isEqualTo(200);
    }

    private void sweep(Runnable beforeFirstCommand) {
        catalog.advance(Duration.ofMinutes(1));
        commands.clear();
        catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
                    if (method.getName().equals("propose")) {
                        commands.add((Command) arguments[0]);
                        if (commands.size() == 1) {
                            beforeFirstCommand.run();
                        }
                    }
                    return method.invoke(catalog.ledger, arguments);
                }))
                .sweep(_ -> true);
    }

    private List<String> changedTables() {
        List<String> names = new ArrayList<>();
        Changed.forEach(catalog.ledger.rows(), table -> names.add(table.name().name()));
        return names;
    }
}
