package io.waybill.cli;

/** A failure whose message tells the user what to do, and so is printed without a stack trace. */
public sealed class Failure extends RuntimeException {
    /** A mistake in the arguments, which ends the command with status 2. */
    public static final class Usage extends Failure {
        public Usage(String message) {
            super(message);
        }
    }

    /** No node could answer just now. */
    public static final class Unavailable extends Failure {
        Unavailable(String message) {
            super(message);
        }
    }

    /** A node did not take the token or the credential. */
    public static final class Unauthorized extends Failure {
        Unauthorized(String message) {
            super(message);
        }
    }

    public Failure(String message) {
        super(message);
    }

    public Failure(String message, Throwable cause) {
        super(message, cause);
    }
}
