package io.waybill.client.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OptionsTest {
    @Test
    void amountsMayBeFractionsAndALevelMayHoldADot() {
        assertThat(Options.parse("--namespace", "depot.v1\\.2", "--minutes", "0.5", "--gigabytes", "2"))
                .isEqualTo(new Options(
                        "waybill",
                        Namespace.of("depot", "v1.2"),
                        Duration.ofSeconds(30),
                        2_000_000_000,
                        Duration.ZERO,
                        null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--hours 1",
                "--minutes",
                "--minutes -1",
                "--gigabytes NaN",
                "--namespace a..b",
                "--namespace ",
                "--sort t"
            })
    void aMistakeIsAnsweredWithTheOptions(String line) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Options.parse(line.split(" ", -1)))
                .withMessageContaining("Options:");
    }
}
