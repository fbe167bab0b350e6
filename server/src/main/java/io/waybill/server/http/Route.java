package io.waybill.server.http;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.Reply;
import io.waybill.protocol.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint.
 *
 * @param path a template, in which {@code {name}} stands for one segment
 * @param handler may run on an event loop, so it must not block
 */
public record Route(String method, String path, Access access, Function<Call, CompletableFuture<Reply>> handler) {
    /** Who may call a route on a cluster with authentication. */
    public enum Access {
        ANYONE,
        /** Any principal that holds a grant in the warehouse that the path names. */
        READER,
        /** Any principal, where a wrong refusal could make the client delete files that a commit made live. */
        WRITER,
        /** A principal with an admin grant on the whole warehouse that the path names. */
        WAREHOUSE_ADMIN,
        /** A principal with an admin grant on the whole of the first warehouse, which makes it an admin of the cluster. */
        ADMIN
    }

    /** @param endpoint a method and a path, such as {@code GET /livez} */
    public static Route async(String endpoint, Access access, Function<Call, CompletableFuture<Reply>> handler) {
        int space = endpoint.indexOf(' ');
        return new Route(endpoint.substring(0, space), endpoint.substring(space + 1), access, handler);
    }

    /** A route that may block. It runs on a virtual thread. */
    public static Route of(String endpoint, Access access, Function<Call, Reply> handler) {
        return async(endpoint, access, call -> supplyAsync(() -> handler.apply(call), Threads.VIRTUAL));
    }

    /** A route that answers from memory, so that no backlog of other work can delay it. */
    public static Route instant(String endpoint, Access access, Function<Call, Reply> handler) {
        return async(endpoint, access, handler.andThen(CompletableFuture::completedFuture));
    }

    /** An operator's endpoint, where an illegal argument is the caller's mistake and null means no content. */
    public static Route admin(String endpoint, Function<Call, @Nullable JsonNode> handler) {
        return of(endpoint, Access.ADMIN, call -> {
            try {
                JsonNode body = handler.apply(call);
                return body == null ? Reply.noContent() : Reply.json(body);
            } catch (IllegalArgumentException e) {
                return Reply.error(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
            }
        });
    }

    public Route handledBy(Function<Call, CompletableFuture<Reply>> other) {
        return new Route(method, path, access, other);
    }

    public Route openTo(Access callers) {
        return new Route(method, path, callers, handler);
    }
}
