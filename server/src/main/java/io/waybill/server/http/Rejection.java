package io.waybill.server.http;

import io.waybill.catalog.Reply;
import io.waybill.protocol.Problem;

/** Turns a request away before it reaches the catalog. Nothing is recorded. */
public final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;
    private final String reason;

    public Rejection(Problem problem, String reason) {
        super(reason, null, false, false);
        this.problem = problem;
        this.reason = reason;
    }

    Reply reply() {
        Reply reply = Reply.error(problem, reason);
        return switch (problem) {
            case OVERLOADED -> reply.with("Retry-After", 1);
            case NOT_AUTHORIZED -> reply.with("WWW-Authenticate", "Bearer");
            default -> reply;
        };
    }
}
