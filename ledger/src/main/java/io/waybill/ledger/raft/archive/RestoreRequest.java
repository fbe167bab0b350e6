package io.waybill.ledger.raft.archive;

import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks of a restore from the archive.
 *
 * @param cluster the id of the cluster to restore, or null for the one that has not been replaced
 * @param until the time to go back to, or null for the archive's end
 * @param progress is told a line of text now and then
 */
public record RestoreRequest(
        @Nullable String cluster, @Nullable Instant until, Fencing fencing, Consumer<String> progress) {

    /** What becomes of the cluster that wrote the archive. */
    public enum Fencing {
        /** It can never start again. The restore is refused if it still runs. */
        IF_STOPPED,
        /** It halts if it runs, and can never start again. */
        EVEN_IF_RUNNING,
        /** It is left alone, as in a drill. */
        NONE
    }
}
