package io.waybill.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waybill.engines.Checkout;
import io.waybill.engines.Minio;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Our S3 client against a server that checks signatures, over TLS, with the bucket in the host name. */
class MinioFileIOTest extends FileIOContract {
    private static final String PASSWORD = "password";

    static Minio minio;

    @BeforeAll
    static void startWithACertificateThatThisJvmTrusts() throws Exception {
        Path directory = Checkout.workDirectory("minio-tls");
        Path keys = directory.resolve("keys.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process generation = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-groupname",
                        "secp256r1",
                        "-alias",
                        "minio",
                        "-dname",
                        "CN=minio",
                        "-ext",
                        "SAN=ip:127.0.0.1,dns:warehouse." + Minio.DOMAIN,
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(generation.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray());
        Path certs = Files.createDirectory(directory.resolve("certs"));
        Files.writeString(
                certs.resolve("public.crt"),
                pem("CERTIFICATE", store.getCertificate("minio").getEncoded()));
        Files.writeString(
                certs.resolve("private.key"),
                pem("PRIVATE KEY", store.getKey("minio", PASSWORD.toCharArray()).getEncoded()));
        System.setProperty("javax.net.ssl.trustStore", keys.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
        SSLContext trusting = SSLContext.getInstance("TLS");
        trusting.init(null, null, null);
        HttpsURLConnection.setDefaultSSLSocketFactory(trusting.getSocketFactory());
        minio = Minio.start(directory);
    }

    @AfterAll
    static void stop() {
        minio.close();
    }

    @Override
    String warehouse() {
        return Minio.WAREHOUSE;
    }

    @Override
    FileIO open() {
        return openWith(Map.of("s3.endpoint", named(), "s3.path-style-access", "false"));
    }

    @Test
    void thePathStyleReachesTheSameFile() {
        try (FileIO byPath = openWith(Map.of())) {
            assertThat(read(byPath, write(io, root + "a b", new byte[] {1}))).containsExactly(1);
        }
    }

    @Test
    void aWrongKeyOrBucketIsAnErrorAndNotAMissingFile() {
        try (FileIO wrong = openWith(Map.of("s3.secret-access-key", "wrong"))) {
            assertThatThrownBy(() -> read(wrong, root + "file")).hasMessageContaining("403 SignatureDoesNotMatch");
            assertThatThrownBy(() -> wrong.newInputFile(root + "file").exists())
                    .isInstanceOf(UncheckedIOException.class);
        }
        try (FileIO byPath = openWith(Map.of())) {
            assertThatThrownBy(() -> read(byPath, "s3://absent/file")).hasMessageContaining("404 NoSuchBucket");
        }
    }

    @Test
    void refusesACertificateForAnotherName() {
        try (FileIO misnamed = openWith(Map.of("s3.endpoint", named(), "s3.retry.num-retries", "0"))) {
            assertThatThrownBy(() -> read(misnamed, root + "file"))
                    .rootCause()
                    .isInstanceOf(CertificateException.class);
        }
    }

    private static String named() {
        return "https://" + Minio.DOMAIN + ":" + minio.uri().getPort();
    }

    private FileIO openWith(Map<String, String> more) {
        Map<String, String> properties = new HashMap<>(minio.clientProperties());
        properties.putAll(more);
        return Storage.open(warehouse(), properties);
    }

    private static String pem(String label, byte[] bytes) {
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(bytes));
    }
}
