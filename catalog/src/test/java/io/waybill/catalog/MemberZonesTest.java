package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemberZonesTest {
    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);

    @Test
    void aNodeCanMoveToAnotherZoneOrToNone() {
        zonesAfterDeclaring("a", Set.of("new"));

        assertThat(zonesAfterDeclaring("b", Set.of("new"))).isEqualTo(Map.of("new", "b"));
        assertThat(zonesAfterDeclaring("", Set.of("new"))).isEmpty();
    }

    private Map<String, String> zonesAfterDeclaring(String zone, Set<String> members) {
        MemberZones.declare(ledger, "new", zone);
        return MemberZones.read(ledger.rows(), members).zones();
    }
}
