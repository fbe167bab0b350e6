package io.waybill.storage;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import org.apache.iceberg.io.BulkDeletionFailureException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds up the failures of one call that deletes many files. */
public final class BulkDeletion {
    private static final Logger LOG = LoggerFactory.getLogger(BulkDeletion.class);

    private int filesLeft;
    private boolean wereAllDenied = true;

    public void fail(int files, UncheckedIOException failure) {
        if (filesLeft == 0) {
            LOG.warn(failure.getMessage());
        }
        filesLeft += files;
        wereAllDenied &= failure.getCause() instanceof AccessDeniedException;
    }

    /** The failure's cause is an {@link AccessDeniedException} if each file is gone or denied, so that none is in doubt. */
    public void requireDone() {
        if (filesLeft > 0) {
            BulkDeletionFailureException failure = new BulkDeletionFailureException(filesLeft);
            if (wereAllDenied) {
                failure.initCause(new AccessDeniedException(filesLeft + " files"));
            }
            throw failure;
        }
    }
}
