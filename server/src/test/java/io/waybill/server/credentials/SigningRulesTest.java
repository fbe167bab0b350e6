package io.waybill.server.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.waybill.catalog.Principal;
import io.waybill.catalog.names.TableDirectories;
import io.waybill.server.http.Rejection;
import io.waybill.storage.s3.EngineSigner;
import io.waybill.tables.Refusal;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests are signed for a table in {@code s3://lake/db/t} that used to be in {@code s3://lake/old}. Nothing is sent. */
class SigningRulesTest {
    private static final String STORE = "https://store.test";
    private static final EngineSigner SIGNER = new EngineSigner(
            Map.of(
                    "s3.endpoint",
                    STORE,
                    "client.region",
                    "eu-west-1",
                    "s3.access-key-id",
                    "id",
                    "s3.secret-access-key",
                    "secret"),
            null);

    @ParameterizedTest
    @CsvSource({
        "READ, GET, /lake/db/t/data/a%20b+c",
        "READ, HEAD, /lake/old/f",
        "READ, GET, /lake?list-type=2&prefix=db%2Ft%2F&continuation-token=x",
        "APPEND, PUT, /lake/db/t/f?x-id=PutObject",
        "APPEND, POST, /lake/db/t/f?uploads",
        "APPEND, PUT, /lake/db/t/f?uploadId=u&partNumber=1",
        "APPEND, POST, /lake/db/t/f?uploadId=u",
        "APPEND, DELETE, /lake/db/t/f?uploadId=u",
        "WRITE, DELETE, /lake/db/t/f"
    })
    void eachOperationNeedsItsPrivilege(Privilege least, String method, String target) {
        for (Privilege held : Privilege.values()) {
            assertThat(signs(held, method, STORE + target, Map.of()))
                    .as("%s", held)
                    .isEqualTo(held.compareTo(least) >= 0);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/lake",
                "/lake/db/t",
                "/lake/db/t2/f",
                "/other/db/t/f",
                "/lake/db/t/../u/f",
                "/lake/db/t/%2e%2E/u/f",
                "/lake/db/t/..%2Fu/f",
                "/lake/db/t/%252e%252e/u/f",
                "/lake/db/t/..%5Cu",
                "/lake/db/t//f",
                "/lake/db/t/f%00",
                "/lake/db/t/%C0%AE%C0%AE/f",
                "/lake/db/t/f?acl",
                "/lake/db/t/f?versionId=1",
                "/lake/db/t/f?partNumber+uploadId",
                "/lake/db/t/f?uploadId=",
                "/lake?prefix=db/t",
                "/lake?prefix=db/t/&prefix=",
                "/lake?prefix=db/t/&policy",
                "/lake?prefix=db/t/&versions",
                "/lake/db/?prefix=t/"
            })
    void noMethodIsSignedForWhatIsNotPlainlyATablesFile(String target) {
        assertThat(List.of("GET", "HEAD", "PUT", "POST", "DELETE"))
                .noneMatch(method -> signs(Privilege.WRITE, method, STORE + target, Map.of()));
    }

    @ParameterizedTest
    @CsvSource({
        "https://lake.store.test/db/t/f, true",
        "https://STORE.test:443/lake/db/t/f, true",
        "https://other.store.test/lake/db/t/f, false",
        "https://lake.elsewhere.test/db/t/f, false",
        "https://store.test@elsewhere.test/lake/db/t/f, false",
        "/lake/db/t/f, false"
    })
    void aHostMustBeTheStoreOrOneOfItsBuckets(String uri, boolean signed) {
        assertThat(signs(Privilege.READ, "GET", uri, Map.of())).isEqualTo(signed);
    }

    @ParameterizedTest
    @CsvSource({
        "X-Amz-Copy-Source, lake/old/a%20b, true",
        "x-amz-copy-source, /lake/db/u/f, false",
        "x-amz-copy-source, /lake/db/t/%2e%2e/u/f, false",
        "x-amz-copy-source, /lake/db/t/f?versionId=1, false",
        "x-amz-acl, public-read, false",
        "x-amz-meta-snowball-auto-extract, true, false",
        "x-amz-meta-a, 'a\nb', false",
        "x-amz-server-side-encryption-aws-kms-key-id, own, true",
        "x-amz-server-side-encryption-aws-kms-key-id, theirs, false"
    })
    void aHeaderCannotWidenAWrite(String name, String value, boolean signed) {
        assertThat(signs(Privilege.WRITE, "PUT", STORE + "/lake/db/t/f", Map.of(name, value)))
                .isEqualTo(signed);
    }

    @Test
    void noSignedPathLeavesTheTableHoweverItWasSpelt() {
        List<String> pieces =
                List.of("/", ".", "..", "%2e", "%2F", "%25", "2e", "%5C", "%09", "+", "%3F", "#", ";", "u");
        Random random = new Random(1);
        int signed = 0;
        for (int i = 0; i < 5000; i++) {
            String uri = STORE + "/lake/db/t"
                    + random.ints(1 + random.nextInt(6), 0, pieces.size())
                            .mapToObj(pieces::get)
                            .collect(joining());
            if (signs(Privilege.WRITE, "DELETE", uri, Map.of())) {
                StorageRequest request = parse("DELETE", uri, Map.of());
                URI sent = URI.create(
                        SIGNER.sign("DELETE", request.origin(), request.path(), Map.of(), Map.of(), Instant.EPOCH)
                                .uri());
                assertThat(sent.getPath()).startsWith("/lake/db/t/").doesNotContainPattern("/\\.\\.?(/|$)|//|[\\\\\t]");
                signed++;
            }
        }
        assertThat(signed).isGreaterThan(100);
    }

    @Test
    void aMalformedOrOversizedBatchDeletesNothing() {
        List<String> deleted = new CopyOnWriteArrayList<>();
        String own = "<Object><Key>db/t/f</Key></Object>";
        for (String body : List.of(
                "",
                "<Delete>" + own,
                "<Delete>" + own.repeat(1001) + "</Delete>",
                "<Delete><Object><Key>db/t/f</Key><VersionId>1</VersionId></Object></Delete>",
                "<!DOCTYPE d [<!ENTITY k 'db/t/f'>]><Delete><Object><Key>&k;</Key></Object></Delete>")) {
            assertThatThrownBy(() ->
                            new BatchDelete(deleted::add).serve(permit(Privilege.WRITE), "lake", body.getBytes(UTF_8)))
                    .isInstanceOf(Refusal.class);
        }
        assertThat(deleted).isEmpty();
    }

    @Test
    void aPartOfAnUploadIsSignedWithoutUserMetadata() {
        StorageRequest part = parse("PUT", STORE + "/lake/db/t/f?uploadId=u&partNumber=1", Map.of());

        assertThat(new SigningRules(permit(Privilege.WRITE), List.of())
                        .admit(part)
                        .keySet())
                .noneMatch(header -> header.startsWith("x-amz-meta-"));
    }

    /** Amazon refuses an unsigned digest, and some releases of Ceph an unsigned type. */
    @Test
    void theSignatureCoversAnUploadsDigestAndType() {
        StorageRequest upload = parse(
                "PUT",
                STORE + "/lake/db/t/f",
                Map.of("Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==", "Content-Type", "text/plain", "User-Agent", "any"));
        Map<String, String> admitted = new SigningRules(permit(Privilege.WRITE), List.of()).admit(upload);

        assertThat(SIGNER.sign("PUT", upload.origin(), upload.path(), Map.of(), admitted, Instant.EPOCH)
                        .headers()
                        .get("authorization"))
                .contains("SignedHeaders=content-md5;content-type;host;x-amz-");
    }

    private static boolean signs(Privilege held, String method, String uri, Map<String, String> headers) {
        try {
            new SigningRules(permit(held), List.of("own")).admit(parse(method, uri, headers));
            return true;
        } catch (Refusal | Rejection | IllegalArgumentException _) {
            return false;
        }
    }

    private static StorageRequest parse(String method, String uri, Map<String, String> headers) {
        Map<String, Object> json =
                Map.of("method", method, "uri", uri, "headers", Maps.transformValues(headers, List::of));
        return StorageRequest.parse(JsonUtil.mapper().valueToTree(json), SIGNER.endpoints());
    }

    private static Permit permit(Privilege held) {
        return new Permit(
                Principal.named("ana"),
                held,
                TableIdentifier.of("db", "t"),
                null,
                new TableDirectories(List.of("s3://lake/db/t"), List.of("s3://lake/old"), false),
                false);
    }
}
