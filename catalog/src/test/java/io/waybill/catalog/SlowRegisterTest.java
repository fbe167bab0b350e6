package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.catalog.upkeep.Chore;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;

/** A register can take longer than the pause between two sweeps, each of which deletes beside its files. */
class SlowRegisterTest {
    private final TestCatalog catalog = new TestCatalog();

    @Test
    void aCopyOfATableThatKeepsExpiringLandsAtTheSecondTry() {
        catalog.create("t", Map.of("waybill.expire.enabled", "true", "history.expire.max-snapshot-age-ms", "1"));
        DataFile slow = catalog.newFile(0);
        catalog.send(Operation.APPEND, "t", TestCatalog.appendOf(slow).toString());
        for (int minutes = 0; minutes < 10; minutes++) {
            catalog.append("t");
            catalog.advance(Duration.ofMinutes(1));
            catalog.owner.sweep(_ -> true);
        }
        catalog.advance(Duration.ofMinutes(51));
        String body = "{\"name\": \"copy\", \"metadata-location\": \"%s\"}"
                .formatted(catalog.load("t").metadataFileLocation());
        catalog.beforeRead = location -> {
            if (location.equals(slow.location())) {
                catalog.advance(Duration.ofMinutes(2));
                catalog.other.sweep(Chore.GARBAGE, _ -> true);
                catalog.advance(Duration.ofSeconds(1));
            }
        };

        assertThat(Stream.generate(() ->
                                catalog.send(Operation.REGISTER_TABLE, "", body).status())
                        .limit(2))
                .containsExactly(503, 200);
    }
}
