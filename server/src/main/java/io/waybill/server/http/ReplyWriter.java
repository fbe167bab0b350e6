package io.waybill.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.impl.ConnectionBase;
import io.waybill.catalog.Reply;
import io.waybill.tables.memory.Content;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;

/** Sends a reply: a small one at once, and a large one a piece at a time, as fast as its client reads. */
final class ReplyWriter {
    static final int PIECE_BYTES = Content.PIECE_BYTES;

    private static final CharSequence JSON = HttpHeaders.createOptimized("application/json");
    private static final CharSequence GZIP = HttpHeaders.createOptimized("gzip");

    private final Context loop = Vertx.currentContext();
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Content content;
    private final boolean inflates;

    /** Call it on the request's event loop. */
    ReplyWriter(HttpServerRequest request, Reply reply) {
        this.request = request;
        this.response = request.response().setStatusCode(reply.status());
        this.content = reply.content();
        this.inflates = reply.gzipped() && !acceptsGzip(request);
        if (content.length() > 0) {
            response.putHeader(HttpHeaders.CONTENT_TYPE, JSON);
        }
        if (inflates) {
            response.setChunked(true);
        } else if (content.length() > 0) {
            response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(content.length()));
        }
        if (reply.gzipped() && !inflates) {
            response.putHeader(HttpHeaders.CONTENT_ENCODING, GZIP);
        }
        reply.headers().forEach(response::putHeader);
    }

    /** @param afterwards runs when the reply has left or its connection has closed */
    void send(Runnable afterwards) {
        if (!inflates && content.length() <= 2 * PIECE_BYTES) {
            // The socket needs the bytes off the heap, so they are joined there.
            ByteBuf joined =
                    ((ConnectionBase) request.connection()).channel().alloc().directBuffer((int) content.length());
            for (byte[] piece : content.pieces()) {
                joined.writeBytes(piece);
            }
            response.end(BufferInternal.buffer(joined)).onComplete(_ -> {
                joined.release();
                afterwards.run();
            });
            return;
        }
        Threads.VIRTUAL.execute(() -> {
            try {
                stream();
            } catch (IOException | RuntimeException _) {
                // The client has gone, or the table's owner. A reply that is cut short shows as such.
                request.connection().close();
            } finally {
                afterwards.run();
            }
        });
    }

    private void stream() throws IOException {
        try (InputStream stored = content.open();
                InputStream in = inflates ? new GZIPInputStream(stored, 8192) : stored) {
            for (boolean more = true; more; ) {
                byte[] piece = in.readNBytes(PIECE_BYTES);
                more = piece.length == PIECE_BYTES;
                await(more ? () -> response.write(wrap(piece)) : () -> end(piece));
            }
        }
    }

    /** A text that turns out to be one piece has a known length after all. */
    private Future<Void> end(byte[] piece) {
        return (inflates && !response.headWritten() ? response.setChunked(false) : response).end(wrap(piece));
    }

    /** @throws CompletionException if the connection has closed */
    private void await(Supplier<Future<Void>> write) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        loop.runOnContext(_ -> Future.succeededFuture()
                .compose(_ -> write.get())
                .onComplete(written::complete, written::completeExceptionally));
        written.join();
    }

    private static Buffer wrap(byte[] bytes) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
    }

    private static boolean acceptsGzip(HttpServerRequest request) {
        String encodings = Objects.requireNonNullElse(request.getHeader(HttpHeaders.ACCEPT_ENCODING), "");
        return encodings.contains("gzip")
                && !(encodings.contains("q=0") && encodings.matches(".*gzip *; *q=0(\\.0*)? *(,.*)?"));
    }
}
