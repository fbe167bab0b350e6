package io.waybill.ledger.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A place off the node's own disk, such as the blob store, for a few bytes that say how far that disk had got. All
 * calls may block, and throw if the place cannot be reached.
 */
public interface MarkStore {
    /** What was last written under a name, or null if certainly nothing was. */
    byte @Nullable [] read(String name);

    /** The same for a mark that is one number. Other bytes, such as a gateway's page, are no answer, so it throws. */
    default OptionalLong readNumber(String name) {
        byte[] mark = read(name);
        if (mark == null) {
            return OptionalLong.empty();
        }
        checkState(mark.length == Long.BYTES, "Storage sent %s bytes that are not the mark %s", mark.length, name);
        return OptionalLong.of(Longs.fromByteArray(mark));
    }

    /** Replaces what is under a name, which is a relative path. A reader sees the old bytes or the new. */
    void write(String name, byte[] mark);

    /** The same without blocking. What follows the future must not block either. */
    default CompletableFuture<Void> beginWrite(String name, byte[] mark, Executor threads) {
        return CompletableFuture.runAsync(() -> write(name, mark), threads);
    }

    /**
     * The names in a folder, which ends with a slash. A place that cannot list shows none. An object store takes any other
     * beginning of a name too, for which a file system shows none.
     */
    List<String> list(String folder);

    /** Does nothing if the name is not there. */
    void delete(String name);

    /** In few requests, if the place takes many names in one. */
    default void deleteAll(List<String> names) {
        names.forEach(this::delete);
    }

    /**
     * This place, and each other that may have come first under an earlier configuration or for another cluster. The
     * other calls reach only this one.
     */
    default List<MarkStore> locations() {
        return List.of(this);
    }

    /** Writes a file, and returns the time at which this place says that it did, if it keeps times. */
    default OptionalLong stamp(String name) {
        return OptionalLong.empty();
    }
}
