package io.waybill.ledger;

/** The ledger could not answer in time. A proposed command may or may not take effect. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean unsent;

    public UnavailableException(String message) {
        this(message, false);
    }

    private UnavailableException(String message, boolean unsent) {
        super(message);
        this.unsent = unsent;
    }

    public static UnavailableException unsent(String message) {
        return new UnavailableException(message, true);
    }

    /** Whether the message that failed is known to have reached no handler: it had no connection, or was turned away. */
    public boolean isUnsent() {
        return unsent;
    }
}
