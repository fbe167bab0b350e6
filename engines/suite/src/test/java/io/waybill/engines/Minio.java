package io.waybill.engines;

import io.waybill.blob.BlobService;
import io.waybill.cli.Await;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A MinIO server with one bucket. Unlike our blob service, it checks signatures. */
public record Minio(Process process, URI uri, String key, String secret) implements AutoCloseable {
    public static final String WAREHOUSE = "s3://warehouse";
    /** Buckets can be addressed as subdomains of this. */
    public static final String DOMAIN = "minio.test";

    private static final String KEY = "minio-test-key";

    public static Minio start(Path directory) throws IOException {
        return start(directory, "warehouse", KEY, KEY);
    }

    /** Serves TLS if {@code certs} in the directory holds a key. One at a time, since the first may install MinIO. */
    static synchronized Minio start(Path directory, String bucket, String key, String secret) throws IOException {
        Path data = Files.createDirectories(directory.resolve("data/" + bucket)).getParent();
        Path certs = Files.createDirectories(directory.resolve("certs"));
        Path log = directory.resolve("minio.log");
        String address = Ports.HOST + ":" + Ports.claimFree().first();
        ProcessBuilder command = new ProcessBuilder(
                        Checkout.file("engines/minio").toString(),
                        "--address=" + address,
                        "--certs-dir=" + certs,
                        data.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment()
                .putAll(Map.of("MINIO_ROOT_USER", key, "MINIO_ROOT_PASSWORD", secret, "MINIO_DOMAIN", DOMAIN));
        String scheme = Files.exists(certs.resolve("private.key")) ? "https" : "http";
        Minio minio = new Minio(command.start(), URI.create(scheme + "://" + address), key, secret);
        Await.until(Duration.ofMinutes(5), () -> !minio.process().isAlive() || minio.isReady());
        if (!minio.isReady()) {
            minio.close();
            throw new IOException("MinIO did not start: " + Files.readString(log));
        }
        return minio;
    }

    public Map<String, String> clientProperties() {
        Map<String, String> properties = new HashMap<>(BlobService.clientProperties(uri));
        properties.putAll(Map.of("s3.access-key-id", key, "s3.secret-access-key", secret));
        return properties;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private boolean isReady() {
        try {
            return ((HttpURLConnection)
                                    uri.resolve("/minio/health/cluster").toURL().openConnection())
                            .getResponseCode()
                    == 200;
        } catch (IOException notYet) {
            return false;
        }
    }
}
