package io.waybill.catalog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Request;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.Namespace;

final class Requests {
    private Requests() {}

    static Request read(Operation operation, String name, String client) {
        return of(operation, name, "", anonymous(client));
    }

    static Caller anonymous(String client) {
        return new Caller("", client, null, new UUID(0, 0), null);
    }

    /**
     * Its sender claims to see past any window, so that expiries land there too, and leave gaps in what is shown. It also
     * accepts what a register loses, so that stale and partial files land.
     */
    static Request of(Operation operation, String name, String body, Caller caller) {
        return new Request(
                operation,
                Namespace.of(World.NAMESPACE),
                name,
                Map.of("sees-all-history", "true", "accept-loss", "" + (operation == Operation.REGISTER_TABLE)),
                body.getBytes(UTF_8),
                caller);
    }

    static Request purging(Request drop) {
        return new Request(
                drop.operation(),
                drop.namespace(),
                drop.name(),
                Map.of("purgeRequested", "true"),
                drop.body(),
                drop.caller());
    }

    /** The request as a node receives it: each copy gets a spare key of its own. */
    static Request received(Request request, UUID spareKey) {
        Caller sender = request.caller();
        Caller caller = new Caller(
                sender.principal(), sender.client(), sender.key(), spareKey, sender.rebase(), sender.clearance());
        return new Request(
                request.operation(),
                request.namespace(),
                request.name(),
                request.parameters(),
                request.body(),
                caller,
                request.relayed());
    }
}
