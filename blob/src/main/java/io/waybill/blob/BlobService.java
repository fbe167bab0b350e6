package io.waybill.blob;

import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.waybill.blob.store.BlobStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running blob service. It accepts any bucket and any credentials. */
public final class BlobService implements AutoCloseable {
    static final String LOOPBACK = "127.0.0.1";
    static final int DEFAULT_EVENT_LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private static final Logger LOG = LoggerFactory.getLogger(BlobService.class);
    private static final int SEGMENT_BYTES = 64 << 20;
    private static final int RECLAIM_EVERY_SECONDS = 10;

    private final BlobStore store;
    private final Vertx vertx;
    private final FrontDoor door;
    private final ScheduledExecutorService reclaimer = Executors.newSingleThreadScheduledExecutor();
    private final String host;
    private volatile int port;

    private BlobService(BlobStore store, String host, int eventLoops) {
        this.store = store;
        this.host = host;
        vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(eventLoops)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        door = new FrontDoor(vertx, new S3Api(vertx, store));
        var _ = reclaimer.scheduleWithFixedDelay(
                this::reclaim, RECLAIM_EVERY_SECONDS, RECLAIM_EVERY_SECONDS, TimeUnit.SECONDS);
    }

    /** Starts on loopback. Port 0 takes any free one. */
    public static BlobService start(Path directory, int port) throws IOException {
        return start(directory, LOOPBACK, port, DEFAULT_EVENT_LOOPS);
    }

    static BlobService start(Path directory, String host, int port, int eventLoops) throws IOException {
        BlobService service =
                new BlobService(new BlobStore(directory.toAbsolutePath(), SEGMENT_BYTES), host, eventLoops);
        try {
            service.listen(port, eventLoops);
            return service;
        } catch (CompletionException e) {
            service.close();
            throw new IOException("Cannot listen on %s:%d: %s".formatted(host, port, e.getMessage()), e);
        }
    }

    /** The Iceberg properties that point a FileIO at the service. */
    public static Map<String, String> clientProperties(URI uri) {
        return Map.of(
                "s3.endpoint", uri.toString(),
                "s3.path-style-access", "true",
                "s3.access-key-id", "local",
                "s3.secret-access-key", "local",
                "s3.region", "us-east-1",
                "client.region", "us-east-1");
    }

    public URI uri() {
        return URI.create("http://" + host + ":" + port);
    }

    public void setConditions(Conditions conditions) {
        door.setConditions(conditions);
    }

    /** How many S3 requests have arrived with the given HTTP method. */
    public long requests(String method) {
        return door.requests(method);
    }

    @Override
    public void close() throws IOException {
        vertx.close().await();
        reclaimer.close();
        store.close();
    }

    private void listen(int wanted, int eventLoops) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setMaxInitialLineLength(16 << 10)
                .setMaxChunkSize(1 << 20)
                .setAcceptBacklog(4096);
        // To Vert.x a negative port means one free port, shared by all the event loops.
        Supplier<Deployable> server = () -> _ -> vertx.createHttpServer(options)
                .connectionHandler(connection -> connection.exceptionHandler(e -> LOG.debug("A client left", e)))
                .requestHandler(door)
                .listen(wanted == 0 ? -1 : wanted, host)
                .onSuccess(listening -> port = listening.actualPort());
        vertx.deployVerticle(server, new DeploymentOptions().setInstances(eventLoops))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private void reclaim() {
        try {
            store.reclaim();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot reclaim space", e);
        }
    }
}
