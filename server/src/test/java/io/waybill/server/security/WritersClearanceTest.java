package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Principal;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.memory.MemoryLedger;
import io.waybill.protocol.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WritersClearanceTest {
    private static final String WRITER = "oidc:writer";

    @ParameterizedTest
    @EnumSource(names = {"COMMIT_TABLE", "COMMIT_TRANSACTION", "PUBLISH"})
    void whateverCanTakeRowsOffMainIsHeldToTheTablesProtection(Operation operation) {
        Ledger ledger = new MemoryLedger(System::currentTimeMillis);
        byte[] format = new Packer().number(FormatLevel.NEWEST.number()).pack();
        ledger.propose(new Command(null, List.of(), List.of(new Edit.Put(FormatLevel.key(), format))))
                .join();
        RuleBook rules = new RuleBook(ledger, new MemoryMarks());
        RuleEditor editor = new RuleEditor(ledger, rules);
        editor.set(Principal.named(Rules.ADMIN), new Grant(WRITER, Grant.Level.WRITE, new Scope(List.of("db"), "t")));
        List<Request> passed = new ArrayList<>();
        Policy policy = new Policy(rules, editor, request -> {
            passed.add(request);
            return completedFuture(Reply.error(Problem.UNAVAILABLE, "No majority"));
        });
        byte[] body = """
                {"table-changes": [{"identifier": {"namespace": ["db"], "name": "t"}}]}""".getBytes(UTF_8);
        Caller writer = new Caller(WRITER, "", null, new UUID(0, 0), null);

        var _ = policy.handle(new Request(operation, Namespace.of("db"), "t", Map.of(), body, writer))
                .join();

        assertThat(passed)
                .singleElement()
                .matches(request -> !request.caller().clearance().administers(TableIdentifier.of("db", "t")));
    }
}
