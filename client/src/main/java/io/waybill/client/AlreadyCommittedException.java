package io.waybill.client;

import org.apache.iceberg.exceptions.RESTException;
import org.jspecify.annotations.Nullable;

/**
 * A commit was refused because an earlier run of it, or all of its files, are known to have landed. That run may have
 * asked for less. Its files must not be deleted. A doubt is a {@link CannotTellException} instead.
 */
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
