package io.waybill.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.protocol.Keys;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"0190a0b1-c2d3-7e4f-8a5b-6c7d8e9f0a1b", "0190A0B1-C2D3-7E4F-BA5B-6C7D8E9F0A1B"})
    void aKeyMayBeInEitherCase(String text) {
        assertThat(Keys.parse(text)).isEqualTo(UUID.fromString(text));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0190a0b1-c2d3-4e4f-8a5b-6c7d8e9f0a1b",
                "0190a0b1-c2d3-7e4f-ca5b-6c7d8e9f0a1b",
                "190a0b1-c2d3-7e4f-8a5b-6c7d8e9f0a1b",
                "+190a0b1-c2d3-7e4f-8a5b-6c7d8e9f0a1b",
                "\uFF10190a0b1-c2d3-7e4f-8a5b-6c7d8e9f0a1b",
                "0190a0b1-c2d3-7e4f-8a5b-6c7d8e9f0a1b "
            })
    void nothingElseIsAKey(String text) {
        assertThat(Keys.parse(text)).isNull();
    }
}
