package io.waybill.server.warehouses;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SecretsTest {
    private static final Map<String, String> SETTINGS = Map.of("storage.s3.secret-access-key", "hunter2");

    private final Secrets old = new Secrets(List.of("old"));
    private final Secrets both = new Secrets(List.of("new", "old"));
    private final Secrets onlyNew = new Secrets(List.of("new"));

    @Test
    void aKeyIsReplacedByWayOfNodesThatHaveBoth() {
        Map<String, String> stored = old.stored(SETTINGS);
        Map<String, String> again = both.stored(both.inTheClear(stored));

        assertThat(stored.toString()).doesNotContain("hunter2");
        assertThat(onlyNew.inTheClear(again)).isEqualTo(SETTINGS);
        assertThatThrownBy(() -> onlyNew.inTheClear(stored)).hasMessageContaining("not among this node's");
    }

    @Test
    void nothingIsEncryptedThatSomeMemberCouldNotRead() {
        Ledger ledger = new MemoryLedger(System::currentTimeMillis);
        both.declare(ledger, "n1").join();
        old.declare(ledger, "n2").join();

        old.requireSharedBy(Set.of("n1", "n2"), ledger.rows());
        assertThatThrownBy(() -> both.requireSharedBy(Set.of("n1", "n2", "n3"), ledger.rows()))
                .hasMessageContaining("[n2, n3]");
        assertThatThrownBy(() -> new Secrets(List.of()).requireSharedBy(Set.of(), ledger.rows()))
                .hasMessageContaining("secrets.keys");
    }
}
