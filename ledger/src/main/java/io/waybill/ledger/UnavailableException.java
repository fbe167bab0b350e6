package io.waybill.ledger;

/** The ledger could not answer in time. A proposed command may or may not take effect. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message);
    }
}
