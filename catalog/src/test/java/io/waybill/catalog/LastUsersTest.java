package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.names.LastUsers;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Rows;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

class LastUsersTest {
    /** The admin needs no grant, and its engine's purge needs signatures like any other's. */
    @Test
    void whoDroppedATableIsNotedThoughNobodyEverHadAGrant() {
        TestCatalog catalog = new TestCatalog();
        TableIdentifier name = TableIdentifier.of(TestCatalog.NAMESPACE, "t");
        LastUsers users =
                new LastUsers(name, catalog.create("t", Map.of()).uuid().toString());
        long tableId = Names.tableId(catalog.ledger.rows().get(Names.key(name)));
        Principal admin = Principal.named("admin");

        catalog.owner.handle(catalog.request(
                Operation.DROP_TABLE,
                "t",
                "",
                catalog.caller("spark", null, null).as(admin)));

        Rows rows = catalog.ledger.rows();
        assertThat(users.hasDropper(rows, tableId, admin)).isTrue();
        assertThat(users.hasDropper(rows, tableId, Principal.named("other"))).isFalse();
    }
}
