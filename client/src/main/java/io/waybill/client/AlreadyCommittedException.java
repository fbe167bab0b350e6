package io.waybill.client;

import org.apache.iceberg.exceptions.RESTException;
import org.jspecify.annotations.Nullable;

/** A commit was refused because some of its files are in the table already. They must not be deleted. */
public final class AlreadyCommittedException extends RESTException {
    private final @Nullable Outcome original;

    AlreadyCommittedException(String message, @Nullable Outcome original) {
        super("%s", message);
        this.original = original;
    }

    /** The commit that added them, if the catalog named it. */
    public @Nullable Outcome original() {
        return original;
    }
}
