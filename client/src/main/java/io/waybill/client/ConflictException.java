package io.waybill.client;

import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;

/** A commit lost a race, and the retry policy leaves it to the application to build it again. Nothing landed. */
public final class ConflictException extends ValidationException {
    ConflictException(CommitFailedException conflict) {
        super("%s", conflict.getMessage());
        initCause(conflict);
    }
}
