package io.waybill.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.Problem;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;

class ReadWithoutMajorityTest {
    private final Ledger rows = new MemoryLedger(System::currentTimeMillis);
    private volatile boolean cutOff;

    @Test
    void aReadThatHasFailedDoesNotWaitForAMajorityAgain() {
        Ledger ledger = Reflection.newProxy(
                Ledger.class,
                (_, method, arguments) -> cutOff && method.getName().equals("sync")
                        ? new CompletableFuture<Void>()
                        : method.invoke(rows, arguments));
        RuleBook rules = new RuleBook(ledger, new MemoryMarks());
        Policy policy = new Policy(rules, new RuleEditor(ledger, rules), _ -> {
            cutOff = true;
            return CompletableFuture.supplyAsync(
                    () -> Reply.error(Problem.UNAVAILABLE, "No majority"),
                    CompletableFuture.delayedExecutor(RuleBook.MAX_AGE.toMillis(), TimeUnit.MILLISECONDS));
        });
        Caller admin = new Caller(Rules.ADMIN, "", null, new UUID(0, 0), null);

        assertThat(policy.handle(
                        new Request(Operation.LOAD_TABLE, Namespace.of("db"), "t", Map.of(), new byte[0], admin)))
                .succeedsWithin(Duration.ofSeconds(30))
                .returns(503, Reply::status);
    }
}
