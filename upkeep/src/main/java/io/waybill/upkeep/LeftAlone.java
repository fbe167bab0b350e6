package io.waybill.upkeep;

/** Upkeep cannot rewrite something exactly, or within its memory. The message tells the table's owner why. */
final class LeftAlone extends RuntimeException {
    static final String TOO_LARGE =
            ", for which upkeep has no room. Give it a larger heap or fewer threads, or run the Spark job";

    private static final long serialVersionUID = 1;

    LeftAlone(String reason) {
        super(reason);
    }
}
