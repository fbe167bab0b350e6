package io.waybill.tables.manifest;

import io.waybill.tables.Refusal;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.files.Warehouse;
import org.jspecify.annotations.Nullable;

/** What kept a list or a manifest from being read, where no retry would get past it soon. Each walk decides what that means to it. */
public final class Obstacle {
    private final String file;
    private final RuntimeException cause;
    private final Warehouse warehouse;

    public enum Kind {
        MISSING,
        /** It is damaged or encrypted, or lies where the catalog does not look. */
        UNREADABLE,
        /** Storage turns it away, by a policy or from an archive, and may yet show it. */
        REFUSED
    }

    private Obstacle(String file, RuntimeException cause, Warehouse warehouse) {
        this.file = file;
        this.cause = cause;
        this.warehouse = warehouse;
    }

    /** Returns null if the reading gets to its end. Any other failure of storage is thrown, since it says nothing of the file. */
    public static @Nullable Obstacle to(String file, Warehouse warehouse, Runnable reading) {
        try {
            reading.run();
            return null;
        } catch (Refusal e) {
            return new Obstacle(file, e, warehouse);
        } catch (StorageException e) {
            if (!e.wasRefused()) {
                throw e;
            }
            return new Obstacle(file, e, warehouse);
        }
    }

    public String file() {
        return file;
    }

    /** This asks storage whether the file exists, unless it was refused. */
    public Kind kind() {
        return refusal() != null ? Kind.REFUSED : warehouse.lacks(file) ? Kind.MISSING : Kind.UNREADABLE;
    }

    /** Storage's answer, if that was the obstacle. */
    public @Nullable StorageException refusal() {
        return cause instanceof StorageException refusal ? refusal : null;
    }

    /** For a walk that cannot go on without the file: throws the failure as it came. */
    @SuppressWarnings("DoNotCallSuggester")
    public void raise() {
        throw cause;
    }
}
