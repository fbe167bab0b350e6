package io.waybill.upkeep;

import org.jspecify.annotations.Nullable;

/** Upkeep cannot rewrite something exactly, or within its memory. The message tells the table's owner why. */
final class LeftAlone extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The one data file to blame, without which the others can be rewritten. */
    final @Nullable String file;

    LeftAlone(String reason) {
        super(reason);
        this.file = null;
    }

    LeftAlone(String file, String complaint) {
        super(file + " " + complaint);
        this.file = file;
    }
}
