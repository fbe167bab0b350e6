package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.tables.state.CheckedProperties;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;

/** Steps that a cluster takes only once: its first changes, and the start of authentication. */
class YoungClusterTest {
    @Test
    void aDropFromBeforeAuthenticationDoesNotTakeEffectAgain() {
        TestCatalog catalog = new TestCatalog();
        catalog.create("t", Map.of());
        Request drop = catalog.request(Operation.DROP_TABLE, "t", "");
        checkState(catalog.owner.handle(drop).status() == 204);
        catalog.create("t", Map.of());

        catalog.owner.handle(drop.by(drop.caller().as(Principal.named("admin"))));

        assertThat(catalog.get(catalog.owner, Operation.LOAD_TABLE, "t", Map.of())
                        .status())
                .isEqualTo(200);
    }

    @Test
    void anAnonymousChangeThatIsUnderWayDoesNotLandOnceAuthenticationHasBegun() {
        TestCatalog catalog = new TestCatalog();
        Table table = catalog.create("t", PartitionSpec.unpartitioned(), Map.of());
        String append = TestCatalog.appendOf(table.spec(), Lake.file(table)).toString();
        Edit secured = new Edit.Put(CheckedProperties.securedKey(), new byte[0]);
        catalog.beforeWrite = _ -> catalog.ledger
                .propose(new Command(null, List.of(), List.of(secured)))
                .join();

        assertThat(catalog.send(Operation.APPEND, "t", append).status()).isEqualTo(419);
        assertThat(catalog.load("t").snapshots()).isEmpty();
    }
}
