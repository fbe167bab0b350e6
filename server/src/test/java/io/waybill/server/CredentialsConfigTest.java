package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsConfigTest {
    @ParameterizedTest
    @CsvSource({
        "credentials.mode, on, must be off",
        "credentials.lifetime, 14m, from 15m to 12h",
        "credentials.role, '', needs the setting 'credentials.role'",
        "credentials.role, engines, whole ARN",
        "credentials.namespace.pay.kms-key, arn:aws:kms:*, no wildcard",
        "credentials.namespace.pay.rol, arn:aws:iam::1:role/pay, is neither",
        "credentials.namespace.role, arn:aws:iam::1:role/pay, is neither",
        "warehouse, /data, warehouses in S3"
    })
    void aBadSettingIsNamed(String key, String value, String message) {
        assertThatThrownBy(() -> new CredentialsConfig(with(key, value), true))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(message);
    }

    @Test
    void anOpenNodeDelegatesNothing() {
        assertThatThrownBy(() -> new CredentialsConfig(with("credentials.mode", "sts"), false))
                .hasMessageContaining("auth.admin-secret");
    }

    private static NodeConfig with(String key, String value) {
        Map<String, String> values = new HashMap<>(Map.of(
                "warehouse",
                "s3://bucket",
                "credentials.mode",
                "sts",
                "credentials.role",
                "arn:aws:iam::1:role/engines"));
        values.put(key, value);
        return new NodeConfig(values);
    }
}
