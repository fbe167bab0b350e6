package io.waybill.client;

import org.apache.iceberg.exceptions.RESTException;

/**
 * A commit was not applied, because the catalog cannot tell whether its work or its files are in the table already. It
 * is not done, and its files must not be deleted. Look at the table, and commit what it lacks under a new number.
 */
public final class CannotTellException extends RESTException {
    CannotTellException(String message) {
        super("%s", message);
    }
}
