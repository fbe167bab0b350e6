package io.waybill.upkeep;

/** Upkeep cannot rewrite something exactly, or within its memory. The message tells the table's owner why. */
final class LeftAlone extends RuntimeException {
    private static final long serialVersionUID = 1;

    LeftAlone(String reason) {
        super(reason);
    }
}
