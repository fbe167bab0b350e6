package io.waybill.server.http;

import java.util.concurrent.CompletableFuture;

/** Decides who is calling, and whether they may. */
public interface Gate {
    /**
     * Gives the principal's name, which is empty if the route or the cluster needs none. It must not block, and fails
     * with a {@link Rejection} if the call may not go on.
     */
    CompletableFuture<String> admit(Route route, Call call);
}
