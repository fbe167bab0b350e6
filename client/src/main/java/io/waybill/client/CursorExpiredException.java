package io.waybill.client;

/**
 * The events after a cursor can no longer all be had: some are over 24 hours old, or the cursor is from a history that a
 * restore has replaced. Take a new cursor, and then load the tables again.
 */
public final class CursorExpiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CursorExpiredException(String message) {
        super(message);
    }
}
