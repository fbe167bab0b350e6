package io.waybill.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.ledger.raft.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
    @TempDir
    Path dir;

    @Test
    void readsAFileAsWindowsSavesIt() throws IOException {
        NodeConfig config = load(
                "\uFEFFnode.id = n2 \r\nmembers=n1=a:1:2, n2=b:3:4,\r\nwarehouse=\u00A0s3://é\t\r\ncache.size=2 gb\r\n",
                Map.of());

        assertThat(config.self()).isEqualTo(new Member("n2", "b", 3, 4));
        assertThat(config.catalog().warehouses()).containsExactly("s3://é");
        assertThat(config.catalog().cacheBytes()).isEqualTo(2L << 30);
        assertThat(config.catalog().checkDataFiles()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"/hunter2\"", "'/hunter2' ", "~/hunter2", "/hunter2  # the fast disk"})
    void aValueThatWouldBeMisreadIsRefusedAndNotShown(String value) {
        assertThatThrownBy(() -> load("data.dir = " + value, Map.of()))
                .hasMessageContaining("'data.dir'")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void variablesOverrideTheFile() throws IOException {
        NodeConfig config = load(
                "node.id=n1",
                Map.of(
                        "WAYBILL_NODE_ID", "n3",
                        "WAYBILL_RAFT_ELECTION_TIMEOUT", "2s",
                        "WAYBILL_STORAGE_S3_ACCESS__KEY__ID", "key",
                        "WAYBILL_SERVICE_HOST", "set by Kubernetes"));

        assertThat(config.id()).isEqualTo("n3");
        assertThat(config.duration(Option.ELECTION_TIMEOUT)).isEqualTo(Duration.ofSeconds(2));
        assertThat(config.storage()).isEqualTo(Map.of("s3.access-key-id", "key"));
    }

    @ParameterizedTest
    @CsvSource({
        "'', false",
        "storage.io-impl=org.apache.iceberg.aws.s3.S3FileIO, false",
        "storage.io-impl=io.waybill.storage.s3.LeanS3FileIO, false",
        "storage.io-impl=io.waybill.storage.LocalFileIO, false",
        "storage.io-impl=org.apache.iceberg.io.ResolvingFileIO, true"
    })
    void onlyAForeignFileIoIsTakenToHideItsRetries(String setting, boolean hides) throws IOException {
        assertThat(load("warehouse=s3://lake\n" + setting, Map.of()).catalog().hidesRetries())
                .isEqualTo(hides);
    }

    @Test
    void aMisspelledKeyGetsASuggestionAndItsValueIsNotShown() {
        assertThatThrownBy(() -> load("check.datafiles=hunter2", Map.of()))
                .hasMessage("Unknown setting 'check.datafiles'. Did you mean 'check-data-files'?");
        assertThatThrownBy(() -> load("", Map.of("WAYBILL_WAREHOSE", "x"))).hasMessageContaining("'warehouse'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hunter2hunter2hunter2hunter2hunter2", "hunter2/abc==", "hunter2 \"x\"", "hunter2"})
    void aSecretOnALineOfItsOwnIsNotShown(String secret) {
        assertThatThrownBy(() -> load("auth.admin-secret =\n  " + secret, Map.of()))
                .hasMessageContaining("Line 2")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void anEmptyVariableDoesNotTurnOffTheFilesSecret() {
        assertThatThrownBy(() -> load("auth.admin-secret=hunter2", Map.of("WAYBILL_AUTH_ADMIN_SECRET", " ")))
                .hasMessageContaining("WAYBILL_AUTH_ADMIN_SECRET is empty");
    }

    @Test
    void aBadValueNamesItsKey() {
        assertThatThrownBy(new NodeConfig(Map.of())::id).hasMessageContaining("'node.id' is required");
        assertThatThrownBy(new NodeConfig(Map.of("limits.buffered", "12"))::limits)
                .hasMessageContaining("'limits.buffered' must be a size with a unit");
        assertThatThrownBy(new NodeConfig(Map.of("node.id", "n1", "members", "n1=host:1"))::self)
                .hasMessageContainingAll("'members'", "id=host:httpPort:raftPort");
        assertThatThrownBy(new NodeConfig(Map.of("node.id", "n2", "members", "n1=host:1:2"))::self)
                .hasMessageContaining("node.address");
    }

    @Test
    void aNodeBeyondLoopbackMustBeProtectedOrToldNotToBe() throws IOException {
        String node = "node.id=n1\nmembers=n1=127.0.0.1:1:2\n";
        String pem = Files.createFile(dir.resolve("some.pem")).toString();
        String tls = "tls.certificate=%s\ntls.key=%s\ntls.authority=%s\n".formatted(pem, pem, pem);
        String secret = "auth.admin-secret=" + "x".repeat(32) + "\n";
        String everywhere = node + "http.bind=0.0.0.0\n";

        for (String refused : List.of(everywhere, everywhere + tls, everywhere + secret)) {
            assertThatThrownBy(() -> security(refused)).hasMessageContaining("insecure=true");
        }
        assertThatThrownBy(() -> security(node + "auth.admin-secret=hunter2"))
                .hasMessageContaining("32 or more")
                .hasMessageNotContaining("hunter2");
        assertThatThrownBy(() -> security(node + "tls.key=" + pem)).hasMessageContaining("tls.certificate");
        Member self = Member.parse("n1=127.0.0.1:1:2");
        assertThat(security(node).uriOf(self)).hasScheme("http");
        assertThat(security(everywhere + "insecure=true").uriOf(self)).hasScheme("http");
        assertThat(security(everywhere + tls + secret).uriOf(self)).hasScheme("https");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3.secret-access-key", "s3.session-token", "gcs.oauth2.token", "adls.account-key"})
    void aSecuredNodeHandsOutNoSecretUnlessToldTo(String property) throws IOException {
        String secured = "node.id=n1\nmembers=n1=127.0.0.1:1:2\nauth.admin-secret=%s\n".formatted("x".repeat(32));
        String sharing = secured + "client." + property + "=hunter2\n";

        assertThatThrownBy(() -> security(sharing))
                .hasMessageContainingAll(property, "auth.share-client-secrets")
                .hasMessageNotContaining("hunter2");
        assertThat(security(sharing + "auth.share-client-secrets=true").authenticates())
                .isTrue();
        assertThat(security(secured + "client.s3.endpoint=x\nclient.token-refresh-enabled=true")
                        .authenticates())
                .isTrue();
    }

    private SecurityConfig security(String text) throws IOException {
        return new SecurityConfig(load(text, Map.of()));
    }

    private NodeConfig load(String text, Map<String, String> environment) throws IOException {
        return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text), environment);
    }
}
