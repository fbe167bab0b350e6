package io.waybill.protocol;

/**
 * Every way in which a request can fail. Key records store the position of a constant, so add new ones at the end. A
 * node of the release before cannot read a new position, so store one only under a new cluster format.
 */
public enum Problem {
    BAD_REQUEST(400, "BadRequestException"),
    NOT_AUTHORIZED(401, "NotAuthorizedException"),
    FORBIDDEN(403, "ForbiddenException"),
    NO_SUCH_NAMESPACE(404, "NoSuchNamespaceException"),
    NO_SUCH_TABLE(404, "NoSuchTableException"),
    NO_SUCH_VIEW(404, "NoSuchViewException"),
    NOT_FOUND(404, "NotFoundException"),
    ALREADY_EXISTS(409, "AlreadyExistsException"),
    NAMESPACE_NOT_EMPTY(409, "NamespaceNotEmptyException"),
    CONFLICT(409, "CommitFailedException"),
    TOO_LARGE(413, "RequestTooLargeException"),
    UNPROCESSABLE(422, "UnprocessableEntityException"),
    KEY_EXPIRED(422, "IdempotencyKeyExpiredException"),
    KEY_REUSED(422, "IdempotencyKeyReusedException"),
    ALREADY_COMMITTED(422, "AlreadyCommittedException"),
    OVERLOADED(429, "TooManyRequestsException"),
    INTERNAL(500, "ServiceFailureException"),
    UNAVAILABLE(503, "ServiceUnavailableException"),
    ILLEGAL_ARGUMENT(400, "IllegalArgumentException"),
    /** A change came with a token that does not hold. Unlike a 401, this makes no client delete its files. */
    TOKEN_REFUSED(419, "AuthenticationTimeoutException"),
    NO_SUCH_WAREHOUSE(404, "NoSuchWarehouseException"),
    /** In place of a 503, for a commit whose sender would take that for a failure. */
    OUTCOME_UNKNOWN(504, "CommitStateUnknownException"),
    /** The request was not applied, and the catalog cannot tell whether its work or its files are in the table. */
    CANNOT_TELL(422, "CannotTellException"),
    /** The events after a cursor can no longer all be had. Only reads get it, so no key record holds it. */
    CURSOR_EXPIRED(410, "CursorExpiredException"),
    /** Only reads get this and the next. */
    NO_SUCH_PLAN_ID(404, "NoSuchPlanIdException"),
    NO_SUCH_PLAN_TASK(404, "NoSuchPlanTaskException");

    private final int status;
    private final String type;

    Problem(int status, String type) {
        this.status = status;
        this.type = type;
    }

    public int status() {
        return status;
    }

    /** The {@code type} in Iceberg's error format. */
    public String type() {
        return type;
    }

    /** Whether the request is refused for good. Otherwise it may be sent again, and may even have landed. */
    public boolean isFinal() {
        return status < 429 && this != TOKEN_REFUSED;
    }
}
