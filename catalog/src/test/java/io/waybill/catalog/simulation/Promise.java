package io.waybill.catalog.simulation;

import com.google.errorprone.annotations.FormatMethod;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/** What a run is checked against. */
enum Promise {
    /** An acknowledged change has landed, and nothing undoes it that was not asked to. */
    SAVED,
    AT_MOST_ONCE,
    /** A retry gets the original outcome for 24 hours, and is refused after that. */
    SAME_OUTCOME,
    /** A request that got a status at which clients delete their files has not landed, and never does. */
    REFUSAL_IS_FINAL,
    /** A change lands whole, on the latest snapshot, with its requirements true, and changes just its own files. */
    LINEAR_HISTORY,
    /** A snapshot's rows, with its delete files applied, are its parent's and what its job meant to change. */
    RIGHT_ROWS,
    FRESH_READS,
    NO_MISSING_FILE,
    /** The collector takes exactly the files of a managed table that nothing has reached for an hour. */
    EXACT_COLLECTION,
    /** Nothing fails unexpectedly, and once the faults end every request is answered. */
    PROGRESS;

    static final class Broken extends AssertionError {
        private static final long serialVersionUID = 1;

        final Promise promise;

        Broken(Promise promise, String detail) {
            super(promise + " is broken: " + detail);
            this.promise = promise;
        }
    }

    /**
     * Tries seeds in order, so that a commit always gives the same result. The limit is far past what any planted bug
     * needs. A bug may break another promise first, but a seed that fails in any other way ends the search.
     */
    OptionalLong firstSeedThatBreaksIt(LongConsumer run) {
        for (long seed = 1; seed <= 500; seed++) {
            try {
                run.accept(seed);
            } catch (Broken broken) {
                if (broken.promise == this) {
                    return OptionalLong.of(seed);
                }
                System.out.println("Seed " + seed + " breaks " + broken.promise + " first");
            }
        }
        return OptionalLong.empty();
    }

    @FormatMethod
    void check(boolean holds, String detail, Object... values) {
        if (!holds) {
            throw new Broken(this, String.format(detail, values));
        }
    }
}
