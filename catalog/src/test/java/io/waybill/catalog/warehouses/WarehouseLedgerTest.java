package io.waybill.catalog.warehouses;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Derivation;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.RememberingLedger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.Keys;
import io.waybill.protocol.WarehouseId;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WarehouseLedgerTest {
    private static final byte[] NAME = KeyTag.NAME.key().text("t").pack();

    private final Ledger first = new RememberingLedger(new MemoryLedger(System::currentTimeMillis), 64 << 20);

    // Neighbours, and one whose prefix ends as no other does.
    private final Ledger sales = WarehouseLedger.of(first, new WarehouseId(-1));
    private final Ledger ads = WarehouseLedger.of(first, new WarehouseId(-2));
    private final List<Ledger> all = List.of(first, sales, ads);

    @Test
    void eachWarehouseHasItsOwnRowsAndNotesUnderEveryTagThatIsNotTheClusters() {
        for (KeyTag tag : KeyTag.values()) {
            byte[] key = tag.key().text("x").pack();
            for (Ledger ledger : all) {
                byte[] value = {(byte) all.indexOf(ledger)};
                apply(ledger, new Edit.Put(key, value), new Edit.Note(key, value));
            }
            for (Ledger ledger : all) {
                int writer = tag.scope() == KeyTag.Scope.CLUSTER ? all.size() - 1 : all.indexOf(ledger);
                assertThat(ledger.rows().get(key)).as("%s", tag).containsExactly(writer);
                assertThat(ledger.<byte[]>read(rows -> rows.note(key)))
                        .as("%s", tag)
                        .containsExactly(writer);
            }
        }
    }

    @Test
    void rangesEndWithTheirWarehouse() {
        byte[] from = KeyTag.NAME.key().pack();
        byte[] to = KeyTag.NAME.key().packEnd();
        all.forEach(ledger -> apply(ledger, new Edit.Put(NAME, new byte[0])));

        apply(ads, new Edit.DeleteRange(from, to));

        for (Ledger ledger : all) {
            List<byte[]> keys = new ArrayList<>();
            ledger.rows().scan(from, to, (key, _) -> keys.add(key));
            assertThat(keys).containsExactly(ledger.equals(ads) ? new byte[0][] : new byte[][] {NAME});
            assertThat(ledger.propose(new Command(null, List.of(new Condition.Empty(from, to)), List.of()))
                            .join())
                    .isInstanceOf(ledger.equals(ads) ? Verdict.Applied.class : Verdict.Stale.class);
        }
    }

    @Test
    void oneKeyIsDecidedOnceInEachWarehouse() {
        UUID key = Keys.mint(first.now(), new Random(1));
        for (Ledger ledger : all) {
            Command claim = new Command(new Command.Claim(key, all.indexOf(ledger), new byte[1]), List.of(), List.of());
            assertThat(ledger.record(key)).isNull();
            assertThat(ledger.propose(claim).join()).isInstanceOf(Verdict.Applied.class);
            assertThat(ledger.propose(claim).join()).isInstanceOf(Verdict.Duplicate.class);
            assertThat(ledger.record(key).fingerprint()).isEqualTo(all.indexOf(ledger));
        }
    }

    @Test
    void aSaltedKeyExpiresByItsTime() {
        UUID old = Keys.mint(first.now() - Ledger.KEY_LIFETIME.toMillis() - 1, new Random(1));

        assertThat(sales.propose(new Command(new Command.Claim(old, 0, new byte[1]), List.of(), List.of()))
                        .join())
                .isInstanceOf(Verdict.Expired.class);
    }

    @Test
    void aDerivationIsRememberedForItsWarehouseUntilItsRowsChange() {
        AtomicInteger runs = new AtomicInteger();
        Derivation<String, String> names = new Derivation<>("names", (rows, _) -> {
            runs.incrementAndGet();
            List<String> values = new ArrayList<>();
            rows.scan(
                    KeyTag.NAME.key().pack(),
                    KeyTag.NAME.key().packEnd(),
                    (_, value) -> values.add(new String(value, UTF_8)));
            return WarehouseLedger.idOf(rows).value() + ":" + values;
        });
        apply(sales, new Edit.Put(NAME, "a".getBytes(UTF_8)));
        assertThat(all.stream().map(ledger -> ledger.rows().derive(names, "")))
                .containsExactly("0:[]", "-1:[a]", "-2:[]");

        // Every commit changes such a row.
        apply(sales, new Edit.Put(KeyTag.CHANGED.key().number(1).pack(), new byte[0]));
        assertThat(sales.rows().derive(names, "")).isEqualTo("-1:[a]");
        assertThat(runs).hasValue(3);

        apply(sales, new Edit.Put(NAME, "b".getBytes(UTF_8)));
        assertThat(sales.rows().derive(names, "")).isEqualTo("-1:[b]");
        apply(
                first,
                new Edit.DeleteRange(
                        KeyTag.IN_WAREHOUSE.key().fixed(-1).pack(),
                        KeyTag.IN_WAREHOUSE.key().fixed(-1).packEnd()));
        assertThat(sales.rows().derive(names, "")).isEqualTo("-1:[]");
    }

    /** One that was only passed on would reach the first warehouse's rows or keys. */
    @Test
    void theViewHasItsOwnFormOfEveryMethodThatTakesOrGivesKeys() {
        assertThat(Stream.of(Ledger.class.getMethods()))
                .filteredOn(
                        method -> method.toGenericString().matches(".*(byte\\[]|UUID|Command|Rows|Edit|Condition).*"))
                .allMatch(method -> declares(sales.getClass(), method));
        assertThat(Rows.class.getMethods())
                .allMatch(method -> declares(sales.rows().getClass(), method));
    }

    private static boolean declares(Class<?> type, Method method) {
        return Stream.of(type.getDeclaredMethods())
                .anyMatch(own -> own.getName().equals(method.getName()));
    }

    private static void apply(Ledger ledger, Edit... edits) {
        assertThat(ledger.propose(new Command(null, List.of(), List.of(edits))).join())
                .isInstanceOf(Verdict.Applied.class);
    }
}
