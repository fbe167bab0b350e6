package io.waybill.storage;

import static io.waybill.storage.FileIOContract.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.waybill.blob.BlobService;
import io.waybill.storage.s3.LeanS3FileIO;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Storage here is a bucket with versioning, for one file. */
class OwnVersionsTest {
    private static final String MARK = "s3://warehouse/mark";
    private static final byte[] BYTES = {1};

    /** Delete markers too. */
    private final Set<String> versions = ConcurrentHashMap.newKeySet();

    private final LeanS3FileIO io = new LeanS3FileIO();
    private HttpServer storage;
    private int made;
    private volatile boolean suspended;
    private volatile boolean deniesVersions;

    @BeforeEach
    void start() throws IOException {
        storage = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 16);
        storage.createContext("/", this::serve);
        storage.start();
        io.initialize(BlobService.clientProperties(
                URI.create("http://127.0.0.1:" + storage.getAddress().getPort())));
        io.keepNoVersionsOf(MARK::equals);
    }

    @AfterEach
    void stop() {
        io.close();
        storage.stop(0);
    }

    @Test
    void aMarkThatIsOverwrittenAndDeletedLeavesNothing() {
        write(io, MARK, BYTES);
        write(io, MARK, BYTES);
        await().atMost(Duration.ofMinutes(1)).until(() -> versions.equals(Set.of("2")));

        io.deleteFile(MARK);

        assertThat(versions).isEmpty();
    }

    @Test
    void aMarkThatIsDeletedAmongOtherFilesLeavesNothing() {
        write(io, MARK, BYTES);
        write(io, "s3://warehouse/manifest", BYTES);

        io.deleteFiles(List.of(MARK, "s3://warehouse/manifest"));
        assertThat(versions).containsOnly("2", "3");
    }

    @Test
    void anyOtherFileKeepsItsVersions() {
        io.deleteFile(write(io, "s3://warehouse/manifest", BYTES));

        assertThat(versions).containsOnly("1", "2");
    }

    @Test
    void aMarkIsStillDeletedWithoutTheRightToDeleteVersions() {
        deniesVersions = true;

        io.deleteFile(write(io, MARK, BYTES));

        assertThat(versions).containsOnly("1", "2");
    }

    @Test
    void theOnlyVersionStaysWhileVersioningIsSuspended() {
        suspended = true;

        write(io, MARK, BYTES);
        write(io, MARK, BYTES);

        await().during(Duration.ofSeconds(1)).until(() -> versions.contains("null"));
    }

    private void serve(HttpExchange request) throws IOException {
        var _ = request.getRequestBody().readAllBytes();
        String query = request.getRequestURI().getQuery();
        if (query == null) {
            String version = suspended ? "null" : Integer.toString(++made);
            versions.add(version);
            request.getResponseHeaders().add("x-amz-version-id", version);
        } else if (!deniesVersions) {
            String version = query.substring("versionId=".length());
            versions.remove(version);
            request.getResponseHeaders().add("x-amz-version-id", version);
        }
        request.getResponseHeaders().add("etag", "\"1\"");
        request.getResponseHeaders().add("x-amz-request-id", "1");
        int success = request.getRequestMethod().equals("PUT") ? 200 : 204;
        request.sendResponseHeaders(query != null && deniesVersions ? 403 : success, -1);
        request.close();
    }
}
