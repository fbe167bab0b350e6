package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64URL;
import io.waybill.ledger.UnavailableException;
import io.waybill.server.http.Rejection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The provider's key set is a file, which is missing while the provider is down. */
class OidcTest {
    private final AtomicLong nanos = new AtomicLong();
    private Path published;
    private Tokens tokens;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        published = dir.resolve("keys.json");
        Oidc oidc = new Oidc(
                "provider", "waybill", "sub", "realm.groups", published.toUri().toURL(), nanos::get);
        tokens = new Tokens("x".repeat(32), Duration.ofHours(1), () -> 0, oidc);
    }

    @ParameterizedTest
    @CsvSource({"Ed25519, EdDSA, JWT", "Ed25519, Ed25519, at+jwt", "Ed448, EdDSA, application/AT+JWT"})
    void acceptsEdwardsCurvesAndAccessTokenTypes(String curve, String algorithm, String type) throws Exception {
        assertThat(principalOf(sign(publish(curve), algorithm, type))).isEqualTo("oidc:ana");
    }

    @Test
    void aNewKeyCountsAtOnceAndAWithdrawnOneEndsTokensThatWereSeen() throws Exception {
        String old = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(old);

        assertThat(principalOf(sign(publish("Ed25519"), "EdDSA", "JWT"))).isEqualTo("oidc:ana");
        String current = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(current);
        publish("Ed25519");
        pass(ProviderKeys.MAX_AGE);

        assertRefused(current, Rejection.class);
        assertRefused(old, Rejection.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'kty': 'EC', 'use': 'enc', 'crv': 'BP-256', 'x': 'AQ', 'y': 'AQ'}",
                "{'kty': 'RSA', 'use': 'sig', 'key_ops': ['verify', 'encrypt'], 'n': 'AQ', 'e': 'AQAB'}",
                "{}",
                "null",
                "7"
            })
    void aKeyThatCannotBeParsedHidesNoChangeOfTheOthers(String odd) throws Exception {
        String withdrawn = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(withdrawn);
        String current = sign(publish("Ed25519"), "EdDSA", "JWT");
        Files.writeString(published, Files.readString(published).replace("[", "[" + odd.replace('\'', '"') + ","));
        pass(ProviderKeys.MAX_AGE);

        assertRefused(withdrawn, Rejection.class);
        assertThat(principalOf(current)).isEqualTo("oidc:ana");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>Back in a moment</html>", "{\"error\": \"busy\"}", "null"})
    void anAnswerThatIsNoKeySetIsAnOutage(String answer) throws Exception {
        String token = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(token);
        Files.writeString(published, answer);
        pass(ProviderKeys.MAX_AGE);

        assertThat(principalOf(token)).isEqualTo("oidc:ana");
    }

    @Test
    void whileTheProviderIsDownKnownKeysCountForAWhileAndNoTokenIsCalledFalse() throws Exception {
        String known = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(known);
        String unknown = sign(publish("Ed25519"), "EdDSA", "JWT");
        Files.delete(published);
        pass(ProviderKeys.MAX_AGE);

        assertThat(principalOf(known)).isEqualTo("oidc:ana");
        assertRefused(unknown, UnavailableException.class);
        pass(ProviderKeys.MAX_OUTAGE);
        assertRefused(known, UnavailableException.class);
    }

    @Test
    void anOutageThatIsLongOverKeepsNoWithdrawnKey() throws Exception {
        String token = sign(publish("Ed25519"), "EdDSA", "JWT");
        principalOf(token);
        Files.delete(published);
        pass(ProviderKeys.MAX_AGE);
        principalOf(token);

        publish("Ed25519");
        pass(ProviderKeys.MAX_AGE);

        assertRefused(token, Rejection.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "[]", "{}", "{\"alg\": \"none\"}", "{\"alg\": \"HS256\"}"})
    void aMalformedTokenIsRefused(String header) {
        assertRefused(Base64URL.encode(header) + "." + Base64URL.encode("null") + ".AA", Rejection.class);
    }

    @Test
    void aNestedClaimGivesItsStringsAsGroups() throws Exception {
        assertThat(tokens.read(sign(publish("Ed25519"), "EdDSA", "JWT")).join().groups())
                .containsExactly("oidc-group:a");
    }

    @Test
    void aTokenOfAnotherKindIsRefused() throws Exception {
        assertRefused(sign(publish("Ed25519"), "EdDSA", "logout+jwt"), Rejection.class);
    }

    private void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
    }

    private String principalOf(String token) {
        return tokens.read(token).join().principal();
    }

    private void assertRefused(String token, Class<? extends Exception> how) {
        assertThatThrownBy(() -> principalOf(token)).hasCauseInstanceOf(how);
    }

    private KeyPair publish(String curve) throws GeneralSecurityException, IOException {
        KeyPair key = KeyPairGenerator.getInstance(curve).generateKeyPair();
        byte[] encoded = key.getPublic().getEncoded();
        Base64URL bare = Base64URL.encode(Arrays.copyOfRange(encoded, 12, encoded.length));
        Files.writeString(
                published, "{\"keys\": [{\"kty\": \"OKP\", \"crv\": \"%s\", \"x\": \"%s\"}]}".formatted(curve, bare));
        return key;
    }

    private static String sign(KeyPair key, String algorithm, String type) throws GeneralSecurityException {
        String text = Base64URL.encode("{\"alg\": \"%s\", \"typ\": \"%s\"}".formatted(algorithm, type)) + "."
                + Base64URL.encode(
                        "{\"iss\": \"provider\", \"aud\": \"waybill\", \"sub\": \"ana\", \"exp\": 100, \"realm\": {\"groups\": [\"a\", null, 7, \"a\"]}}");
        Signature signature = Signature.getInstance("EdDSA");
        signature.initSign(key.getPrivate());
        signature.update(text.getBytes(UTF_8));
        return text + "." + Base64URL.encode(signature.sign());
    }
}
