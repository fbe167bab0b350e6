package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.tables.TableReads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any node shows an idle table from its rows, as its owner would. */
class IdleLoadsTest {
    private final TestCatalog catalog = new TestCatalog();
    private final Catalog other = catalog.newNode(catalog.ledger);

    @ParameterizedTest
    @CsvSource({"format-version,1", "format-version,3", "waybill.managed,true", "waybill.history.window,2"})
    void anyNodeShowsWhatTheOwnerDid(String property, String value) {
        Table table = catalog.create("t", Map.of(property, value));
        long first = catalog.append("t");
        table.refresh();
        table.updateSchema().addColumn("more", Types.StringType.get()).commit();
        table.manageSnapshots().createTag("first", first).commit();
        IntStream.range(0, 20).forEach(_ -> catalog.append("t"));
        catalog.advance(Duration.ofHours(1));
        List<Request> loads = List.of(
                load(),
                load().with(Map.of("snapshots", "refs", TableReads.DEFINITION, "true")),
                catalog.request(Operation.LOAD_CHANGES, "t", ""),
                catalog.request(Operation.LOAD_CHANGES, "t", "").with(Map.of("max-snapshots", "3")));
        List<Reply> fromOwner = loads.stream().map(catalog.owner::handle).toList();
        catalog.advance(Duration.ofMinutes(1));
        int writes = catalog.writes.get();

        for (int i = 0; i < loads.size(); i++) {
            Reply reply = ifIdle(catalog.newNode(catalog.ledger), loads.get(i));
            assertThat(reply.status()).isEqualTo(200);
            assertThat(reply.headers()).isEqualTo(fromOwner.get(i).headers());
            assertThat(TestCatalog.text(reply)).isEqualTo(TestCatalog.text(fromOwner.get(i)));
        }
        assertThat(catalog.writes).hasValue(writes);
    }

    @Test
    void aTableThatHasJustChangedOrLacksItsFileIsLeftToItsOwner() {
        catalog.create("t", Map.of());
        assertLeftToOwner();

        IntStream.range(0, 5).forEach(_ -> catalog.append("t"));
        catalog.advance(Duration.ofMinutes(1));
        assertLeftToOwner();

        catalog.owner.handle(load());
        catalog.advance(Duration.ofMinutes(1));
        assertThat(other.withoutOwner(load())).isNotNull();
        assertThat(ifIdle(other, load()).status()).isEqualTo(200);
    }

    @Test
    void aLongHistoryIsLeftToItsOwner() {
        catalog.create("t", Map.of());
        IntStream.range(0, 33).forEach(_ -> catalog.append("t"));
        catalog.owner.handle(load());
        catalog.advance(Duration.ofMinutes(1));

        assertLeftToOwner();
    }

    @Test
    void theOwnerSeesEveryLoadOfATableWithUpkeep() {
        catalog.create("t", Map.of("waybill.upkeep", "true"));
        catalog.advance(Duration.ofMinutes(1));

        assertThat(ifIdle(other, load())).isSameAs(TableReads.FOR_OWNER);
    }

    @Test
    void aTableIsKeptOnlyOnceItIsLoadedOftenAndThenStillFollowsCommits() {
        catalog.create("t", Map.of());
        catalog.advance(Duration.ofMinutes(1));

        assertThat(TableReads.readsDisk(other.withoutOwner(load()))).isTrue();
        List<Reply> replies =
                IntStream.range(0, 6).mapToObj(_ -> ifIdle(other, load())).toList();
        assertThat(replies.get(1).content()).isNotSameAs(replies.get(0).content());
        assertThat(replies.get(5).content()).isSameAs(replies.get(4).content());

        assertThat(TableReads.readsDisk(other.withoutOwner(load()))).isFalse();

        long snapshot = catalog.append("t");
        assertThat(ifIdle(other, load())).isSameAs(TableReads.FOR_OWNER);
        catalog.advance(Duration.ofMinutes(1));
        assertThat(TestCatalog.metadata(ifIdle(other, load())).currentSnapshot().snapshotId())
                .isEqualTo(snapshot);
    }

    @Test
    void theLoadAfterAnAppendToAnIdleTableWaitsForNoFile() {
        catalog.create("t", Map.of());
        catalog.advance(Duration.ofMinutes(1));
        catalog.owner = catalog.newNode(catalog.ledger);
        long snapshot = catalog.append("t");
        int writes = catalog.writes.get();

        assertThat(TestCatalog.metadata(other.handle(load())).currentSnapshot().snapshotId())
                .isEqualTo(snapshot);
        assertThat(catalog.writes).hasValue(writes);
    }

    private void assertLeftToOwner() {
        assertThat(other.withoutOwner(load())).isNull();
        assertThat(ifIdle(other, load())).isSameAs(TableReads.FOR_OWNER);
    }

    private Request load() {
        return catalog.request(Operation.LOAD_TABLE, "t", "");
    }

    private static Reply ifIdle(Catalog node, Request load) {
        return node.handle(load.with(Map.of(TableReads.IF_IDLE, "true")));
    }
}
