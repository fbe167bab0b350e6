package io.waybill.engines;

import static org.awaitility.Awaitility.await;

import io.waybill.blob.BlobService;
import io.waybill.cli.ClusterPlan;
import io.waybill.cli.LocalCluster;
import io.waybill.cli.NodeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A secured cluster on MinIO that delegates access to storage. The only keys that its clients are given open nothing. */
record KeylessSite(LocalCluster cluster, Minio minio, StsProxy sts, NodeClient admin) implements AutoCloseable {
    static KeylessSite start(String mode) throws IOException {
        return start(mode, Map.of());
    }

    static KeylessSite start(String mode, Map<String, String> settings, String... jvmOptions) throws IOException {
        String secret = UUID.randomUUID().toString();
        Minio minio = Minio.start(Checkout.workDirectory("minio"));
        StsProxy sts = new StsProxy(minio.uri());
        ClusterPlan plan = LocalCluster.in(Checkout.workDirectory("cluster"))
                .brief()
                .jvmOptions("-Xmx1g")
                .jvmOptions(jvmOptions)
                .config("warehouse", Minio.WAREHOUSE)
                .config("archive.location", Minio.WAREHOUSE + "/kept/archive")
                .config("archive.retention", "1m")
                .config("auth.admin-secret", secret)
                .config("auth.share-client-secrets", "true")
                .config("client.s3.endpoint", minio.uri().toString())
                .config("credentials.mode", mode)
                .config("credentials.lifetime", "15m")
                .config("credentials.sts-endpoint", sts.uri());
        minio.clientProperties().forEach((key, value) -> plan.config("storage." + key, value));
        settings.forEach(plan::config);
        LocalCluster cluster = plan.start();
        NodeClient anonymous = new NodeClient(cluster.uris(), Duration.ofMinutes(1));
        NodeClient admin = anonymous.withToken(anonymous.logIn("admin:" + secret));
        await("the cluster's format")
                .atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> admin.post("/v1/admin/groups/first/members", Map.of("member", "oidc:first")));
        return new KeylessSite(cluster, minio, sts, admin);
    }

    /** Adds a principal that may write a new namespace of its name, and returns its credential. */
    String team(String name) {
        admin.post("/v1/namespaces", Map.of("namespace", List.of(name)));
        String credential = admin.post("/v1/admin/principals", Map.of("name", name))
                .get("credential")
                .asText();
        grant(name, "write", name);
        return credential;
    }

    void grant(String principal, String level, String namespace) {
        admin.post("/v1/admin/grants", Map.of("principal", principal, "level", level, "namespace", List.of(namespace)));
    }

    Site site() {
        return new Site(
                cluster,
                BlobService.clientProperties(minio.uri()),
                cluster.uris().getFirst());
    }

    @Override
    public void close() {
        try (minio;
                sts) {
            cluster.close();
        }
    }
}
