package io.waybill.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Holds our signatures against the AWS SDK's. Nothing is sent. */
class SignerTest {
    private static final S3Settings SETTINGS = S3Settings.of(Map.of(
            "client.region", "eu-west-2",
            "s3.access-key-id", "id",
            "s3.secret-access-key", "secret",
            "s3.session-token", "token",
            "s3.sse.type", "kms",
            "s3.sse.key", "alias/freight"));
    private static final Signer SIGNER = new Signer(SETTINGS.credentials(), SETTINGS.region());

    @ParameterizedTest
    @CsvSource({
        "2027-01-05T23:59:59Z, s3://freight/a b+ü, https://freight.s3.eu-west-2.amazonaws.com/a%20b%2B%C3%BC",
        "2027-01-06T00:00:00Z, s3a://dotted.name/a//../b=c, https://s3.eu-west-2.amazonaws.com/dotted.name/a//../b%3Dc"
    })
    void addressesAndSignsAsTheSdkDoes(Instant now, String location, String url) {
        byte[] body = {1, 2, 3};
        S3Request request = S3Request.of(
                HttpMethod.PUT,
                SETTINGS.endpoints().getFirst(),
                false,
                S3Location.ofFile(location),
                Map.of("prefix", "a/b c"),
                SETTINGS.writeHeaders(),
                List.of(body));
        assertThat("https://" + request.host() + request.path()).isEqualTo(url);

        SdkHttpRequest expected = AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(SETTINGS.credentials().resolveCredentials())
                        .request(SdkHttpRequest.builder()
                                .method(SdkHttpMethod.PUT)
                                .uri(URI.create(url))
                                .putRawQueryParameter("prefix", "a/b c")
                                .putHeader("x-amz-server-side-encryption", "aws:kms")
                                .putHeader("x-amz-server-side-encryption-aws-kms-key-id", "alias/freight")
                                .build())
                        .payload(ContentStreamProvider.fromByteArray(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-2")
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC)))
                .request();

        assertThat(expected.firstMatchingHeader("Authorization"))
                .hasValue(Signer.sign(request, SIGNER.stampAt(now).join()).get("authorization"));
    }
}
