package io.waybill.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.catalog.Principal;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.server.http.Rejection;
import io.waybill.server.security.Grant.Level;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoomForGrantsTest {
    private static final Principal ADMIN = Principal.named(Rules.ADMIN);
    private static final Principal OWNER = Principal.named("oidc:owner");
    private static final Scope TABLE = new Scope(List.of("db"), "t");

    private final Ledger ledger = new MemoryLedger(System::currentTimeMillis);
    private final RuleBook rules = new RuleBook(ledger, new MemoryMarks());
    private final RuleEditor editor = new RuleEditor(ledger, rules, 20_000);

    @Test
    void theAdminOfOneTableCannotFillEveryNodesHeap() {
        editor.set(ADMIN, new Grant(OWNER.name(), Level.ADMIN, TABLE));

        assertThatThrownBy(() -> IntStream.range(0, 100)
                        .forEach(i -> editor.set(OWNER, new Grant("oidc:" + i, Level.READ, TABLE))))
                .isInstanceOfSatisfying(
                        Rejection.class,
                        full -> assertThat(full.reply().status()).isEqualTo(413));

        editor.set(ADMIN, new Grant("oidc:new", Level.READ, TABLE));
        editor.set(OWNER, new Grant("oidc:0", Level.WRITE, TABLE));
        editor.set(OWNER, new Grant("oidc:1", Level.NONE, TABLE));
        Rules now = rules.current().join();
        assertThat(now.allows(Principal.named("oidc:new"), Level.READ, TABLE)).isTrue();
        assertThat(now.allows(Principal.named("oidc:0"), Level.WRITE, TABLE)).isTrue();
        assertThat(now.allows(Principal.named("oidc:1"), Level.READ, TABLE)).isFalse();
    }
}
