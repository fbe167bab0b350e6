package io.waybill.server.credentials;

import io.waybill.catalog.Reply;
import io.waybill.server.http.Call;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A way to have storage enforce a {@link Permit}. Its methods may run on an event loop, so they must not block. */
public abstract class Mechanism implements AutoCloseable {
    /** Its name in the header {@code X-Iceberg-Access-Delegation}. */
    abstract String name();

    /** The settings that send a client to the table's endpoint, where it gets access or learns why not. */
    abstract Map<String, String> referral(Permit permit);

    /** Fails with a refusal if this mechanism cannot keep a client to the permit. */
    abstract CompletableFuture<Handout> handOut(Permit permit);

    /** Its own POST endpoints, by their paths below a table's. These run on virtual threads, and may block. */
    Map<String, BiFunction<Call, Permit, Reply>> posts() {
        return Map.of();
    }

    /**
     * Blocks until it knows that it can give access below a location.
     *
     * @throws IllegalArgumentException if it cannot
     */
    public void tryOut(String location) {}

    @Override
    public void close() {}
}
