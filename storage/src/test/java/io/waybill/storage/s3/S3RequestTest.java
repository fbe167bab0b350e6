package io.waybill.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3RequestTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 128 << 10, (128 << 10) + 1})
    void anUploadOfAnySizeIsEncodedWithItsLengthAndItsBlocksInOrder(int blockBytes) {
        String first = "a".repeat(blockBytes);
        String second = "b".repeat(blockBytes);

        assertThat(encode(List.of(first.getBytes(UTF_8), second.getBytes(UTF_8)), "private"))
                .isEqualTo("PUT /bucket/a%20b%0D%0A HTTP/1.1\r\nx-amz-acl: private\r\ncontent-length: " + 2 * blockBytes
                        + "\r\n\r\n" + first + second);
    }

    @ParameterizedTest
    @ValueSource(strings = {"private\r\nother: header", "private\n", "pri\0vate"})
    void aHeaderThatCouldEndItsLineIsRefused(String value) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> encode(List.of(), value))
                .withMessageContaining("x-amz-acl");
    }

    private static String encode(List<byte[]> body, String acl) {
        S3Location file = S3Location.ofFile("s3://bucket/a b\r\n");
        ByteBuf bytes = S3Request.of(
                        HttpMethod.PUT, URI.create("http://127.0.0.1:1"), true, file, Map.of(), Map.of(), body)
                .encode(Map.of("x-amz-acl", acl), UnpooledByteBufAllocator.DEFAULT);
        try {
            return bytes.toString(UTF_8);
        } finally {
            bytes.release();
        }
    }
}
