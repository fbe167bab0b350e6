package io.waybill.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wire protocol. The storage module's tests run the AWS SDK against it too. */
class BlobServiceTest {
    static BlobService service;
    static Http http;

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        service = BlobService.start(directory, 0);
        http = new Http(service.uri());
        http.send("PUT", "/b/digits", "0123456789");
    }

    @AfterEach
    void heal() {
        service.setConditions(Conditions.HEALTHY);
    }

    @AfterAll
    static void stop() throws IOException {
        service.close();
    }

    @ParameterizedTest
    @CsvSource({"2-4, 234, 2-4", "7-, 789, 7-9", "-2, 89, 8-9", "8-99, 89, 8-9", "-99, 0123456789, 0-9"})
    void servesRanges(String asked, String body, String served) throws Exception {
        HttpResponse<String> response = http.get("/b/digits", "Range", "bytes=" + asked);
        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(response.body()).isEqualTo(body);
        assertThat(response.headers().firstValue("Content-Range")).hasValue("bytes " + served + "/10");
    }

    @Test
    void saysSlowDownAboveItsRateAndCountsReadsApart() throws Exception {
        http.send("PUT", "/_control?max-rate=1", "");
        HttpResponse<String> last;
        int writes = 0;
        do {
            last = http.send("PUT", "/b/rate" + ++writes, "x");
        } while (last.statusCode() == 200 && writes < 100);

        assertThat(last.body()).contains("SlowDown");
        assertThat(http.get("/b/rate" + writes).statusCode()).isEqualTo(404);
    }

    @Test
    void withVersioningADeletionCountsTowardsANamesVersions() throws Exception {
        http.send("PUT", "/_control?max-versions=2", "");
        assertThat(http.send("PUT", "/b/versioned", "x").statusCode()).isEqualTo(200);
        assertThat(http.send("DELETE", "/b/versioned", "").statusCode()).isEqualTo(204);
        assertThat(http.send("PUT", "/b/versioned", "x").body()).contains("MaxVersionsExceeded");
    }

    @Test
    void withVersioningAListingFailsOverTooManyDeleteMarkers() throws Exception {
        http.send("PUT", "/_control?max-versions=1", "");
        http.send("DELETE", "/b/gone/1", "");
        assertThat(http.get("/b?list-type=2&prefix=gone/").statusCode()).isEqualTo(200);
        http.send("DELETE", "/b/gone/2", "");
        assertThat(http.get("/b?list-type=2&prefix=gone/").statusCode()).isEqualTo(503);
        assertThat(http.get("/b?list-type=2&prefix=other/").statusCode()).isEqualTo(200);
    }

    @Test
    void takesTheLargestMetadataFileInOneRequest() throws Exception {
        int length = 256 << 20;
        assertThat(http.send("PUT", "/b/largest", "x".repeat(length)).statusCode())
                .isEqualTo(200);
        assertThat(http.get("/b/largest", "Range", "bytes=-1").headers().firstValue("Content-Range"))
                .hasValue("bytes %d-%d/%d".formatted(length - 1, length - 1, length));
        http.send("DELETE", "/b/largest", "");
    }

    @Test
    void anUploadsReplyTellsOldSdksThatItsEtagIsNoDigest() throws Exception {
        assertThat(http.send("PUT", "/b/etag", "x").headers().firstValue("x-amz-server-side-encryption"))
                .hasValue("aws:kms");
    }

    /** The digests of "123456789", the input for which CRC catalogues give check values. */
    @ParameterizedTest
    @CsvSource({
        "x-amz-checksum-crc32, y/Q5Jg==",
        "x-amz-checksum-crc32c, 4waSgw==",
        "x-amz-checksum-crc64nvme, rosUhgp5mIg=",
        "x-amz-checksum-sha1, 98O8HYCOBHMq32eZZczDTKeuNEE=",
        "content-md5, JfnnlDI7RTiF9RgfG2JNCw=="
    })
    void checksATrailerAfterChunks(String name, String digest) throws Exception {
        String chunks = "4;chunk-signature=ab\r\n1234\r\n5\r\n56789\r\n0\r\n" + name + ":" + digest + "\r\n\r\n";
        assertThat(http.send("PUT", "/b/c", chunks, "x-amz-decoded-content-length", "9")
                        .statusCode())
                .isEqualTo(200);
        assertError(
                http.send("PUT", "/b/c", chunks.replace("1234", "1235"), "x-amz-decoded-content-length", "9"),
                400,
                "BadDigest");
        assertError(
                http.send("PUT", "/b/c", chunks.substring(0, 32), "x-amz-decoded-content-length", "9"),
                400,
                "IncompleteBody");
        assertThat(http.get("/b/c").body()).isEqualTo("123456789");
    }

    @Test
    void joinsTheListedPartsAndThenForgetsTheUpload() throws Exception {
        String upload = "/b/big?uploadId="
                + texts(http.send("POST", "/b/big?uploads", ""), "UploadId").getFirst();
        http.send("PUT", upload + "&partNumber=2", "world");
        http.send("PUT", upload + "&partNumber=1", "hello ");
        http.send("PUT", upload + "&partNumber=3", "unused");
        assertError(http.get("/b/big"), 404, "NoSuchKey");
        assertError(http.send("POST", upload, "<C><PartNumber>4</PartNumber></C>"), 400, "InvalidPart");

        http.send("POST", upload, "<C><PartNumber>1</PartNumber><PartNumber>2</PartNumber></C>");

        assertThat(http.get("/b/big").body()).isEqualTo("hello world");
        assertError(http.send("DELETE", upload, ""), 404, "NoSuchUpload");
    }

    @Test
    void copiesListsAndDeletesInBulk() throws Exception {
        for (String key : List.of("t/a%26b", "t/d/1", "t/d/2")) {
            http.send("PUT", "/other/" + key, "", "x-amz-copy-source", "b/digits");
        }
        HttpResponse<String> listing = http.get("/other?list-type=2&prefix=t/&delimiter=/");
        assertThat(texts(listing, "Key")).containsExactly("t/a&b");
        assertThat(texts(listing, "Prefix")).containsExactly("t/", "t/d/");

        http.send(
                "POST",
                "/other?delete",
                "<Delete><Object><Key>t/a&amp;b</Key></Object><Object><Key>t/d/1</Key></Object></Delete>");

        assertThat(texts(http.get("/other?list-type=2"), "Key")).containsExactly("t/d/2");
        assertThat(http.get("/other/t/d/2").body()).isEqualTo("0123456789");
    }

    @Test
    void refusesWhatItCannotDoAndChangesNothing() throws Exception {
        assertError(http.send("PUT", "/b/digits", "x", "If-None-Match", "*"), 412, "PreconditionFailed");
        assertError(http.send("PUT", "/b/digits?tagging", "x"), 501, "NotImplemented");
        assertError(http.send("PUT", "/b/digits", "x", "Origin", "https://example.com"), 403, "AccessDenied");
        assertError(http.send("PUT", "/b/" + "k".repeat(1025), "x"), 400, "KeyTooLongError");
        assertError(http.send("POST", "/b?delete", "<Delete><Key>digits</Key>"), 400, "MalformedXML");
        assertError(http.get("/b/digits", "Range", "bytes=10-"), 416, "InvalidRange");
        assertError(http.get("/_uploads?list-type=2"), 400, "InvalidBucketName");
        assertError(http.get("/b?list-type=2&max-keys=many"), 400, "InvalidArgument");
        assertError(http.send("PUT", "/_control?median=5", ""), 400, "InvalidArgument");
        assertError(http.send("PUT", "/_control?median-ms=5&p99-ms=1", ""), 400, "InvalidArgument");
        assertThat(http.get("/b/digits").body()).isEqualTo("0123456789");
    }

    @Test
    void refusesAHugeBodyBeforeItIsSent() throws IOException {
        try (Socket socket = new Socket(service.uri().getHost(), service.uri().getPort())) {
            socket.getOutputStream()
                    .write("PUT /b/k HTTP/1.1\r\nHost: h\r\nContent-Length: 999999999999\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 400");
        }
    }

    @Test
    void aFailureHasNoEffectAndALostReplyHas() throws Exception {
        http.send("PUT", "/_control?failure-rate=1", "");
        assertError(http.send("PUT", "/b/failed", "x"), 503, "SlowDown");
        http.send("PUT", "/_control?lost-reply-rate=1", "");
        assertThatIOException().isThrownBy(() -> http.send("PUT", "/b/lost", "x"));
        http.send("PUT", "/_control", "");
        assertError(http.get("/b/failed"), 404, "NoSuchKey");
        assertThat(http.get("/b/lost").body()).isEqualTo("x");
    }

    @Test
    void delaysRequests() throws Exception {
        http.send("PUT", "/_control?median-ms=200", "");
        long start = System.nanoTime();
        http.get("/b/digits");
        assertThat(System.nanoTime() - start).isGreaterThan(190_000_000);
    }

    @Test
    void delaysHaveTheMedianAndP99AskedFor() {
        Random random = new Random(1);
        long[] delays = LongStream.generate(() -> new Conditions(25, 150, 0, 0).drawDelayMs(random))
                .limit(100_000)
                .sorted()
                .toArray();
        assertThat(delays[50_000]).isEqualTo(25);
        assertThat(delays[99_000]).isBetween(145L, 155L);
    }

    @Test
    void namesAPortThatIsInUse(@TempDir Path directory) {
        assertThatIOException()
                .isThrownBy(() -> BlobService.start(directory, service.uri().getPort()))
                .withMessageContaining("Cannot listen on " + service.uri().getAuthority());
    }

    private static List<String> texts(HttpResponse<String> response, String element) {
        return Xml.texts(response.body().getBytes(UTF_8), element);
    }

    private static void assertError(HttpResponse<String> response, int status, String code) {
        assertThat(texts(response, "Code")).containsExactly(code);
        assertThat(response.statusCode()).isEqualTo(status);
    }
}
