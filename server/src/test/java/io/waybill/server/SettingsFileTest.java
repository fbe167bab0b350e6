package io.waybill.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files as people save them. */
class SettingsFileTest {
    @TempDir
    private Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "${CATALOG_PRODUCTION_ADMIN_SECRET}",
                "${CATALOG_PRODUCTION_ADMIN_SECRET:-}",
                "prefix${CATALOG_PRODUCTION_ADMIN_SECRET}",
                "$CATALOG_PRODUCTION_ADMIN_SECRET_",
                "$(cat /run/secrets/catalog-production)",
                "%CATALOG_PRODUCTION_ADMIN_SECRET%",
                "{{ catalog_production_admin_secret }}",
                "$PRODUCTION/data",
                "prod-$PRODUCTION",
                "prod$PRODUCTION",
                "prod7$PRODUCTION_SECRET-1",
                "prod$production",
                "prod_$production",
                "$PRODUCTION$SECRET",
                "$PRODUCTION+pepper",
                "prod$_PRODUCTION==",
                "$$PRODUCTION",
                "prod-%PRODUCTION%",
                "waybill-{{ production }}",
                "s3://$PRODUCTION/lake",
                "n1=$PRODUCTION:8181:8182"
            })
    void aPlaceholderIsNeverAValueInAFileOrAVariable(String value) {
        assertThatThrownBy(() -> load("auth.admin-secret = " + value, UTF_8, Map.of()))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("auth.admin-secret", "placeholder")
                .message()
                .doesNotContainIgnoringCase("production");
        assertThatThrownBy(() -> load("", UTF_8, Map.of("WAYBILL_AUTH_ADMIN__SECRET", value)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("auth.admin-secret", "placeholder");
    }

    @Test
    void aRealSecretThatLooksLikeOneIsToldHowToBeWritten() throws IOException {
        assertThatThrownBy(() -> load("", UTF_8, Map.of("WAYBILL_STORAGE_X", "k9!x$QZ7")))
                .hasMessageContaining("put it in the file with a backslash");
        assertThat(load("storage.x = k9!x\\$QZ7", UTF_8, Map.of()).storage()).containsEntry("x", "k9!x$QZ7");
    }

    @Test
    @ExpectedToFail("A variable has no escape")
    void aVariableHoldsAnySecret() throws IOException {
        assertThat(load("", UTF_8, Map.of("WAYBILL_STORAGE_X", "Ya@$e7")).storage())
                .containsEntry("x", "Ya@$e7");
    }

    @Test
    void aPlaceholderInAVariablesQuotesIsRefused() {
        assertThatThrownBy(() -> load("", UTF_8, Map.of("WAYBILL_AUTH_ADMIN__SECRET", "\"$PRODUCTION\"")))
                .hasMessageContaining("placeholder");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Ya@\\$e7     | Ya@$e7
            Ya@\\u0024e7 | Ya@$e7
            \\${a}\\$(b) | ${a}$(b)
            \\%abc%      | %abc%
            \\{{abc}}    | {{abc}}
            """)
    void aValueThatOnlyLooksLikeOneIsWrittenWithABackslash(String written, String meant) throws IOException {
        assertThat(load("storage.x = " + written, UTF_8, Map.of()).storage()).containsEntry("x", meant);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\$a/${NAME}", "a\\\\${NAME}", "s3\\://$NAME", "$\\\n  {NAME}"})
    void noOtherBackslashHidesOne(String written) {
        assertThatThrownBy(() -> load("storage.x = " + written, UTF_8, Map.of()))
                .hasMessageContaining("placeholder");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pa$$word",
                "x-$Qz7",
                "k9$QZ7x!a",
                "a{{b!c}}d",
                "$2a$10$N9qo8uLO",
                "org.example.Outer$Inner",
                "a%20b%20c",
                "a#b;c",
                "it's"
            })
    void otherValuesAreTakenAsTheyStand(String value) throws IOException {
        assertThat(load("storage.x = " + value, UTF_8, Map.of()).storage()).containsEntry("x", value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            data.dir = “/var/lib/waybill”      | quotes
            data.dir = ‘/var/lib/waybill’      | quotes
            data.dir = /var/lib/waybill ; ours | comment
            data.dir = /var/lib\\waybill       | backslash
            [node]                             | sections
            ; The disk                         | #
            export data.dir=/var/lib/waybill   | export
            """)
    void aSlipIsNamedWithItsLine(String line, String cause) {
        assertThatThrownBy(() -> load("# A node\nnode.id = n1\n" + line, UTF_8, Map.of()))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("Line 3 ", cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "windows-1252"})
    void anotherEncodingIsNamed(String charset) {
        assertThatThrownBy(() -> load("node.id = n1\ndata.dir = /données", Charset.forName(charset), Map.of()))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void marksLineEndsOddSpacesAndContinuedLinesAreRead() throws IOException {
        String text = "\uFEFF# C:\\dir\r\nstorage.a\u00a0=\u00a0b \r\n\u00a0\r\nstorage.c = d,\\\r\n  [::1]\r\n";

        assertThat(load(text, UTF_8, Map.of()).storage()).isEqualTo(Map.of("a", "b", "c", "d,[::1]"));
    }

    private NodeConfig load(String text, Charset charset, Map<String, String> environment) throws IOException {
        return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text, charset), environment);
    }
}
