package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.waybill.ledger.Command;
import io.waybill.ledger.Edit;
import io.waybill.ledger.KeyTag;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files land only under a key that all sendings of their request share. Without one, no answer invites a clean-up. */
class KeylessAppendsTest extends OnOneTable {
    private final ObjectNode append = appendOf(Lake.file(table));

    @Test
    void anAppendLandsOnlyOnceItHasAKey() {
        assertAsksForAKey(call(Operation.APPEND, append, null, null));

        assertThat(call(Operation.APPEND, append).status()).isEqualTo(200);
    }

    @Test
    void soDoesATransactionOfAppends() {
        String body = """
                {"table-changes": [{"identifier": {"namespace": ["db"], "name": "scans"}, "append": %s}]}""".formatted(append);

        assertAsksForAKey(call(Operation.APPEND_TRANSACTION, body, null, null));

        assertThat(call(Operation.APPEND_TRANSACTION, body).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "scans"})
    void noOtherFaultGetsItsSenderToDeleteFiles(String name) {
        String malformed = append.put("branch", 7).toString();

        assertAsksForAKey(catalog.owner.handle(
                catalog.request(Operation.APPEND, name, malformed, catalog.caller("job", null, null))));
    }

    @Test
    void aSnapshotThatIsDatedTooFarAheadStandsInForNoKey() {
        ObjectNode early = Prepared.append(table, Lake.file(table)).request();
        snapshotIn(early)
                .put("timestamp-ms", catalog.ledger.now() + Duration.ofDays(8).toMillis());

        assertAsksForAKey(call(Operation.COMMIT_TABLE, early, null, null));
    }

    @Test
    void theUpgradeDeletesOnlyTheFencesOfKeylessAppends() {
        TestCatalog old = TestCatalog.beforeUpgrade();
        byte[] ofAppends = KeyTag.KEY_FENCE.key().number(4095).tag('r').pack();
        byte[] ofKeys = KeyTag.KEY_FENCE.key().number(4095).pack();
        List<Edit> fences = Stream.of(ofAppends, ofKeys)
                .<Edit>map(key -> new Edit.Put(key, new byte[16]))
                .toList();
        old.ledger.propose(new Command(null, List.of(), fences)).join();

        old.raiseFormat();

        assertThat(old.ledger.rows().get(ofAppends)).isNull();
        assertThat(old.ledger.rows().get(ofKeys)).isNotNull();
    }

    private void assertAsksForAKey(Reply reply) {
        assertThat(reply.status()).as(TestCatalog.text(reply)).isEqualTo(422);
        assertThat(TestCatalog.text(reply)).contains("Idempotency-Key");
        assertThat(catalog.load(NAME.name()).snapshots()).isEmpty();
    }
}
