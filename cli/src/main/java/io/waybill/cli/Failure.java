package io.waybill.cli;

/** A failure whose message tells the user what to do, and so is printed without a stack trace. */
public final class Failure extends RuntimeException {
    public Failure(String message) {
        super(message);
    }

    public Failure(String message, Throwable cause) {
        super(message, cause);
    }
}
