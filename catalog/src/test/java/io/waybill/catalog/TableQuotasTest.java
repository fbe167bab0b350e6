package io.waybill.catalog;

import static io.waybill.catalog.TestCatalog.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.quotas.Quota;
import io.waybill.catalog.quotas.QuotaMarks;
import io.waybill.catalog.quotas.QuotaRows;
import io.waybill.catalog.quotas.TableQuotas;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.KeyTag;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Headers;
import io.waybill.protocol.WarehouseId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;

class TableQuotasTest {
    private static final int CROWD = 24;

    private final TestCatalog catalog = new TestCatalog();
    private final AtomicInteger stale = new AtomicInteger();

    @Test
    void createsThatMeetDoNotContend() {
        cap(Quota.EVERYONE, 100);

        assertThat(createAtOnce()).containsOnly(200);

        assertThat(stale).hasValue(0);
        assertThat(used(Quota.EVERYONE)).isEqualTo(CROWD);
    }

    @Test
    void createsThatMeetStopAtTheLimit() {
        create("earlier", Principal.ANONYMOUS);
        cap(Quota.EVERYONE, 5);

        assertThat(createAtOnce())
                .containsOnly(200, 403)
                .filteredOn(status -> status == 200)
                .hasSize(4);
        assertThat(used(Quota.EVERYONE)).isEqualTo(5);
    }

    @Test
    void aFullQuotaStillLetsATableBeReplacedAndEveryWayOutFreesItsPlace() {
        cap(Quota.EVERYONE, 1);
        create("t", Principal.ANONYMOUS);
        String file = catalog.load("t").metadataFileLocation();
        String over = "{\"name\": \"t\", \"metadata-location\": \"%s\", \"overwrite\": true}".formatted(file);

        assertThat(text(catalog.register("copy", file))).contains("The warehouse has reached its quota of 1 tables");
        assertThat(catalog.send(Operation.CREATE_TABLE, "", definition("staged", true))
                        .status())
                .isEqualTo(403);
        assertThat(catalog.send(Operation.REGISTER_TABLE, "", over).status()).isEqualTo(200);
        assertThat(catalog.send(Operation.DROP_TABLE, "t", "").status()).isEqualTo(204);
        assertThat(create("u", Principal.ANONYMOUS).status()).isEqualTo(200);
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isEqualTo(403);
        assertThat(catalog.send(Operation.UNREGISTER_TABLE, "u", "").status()).isEqualTo(200);
        assertThat(catalog.send(Operation.UNDROP_TABLE, "t", "").status()).isLessThan(300);
        assertThat(used(Quota.EVERYONE)).isEqualTo(1);
    }

    @Test
    void aTableCountsForWhomItWasMadeUnderWhoeverDropsIt() {
        Principal founder = Principal.named("founder");
        Principal guest = new Principal("guest", "guest", 0, List.of("group:g"));
        create("before", founder);
        create("outside", Principal.named("guest"));
        cap("group:g", 2, "founder");

        assertThat(create("inside", guest).status()).isEqualTo(200);
        assertThat(text(create("more", founder))).contains("'group:g' has reached");
        catalog.send(Operation.DROP_TABLE, "outside", "");
        assertThat(used("group:g")).isEqualTo(2);
        cap("group:g", 3);
        assertThat(used("group:g")).as("after a recount").isEqualTo(2);
        catalog.send(Operation.DROP_TABLE, "before", "");
        catalog.send(Operation.DROP_TABLE, "inside", "");
        assertThat(used("group:g")).isZero();
    }

    @Test
    void aRecountLosesNoTableThatComesWhileItReads() {
        cap(Quota.EVERYONE, 10);
        Command recount = capping(Quota.EVERYONE, 20);
        create("meanwhile", Principal.ANONYMOUS);

        assertThat(catalog.ledger.propose(recount).join()).isInstanceOf(Verdict.Applied.class);
        assertThat(used(Quota.EVERYONE)).isEqualTo(1);
    }

    @Test
    void aCreateThatWasBuiltBeforeAQuotaIsHeldToIt() {
        AtomicBoolean first = new AtomicBoolean(true);
        catalog.owner = nodeThatProposesCreatesAfter(() -> {
            if (first.getAndSet(false)) {
                cap(Quota.EVERYONE, 0);
            }
        });

        assertThat(create("late", Principal.ANONYMOUS).status()).isEqualTo(403);
    }

    @Test
    void aChangeOverItsQuotaGetsItsKeysOutcomeOrLeavesTheKeyFree() {
        Request create = catalog.request(Operation.CREATE_TABLE, "", definition("t", false));

        assertThat(catalog.owner.handle(QuotaMarks.over(create)).status()).isEqualTo(429);
        assertThat(catalog.owner.handle(create).status()).isEqualTo(200);
        assertThat(catalog.other.handle(QuotaMarks.over(create)).headers()).containsKey(Headers.REPLAYED);
    }

    /** All are built on the same count, and only then proposed. */
    private List<Integer> createAtOnce() {
        create("first", Principal.ANONYMOUS);
        catalog.send(Operation.DROP_TABLE, "first", "");
        CountDownLatch built = new CountDownLatch(CROWD);
        catalog.owner = nodeThatProposesCreatesAfter(() -> {
            built.countDown();
            Uninterruptibles.awaitUninterruptibly(built);
        });
        return IntStream.range(0, CROWD)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        CROWD, n -> create("t" + n, Principal.ANONYMOUS).status()))
                .toList();
    }

    private Catalog nodeThatProposesCreatesAfter(Runnable step) {
        return catalog.newNode(new ForwardingLedger(catalog.ledger) {
            @Override
            public CompletableFuture<Verdict> propose(Command command) {
                if (command.edits().stream()
                        .noneMatch(edit -> edit instanceof Edit.Put put && put.key()[0] == KeyTag.NAME.value())) {
                    return super.propose(command);
                }
                return CompletableFuture.runAsync(step, Thread::startVirtualThread)
                        .thenCompose(_ -> super.propose(command))
                        .whenComplete((verdict, _) -> stale.addAndGet(verdict instanceof Verdict.Stale ? 1 : 0));
            }
        });
    }

    private Reply create(String name, Principal creator) {
        Request request = catalog.request(Operation.CREATE_TABLE, "", definition(name, false));
        return catalog.owner.handle(request.by(request.caller().as(creator)));
    }

    private static String definition(String name, boolean staged) {
        return "{\"name\": \"%s\", \"stage-create\": %s, \"schema\": %s}"
                .formatted(name, staged, SchemaParser.toJson(TestCatalog.SCHEMA));
    }

    private void cap(String holder, long tables, String... members) {
        assertThat(catalog.ledger.propose(capping(holder, tables, members)).join())
                .isInstanceOf(Verdict.Applied.class);
    }

    private Command capping(String holder, long tables, String... members) {
        return catalog.ledger.read(rows -> {
            Transaction transaction = new Transaction(rows);
            Quota quota = new Quota(WarehouseId.FIRST, holder, null, tables);
            QuotaRows.put(transaction, quota);
            new TableQuotas(rows).recount(transaction, quota, Set.of(members));
            return transaction.command(null);
        });
    }

    private Long used(String holder) {
        return catalog.ledger.read(rows -> new TableQuotas(rows).used(QuotaRows.find(rows, WarehouseId.FIRST, holder)));
    }
}
