package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.waybill.catalog.health.HealthScan;
import io.waybill.catalog.owner.Changed;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.WatchedLedger;
import io.waybill.protocol.Finding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Background work follows what has changed or is due, and yet misses nothing. */
class RemindersTest {
    private static final Map<String, String> HOURLY =
            Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "3600000");

    private final TestCatalog catalog = new TestCatalog();

    @ParameterizedTest
    @ValueSource(strings = {"comment", "waybill.expire.enabled", "waybill.managed", "waybill.upkeep"})
    void aNodesStartAndItsRoundsCostTheSameHoweverManyTablesAreIdle(String property) {
        setOnNamespace(Map.of(property, "true"));
        addIdleTables(0, 5);
        int withFew = costOfAStart();

        addIdleTables(5, 100);

        assertThat(costOfAStart()).isEqualTo(withFew);
    }

    @Test
    void aTableThatRestsIsVisitedWhenItsSnapshotsAge() {
        Table table = catalog.create("t", HOURLY);
        catalog.append("t");
        catalog.advance(Duration.ofMinutes(30));
        catalog.append("t");
        catalog.append("t");
        settle();

        sweepAfter(Duration.ofMinutes(20));
        assertThat(snapshotsOf(table)).isEqualTo(2);
        settle();
        sweepAfter(Duration.ofMinutes(20));
        assertThat(snapshotsOf(table)).isOne();
    }

    @Test
    void aReminderFollowsARename() {
        catalog.create("old", HOURLY);
        catalog.append("old");
        catalog.append("old");
        settle();
        String rename = """
                {"source": {"namespace": ["db"], "name": "old"}, "destination": {"namespace": ["db"], "name": "t"}}""";
        assertThat(catalog.send(Operation.RENAME_TABLE, "", rename).status()).isEqualTo(204);
        settle();

        sweepAfter(Duration.ofHours(1));

        assertThat(TestCatalog.metadata(catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", Map.of()))
                        .snapshots())
                .hasSize(1);
    }

    @Test
    void aNamespacesNewSettingReachesTablesThatRestOnEveryPage() {
        Table table = catalog.create("z", Map.of());
        catalog.append("z");
        catalog.append("z");
        IntStream.range(0, 510).forEach(n -> catalog.create("t" + n, Map.of()));
        settle();

        setOnNamespace(HOURLY);
        sweepAfter(Duration.ofHours(1));

        assertThat(snapshotsOf(table)).isOne();
    }

    @Test
    void tablesThatAnEarlierReleaseHasFinishedWithGetTheirReminders() {
        Table table = catalog.create("t", HOURLY);
        catalog.append("t");
        catalog.append("t");
        settle();
        Edit all = new Edit.DeleteRange(
                KeyTag.REMINDER.key().pack(), KeyTag.REMINDER.key().packEnd());
        catalog.ledger.propose(new Command(null, List.of(), List.of(all))).join();

        sweepAfter(Duration.ofHours(1));

        assertThat(snapshotsOf(table)).isOne();
    }

    @Test
    void aFindingOutlastsItsTablesRestAndFollowsItsNamespace() {
        Table table = catalog.create("t", Map.of());
        var file = catalog.newFile(0);
        table.newAppend().appendFile(file).commit();
        table.newDelete().deleteFile(file).commit();
        settle();
        assertThat(strandingTables()).isZero();

        setOnNamespace(Map.of("waybill.expire.enabled", "true"));
        assertThat(strandingTables()).isOne();
        settle();
        assertThat(strandingTables()).isOne();

        setOnNamespace(Map.of("waybill.expire.enabled", "false"));
        settle();
        assertThat(health(catalog.ledger).rankInBackground().tables()).isEmpty();
    }

    private long strandingTables() {
        return health(catalog.ledger).rank(Namespace.empty(), _ -> true).count(Finding.STRANDED_FILES);
    }

    private HealthScan health(Ledger ledger) {
        return new HealthScan(ledger, List.of(catalog.warehouse), Runnable::run, () -> {});
    }

    private void addIdleTables(int from, int to) {
        IntStream.range(from, to).forEach(n -> {
            catalog.create("t" + n, Map.of());
            catalog.append("t" + n);
            catalog.append("t" + n);
        });
        settle();
    }

    /** The reads of a new node's first rounds, with each row that a scan visits, and its commands. */
    private int costOfAStart() {
        AtomicInteger cost = new AtomicInteger();
        Ledger scanned = new ForwardingLedger(catalog.ledger) {
            @Override
            public Rows rows() {
                return new CountedRows(super.rows(), cost);
            }

            @Override
            public <T> T read(Function<Rows, T> reader) {
                return super.read(rows -> reader.apply(new CountedRows(rows, cost)));
            }
        };
        Ledger counted = new WatchedLedger(scanned, new WatchedLedger.Watcher() {
            @Override
            public void read(byte[] key) {
                cost.incrementAndGet();
            }

            @Override
            public void proposed(Command command) {
                cost.incrementAndGet();
            }
        });
        Catalog node = catalog.newNode(counted);
        for (int round = 0; round < 2; round++) {
            catalog.advance(Duration.ofMinutes(10));
            node.standBy(_ -> true);
            node.sweep(_ -> true);
            health(counted).rankInBackground();
        }
        return cost.get();
    }

    private void settle() {
        sweepAfter(Duration.ofMinutes(6));
        sweepAfter(Duration.ofMinutes(6));
        List<Changed> changed = new ArrayList<>();
        Changed.forEach(catalog.ledger.rows(), changed::add);
        assertThat(changed).isEmpty();
    }

    private void sweepAfter(Duration time) {
        catalog.advance(time);
        catalog.newNode(catalog.ledger).sweep(_ -> true);
    }

    private static int snapshotsOf(Table table) {
        table.refresh();
        return Iterables.size(table.snapshots());
    }

    private void setOnNamespace(Map<String, String> properties) {
        String body =
                JsonUtil.mapper().valueToTree(Map.of("updates", properties)).toString();
        assertThat(catalog.send(Operation.UPDATE_NAMESPACE, "", body).status()).isEqualTo(200);
    }
}
