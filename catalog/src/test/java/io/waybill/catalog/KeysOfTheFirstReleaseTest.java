package io.waybill.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Keys;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The first release recorded a principal's key under a mask of its name. */
class KeysOfTheFirstReleaseTest {
    private static final Principal OLD = Principal.named("etl");
    private static final Duration DAY = Duration.ofHours(24);

    private final TestCatalog catalog = new TestCatalog();
    private final UUID key =
            Keys.mint(catalog.ledger.now() + Duration.ofMinutes(4).toMillis(), new Random(1));

    @Test
    void aKeyFromAFastClockAnswersForADayAndIsNeverTakenForUnseen() {
        // An open cluster records a key as it is sent.
        long mask = Hashing.sha256().hashString(OLD.name(), UTF_8).asLong() >>> 2;
        UUID masked = new UUID(key.getMostSignificantBits(), key.getLeastSignificantBits() ^ mask);
        assertThat(create(Principal.ANONYMOUS, masked).status()).isEqualTo(200);

        pass(DAY.minusMinutes(1));
        assertThat(create(OLD, key).headers()).containsEntry(Headers.REPLAYED, "true");
        assertThat(create(new Principal("etl", "etl#1", 0), key).status()).isEqualTo(409);

        pass(Duration.ofMinutes(2));
        assertThat(TestCatalog.text(create(OLD, key))).contains("422", "has expired");
        assertThat(lookUp()).isEqualTo("expired");
    }

    @Test
    void aKeyThatWasNeverSentIsStillTakenInItsLastMinutes() {
        pass(DAY.plusMinutes(1));

        assertThat(lookUp()).isEqualTo("unseen");
        assertThat(create(OLD, key).headers()).containsEntry(Headers.REPLAYED, "false");
        pass(Duration.ofHours(1));
        assertThat(create(OLD, key).headers()).containsEntry(Headers.REPLAYED, "true");
        assertThat(lookUp()).isEqualTo("committed");
    }

    /** The ledger's time moves with its commands. */
    private void pass(Duration time) {
        catalog.advance(time);
        catalog.ledger.sync().join();
    }

    private Reply create(Principal principal, UUID under) {
        Caller caller = catalog.caller("c", under.toString(), null).as(principal);
        return catalog.owner.handle(
                catalog.request(Operation.CREATE_NAMESPACE, "", "{\"namespace\": [\"n\"]}", caller));
    }

    private String lookUp() {
        Caller caller = catalog.caller("c", null, null).as(OLD);
        Reply reply = catalog.owner.handle(catalog.request(Operation.LOOK_UP_KEY, key.toString(), "", caller));
        return TestCatalog.json(reply).path("outcome").asText();
    }
}
