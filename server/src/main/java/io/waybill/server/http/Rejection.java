package io.waybill.server.http;

import io.waybill.catalog.Reply;
import io.waybill.protocol.Headers;
import io.waybill.protocol.Problem;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Turns a request away before it reaches the catalog. Nothing is recorded. */
public final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;
    private final String reason;
    private final @Nullable String cluster;

    public Rejection(Problem problem, String reason) {
        this(problem, reason, null);
    }

    /** @param cluster this node's cluster, if the reply should name it */
    public Rejection(Problem problem, String reason, @Nullable String cluster) {
        super(reason, null, false, false);
        this.problem = problem;
        this.reason = reason;
        this.cluster = cluster;
    }

    /** The rejection with which a future failed, or null if it failed otherwise. */
    public static @Nullable Rejection in(@Nullable Throwable failure) {
        return switch (failure) {
            case Rejection rejection -> rejection;
            case CompletionException wrapper -> in(wrapper.getCause());
            case null, default -> null;
        };
    }

    public String reason() {
        return reason;
    }

    public Reply reply() {
        Reply reply = Reply.error(problem, reason);
        if (cluster != null) {
            reply = reply.with(Headers.CLUSTER, cluster);
        }
        return problem == Problem.NOT_AUTHORIZED ? reply.with("WWW-Authenticate", "Bearer") : reply;
    }
}
