package io.waybill.server.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.protocol.Ownership;
import io.waybill.protocol.Problem;
import io.waybill.server.http.Call;
import io.waybill.server.http.Rejection;
import io.waybill.server.http.Route;
import io.waybill.server.http.Route.Access;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Has each request served by its table's owner. Every change carries a key, so sending it twice is safe. */
public final class Router {
    private final Liveness liveness;
    private final Function<Request, @Nullable TableIdentifier> routeOf;
    private final Function<Request, Reply> catalog;

    public Router(
            Liveness liveness, Function<Request, @Nullable TableIdentifier> routeOf, Function<Request, Reply> catalog) {
        this.liveness = liveness;
        this.routeOf = routeOf;
        this.catalog = catalog;
    }

    /** Tries the live nodes in the order in which they would own the table, and this node at the latest. */
    public Reply route(Request request) {
        TableIdentifier table = routeOf.apply(request);
        Set<String> candidates = liveness.live();
        while (!candidates.isEmpty()) {
            String owner = table == null ? nearest(candidates) : Ownership.ownerOf(table, candidates);
            Peer peer = liveness.peer(owner);
            if (peer == null) {
                break;
            }
            try {
                return Wire.reply(peer.forward(Wire.pack(request)).join().getBytes());
            } catch (CancellationException | CompletionException e) {
                candidates = Set.copyOf(Sets.difference(Sets.intersection(candidates, liveness.live()), Set.of(owner)));
            }
        }
        return catalog.apply(request);
    }

    private String nearest(Set<String> candidates) {
        return candidates.contains(liveness.self())
                ? liveness.self()
                : candidates.iterator().next();
    }

    /** What other nodes call. A forwarded request is served here, whoever this node takes to be the owner. */
    public List<Route> routes() {
        return List.of(
                peerRoute(
                                "ping",
                                _ -> new Reply(
                                        200, Map.of(), liveness.state().name().getBytes(UTF_8), false))
                        .instantly(),
                peerRoute("requests", call -> Wire.pack(catalog.apply(Wire.request(call.body())))));
    }

    private Route peerRoute(String action, Function<Call, Reply> handler) {
        return Route.of("POST " + Wire.ROOT + "{from}/{to}/" + action, Access.PEER, call -> {
            if (!call.variable("to").equals(liveness.self())) {
                throw new Rejection(Problem.NOT_FOUND, "This is node " + liveness.self());
            }
            Reply reply = handler.apply(call);
            return liveness.mayReach(call.variable("from")) ? reply : Reply.error(Problem.UNAVAILABLE, "Cut off");
        });
    }
}
