package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;

/** One sending of an append without a key is refused, which lets its sender delete the file, beside another sending. */
class KeylessSendingsTest extends OnOneTable {
    private final DataFile file = Lake.file(table);

    @Test
    void oneWhoseOwnerWasPausedDoesNotLand() {
        AtomicInteger resent = new AtomicInteger();
        Catalog paused = catalog.newNode(Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
            if (method.getName().equals("propose") && ((Command) arguments[0]).claim() != null && resent.get() == 0) {
                resent.set(sendWhileTheNameIsFree(file));
            }
            return method.invoke(catalog.ledger, arguments);
        }));

        Reply first = paused.handle(sendingOf(file));

        assertThat(resent).hasValue(404);
        assertCannotTell(first);
        assertThat(catalog.load(NAME.name()).snapshots()).isEmpty();
    }

    @Test
    void norDoesOneThatWasOnItsWayToTheOwner() {
        Request first = sendingOf(file);
        catalog.advance(Duration.ofSeconds(1));
        assertThat(sendWhileTheNameIsFree(file)).isEqualTo(404);

        assertCannotTell(catalog.other.handle(first));
    }

    @Test
    void oneThatIsSentAfterTheRefusalLands() {
        assertThat(sendWhileTheNameIsFree(file)).isEqualTo(404);

        assertThat(catalog.owner.handle(sendingOf(file)).status()).isEqualTo(200);
        Lake.assertHolds(table, file);
    }

    @Test
    void soDoesAnAppendOfAnotherFile() {
        Request first = sendingOf(file);
        catalog.advance(Duration.ofSeconds(1));
        assertThat(sendWhileTheNameIsFree(Lake.file(table))).isEqualTo(404);

        assertThat(catalog.other.handle(first).status()).isEqualTo(200);
    }

    private Request sendingOf(DataFile added) {
        return catalog.request(
                Operation.APPEND, NAME.name(), appendOf(added).toString(), catalog.caller("job", null, null));
    }

    private int sendWhileTheNameIsFree(DataFile added) {
        rename(NAME.name(), "aside");
        int status = catalog.owner.handle(sendingOf(added)).status();
        rename("aside", NAME.name());
        return status;
    }

    private void rename(String from, String to) {
        String body = """
                {"source": {"namespace": ["db"], "name": "%s"}, "destination": {"namespace": ["db"], "name": "%s"}}""".formatted(from, to);
        assertThat(catalog.send(Operation.RENAME_TABLE, "", body).status()).isEqualTo(204);
    }
}
