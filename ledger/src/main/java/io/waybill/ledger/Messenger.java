package io.waybill.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lends the ledger's connections, which are authenticated and which no client can crowd, to the program around it. */
public interface Messenger {
    /** A message waits only behind others of its own size and urgency. */
    enum Kind {
        PING,
        REPORT,
        SLOW_COMMITS,
        REQUEST,
        SPENDING,
        KEYS,
        LARGE_REQUEST
    }

    /** The handler runs on a network thread, so it must not block. */
    void answer(Kind kind, Function<byte[], CompletableFuture<byte[]>> handler);

    /**
     * Fails if the member cannot be reached or its handler fails. It may have acted all the same, unless the
     * message was {@linkplain UnavailableException#isUnsent unsent}.
     */
    CompletableFuture<byte[]> ask(String member, Kind kind, byte[] message);

    /** The bytes that have gone out on these connections, the ledger's own included. */
    default long bytesSent() {
        return 0;
    }
}
