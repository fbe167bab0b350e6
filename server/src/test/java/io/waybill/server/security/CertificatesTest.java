package io.waybill.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.vertx.core.net.KeyCertOptions;
import io.waybill.ledger.raft.MutualTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificatesTest {
    private static final String HOST = "n1.example.com";
    private static final String NEW_KEY = "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256";
    private static final String BOTH_USES = "serverAuth,clientAuth";

    private final List<KeyCertOptions> presented = new ArrayList<>();

    @TempDir
    Path dir;

    private Certificates.PemFiles files;
    private Certificates certificates;
    private MutualTls first;

    @BeforeEach
    void load() throws Exception {
        files = new Certificates.PemFiles(dir.resolve("node.pem"), dir.resolve("node.key"), dir.resolve("ca.pem"));
        makeAuthority("ca", "");
        renew();
        certificates = new Certificates(files, HOST);
        first = certificates.forNodes();
    }

    @ParameterizedTest
    @CsvSource({
        "RSA PRIVATE KEY, genrsa -traditional",
        "EC PRIVATE KEY, ecparam -genkey -noout -name prime256v1",
        "EC PRIVATE KEY, ecparam -genkey -name secp384r1",
        "PRIVATE KEY, genpkey -algorithm RSA",
        "PRIVATE KEY, " + NEW_KEY
    })
    void aRenewalInEachKeyFormatComesIntoUse(String label, String makeKey) throws Exception {
        openssl(makeKey + " -out node.key");
        issue("ca", HOST, BOTH_USES, 10);

        assertThat(files.key()).content().contains("-----BEGIN " + label);
        assertReloads();
    }

    @ParameterizedTest
    @CsvSource({"genpkey -algorithm ed25519", "ecparam -genkey -name secp521r1"})
    void aKeyThatTheEngineCannotUseIsRefusedWithTheKindsThatWork(String makeKey) throws Exception {
        openssl(makeKey + " -out node.key");
        issue("ca", HOST, BOTH_USES, 10);

        assertRefused("RSA, P-256 or P-384");
    }

    @Test
    void aNewKeyWaitsForItsCertificate() throws Exception {
        openssl(NEW_KEY + " -out node.key");
        assertRefused("must match " + files.key());

        issue("ca", HOST, BOTH_USES, 10);
        assertReloads();
    }

    @Test
    void aMissingEmptyHalfWrittenOrHugeFileKeepsTheEarlierSet() throws Exception {
        renew();
        for (Path file : List.of(files.certificate(), files.key(), files.authority())) {
            String whole = Files.readString(file);
            Files.delete(file);
            assertRefused(file.toString());
            for (String bad : List.of("", whole.substring(0, whole.length() / 2), whole + "\n".repeat(1 << 20))) {
                Files.writeString(file, bad);
                assertRefused(file.toString());
            }
            Files.writeString(file, whole);
        }
        assertReloads();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            other | n1.example.com | serverAuth,clientAuth | 10 | certification path
            ca    | n2.example.com | serverAuth,clientAuth | 10 | No subject alternative DNS name
            ca    | n1.example.com | serverAuth            | 10 | client authentication
            ca    | n1.example.com | serverAuth,clientAuth | -1 | NotAfter
            """)
    void aCertificateThatPeersWouldRefuseKeepsTheEarlierSet(
            String authority, String host, String uses, int days, String reason) throws Exception {
        makeAuthority("other", "");
        issue(authority, host, uses, days);

        assertRefused(reason);
    }

    @Test
    void aWildcardFromAnIntermediateWorksOnceTheChainIsWhole() throws Exception {
        makeAuthority("middle", " -CA ca.pem -CAkey ca.key");
        issue("middle", "*.example.com", BOTH_USES, 10);
        assertRefused("certification path");

        append(dir.resolve("middle.pem"), files.certificate());
        assertReloads();
    }

    @Test
    void anAuthorityThatIsAddedComesIntoUseWithTheSameCertificate() throws Exception {
        makeAuthority("next", "");
        append(dir.resolve("next.pem"), files.authority());

        assertReloads();
    }

    @Test
    void theUsedLifeIsThatOfTheCertificateInUse() throws Exception {
        Instant later = Instant.now().plus(Duration.ofDays(9));
        assertThat(certificates.lifeUsed(later)).isCloseTo(0.9, within(0.01));

        issue("ca", HOST, BOTH_USES, 90);
        assertReloads();
        assertThat(certificates.lifeUsed(later)).isCloseTo(0.1, within(0.01));
    }

    private void assertReloads() {
        certificates.reload(presented::add);
        certificates.reload(presented::add);

        assertThat(certificates.refusal()).isNull();
        assertThat(certificates.forNodes()).isNotSameAs(first);
        assertThat(presented).containsExactly(certificates.forClients());
    }

    private void assertRefused(String reason) {
        certificates.reload(presented::add);

        assertThat(certificates.refusal()).contains(reason);
        assertThat(certificates.forNodes()).isSameAs(first);
        assertThat(presented).isEmpty();
        assertThatThrownBy(() -> new Certificates(files, HOST)).hasMessage(certificates.refusal());
    }

    private void renew() throws Exception {
        openssl(NEW_KEY + " -out node.key");
        issue("ca", HOST, BOTH_USES, 10);
    }

    private void makeAuthority(String name, String signer) throws Exception {
        openssl(NEW_KEY + " -out " + name + ".key");
        openssl("req -x509 -subj /CN=%1$s -key %1$s.key -out %1$s.pem%2$s".formatted(name, signer));
    }

    private void issue(String authority, String host, String uses, int days) throws Exception {
        Files.write(dir.resolve("extensions"), List.of("subjectAltName=DNS:" + host, "extendedKeyUsage=" + uses));
        openssl("req -new -subj /CN=node -key node.key -out request");
        openssl("x509 -req -in request -extfile extensions -CA %1$s.pem -CAkey %1$s.key -days %2$d -out node.pem"
                .formatted(authority, days));
    }

    private static void append(Path from, Path to) throws IOException {
        Files.writeString(to, Files.readString(to) + Files.readString(from));
    }

    private void openssl(String arguments) throws Exception {
        Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
