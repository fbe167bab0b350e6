package io.waybill.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.events.Events;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Steps that a cluster takes only once: its first changes, and the start of authentication. */
class YoungClusterTest {
    @Test
    @ExpectedToFail(
            value = "A principal's key is not looked for among those of anonymous callers",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "An empty ledger begins in format 1, which records no events",
            withExceptions = AssertionError.class)
    void aChangeThatLandsBeforeTheFoundersAgreeOnAFormatHasItsEvent() {
        TestCatalog catalog = TestCatalog.beforeUpgrade(); // which creates the namespace in an empty ledger
        catalog.raiseFormat();
        catalog.create("t", Map.of());

        Reply page = new Events(catalog.ledger, Platform.system())
                .read(Map.of("since-ms", "0"), () -> _ -> true, new CompletableFuture<>());

        assertThat(TestCatalog.json(page).findValuesAsText("operation"))
                .containsExactly("create-namespace", "create-table");
    }
}
