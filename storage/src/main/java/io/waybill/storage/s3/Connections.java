package io.waybill.storage.s3;

import com.google.common.base.Suppliers;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.waybill.storage.PacedPolling;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** HTTP over a few shared event loops. Each loop has pools of its own, so a request changes thread only twice. */
final class Connections implements AutoCloseable {
    private static final int LOOP_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final List<EventLoop> LOOPS = Stream.<EventLoop>generate(new MultiThreadIoEventLoopGroup(
                    LOOP_COUNT, new DefaultThreadFactory("storage", true), PacedPolling.LOOPS)::next)
            .limit(LOOP_COUNT)
            .toList();

    /** A further loop is used only beyond this many requests: a busy one is awake already, and batches its work. */
    private static final int REQUESTS_PER_LOOP = 128;

    private final AtomicInteger underWay = new AtomicInteger();
    private final Map<Host, List<Pool>> pools = new ConcurrentHashMap<>();
    private final Supplier<SslContext> tls = Suppliers.memoize(Connections::newTlsContext);
    private final Pool.Resolver resolver;
    private final int connectionsPerLoop;
    private final int timeoutMs;
    private final long maxBodyBytes;
    private volatile boolean closed;

    private record Host(String name, int port, boolean secure) {}

    /** The body is empty for a HEAD, and when it is longer than the limit. */
    record Response(
            int status,
            long length,
            @Nullable String date,
            @Nullable String range,
            @Nullable String version,
            boolean isStorages,
            boolean showsFile,
            boolean describesEmptyFile,
            boolean confirmsDeletion,
            byte[] body) {
        Response(HttpResponse http, long length, byte[] body) {
            this(
                    http.status().code(),
                    length,
                    http.headers().get("date"),
                    http.headers().get("content-range"),
                    http.headers().get("x-amz-version-id"),
                    StorageReplies.isStorages(http.headers().names(), http.headers()::get),
                    StorageReplies.showsFile(http.headers().names(), http.headers()::get),
                    StorageReplies.describesEmptyFile(http.headers()::get),
                    StorageReplies.confirmsDeletion(
                            http.status().code(), http.headers().names(), http.headers()::get),
                    body);
        }
    }

    Connections(S3Settings settings, long maxBodyBytes) {
        this(settings, maxBodyBytes, InetAddress::getAllByName);
    }

    Connections(S3Settings settings, long maxBodyBytes, Pool.Resolver resolver) {
        this.resolver = resolver;
        this.timeoutMs = settings.timeoutMs();
        this.maxBodyBytes = maxBodyBytes;
        this.connectionsPerLoop = Math.ceilDiv(settings.maxConnections(), LOOP_COUNT);
    }

    static EventLoop busiestLoop() {
        return LOOPS.getFirst();
    }

    /** The result completes on an event loop, at the latest when the request times out. */
    CompletableFuture<Response> send(S3Request request, Map<String, String> headers) {
        if (closed) {
            return CompletableFuture.failedFuture(new IOException("The client is closed"));
        }
        List<Pool> ofHost =
                pools.computeIfAbsent(new Host(request.host(), request.port(), request.secure()), this::newPools);
        int loops =
                Math.min(1 + underWay.getAndIncrement() / Math.min(REQUESTS_PER_LOOP, connectionsPerLoop), LOOP_COUNT);
        int loop = ThreadLocalRandom.current().nextInt(loops);
        Exchange exchange = new Exchange(request, headers, LOOPS.get(loop), timeoutMs);
        LOOPS.get(loop).execute(() -> ofHost.get(loop).send(exchange));
        var _ = exchange.result.whenComplete((_, _) -> underWay.decrementAndGet());
        return exchange.result;
    }

    @Override
    public void close() {
        closed = true;
        for (List<Pool> ofHost : pools.values()) {
            for (int loop = 0; loop < LOOP_COUNT; loop++) {
                LOOPS.get(loop).execute(ofHost.get(loop)::close);
            }
        }
    }

    private List<Pool> newPools(Host host) {
        Pool.Target target = new Pool.Target(
                host.name, resolver, host.port, host.secure ? tls.get() : null, connectionsPerLoop, maxBodyBytes);
        return LOOPS.stream().map(loop -> new Pool(loop, target)).toList();
    }

    /** It trusts what the JVM trusts, and checks the server's name. */
    private static SslContext newTlsContext() {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("Cannot set up TLS for storage: " + e.getMessage(), e);
        }
    }
}
