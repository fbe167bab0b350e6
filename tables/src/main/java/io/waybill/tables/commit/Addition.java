package io.waybill.tables.commit;

import io.waybill.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a request means to add, whether or not it can.
 *
 * @param branch null if it is only staged
 * @param source a hash of the files that its writer sent, or null if the catalog drew its id, which is then new
 * @param files reads them on first use, as far as they can be read
 */
public record Addition(
        @Nullable String branch,
        long snapshotId,
        @Nullable Long parentId,
        @Nullable Long source,
        Map<String, String> summary,
        Supplier<Files> files) {

    /**
     * What its own manifests say that it adds and removes.
     *
     * @param oldestMillis asks storage when the first of the added files was written. It gives 0 if that is not known
     */
    public record Files(List<String> added, Set<String> removed, Once<Long> oldestMillis) {
        /** Half of a note's life, which leaves the rest for the error of storage's clock. */
        private static final Duration YOUNG = Ledger.KEY_LIFETIME.dividedBy(2);

        public Files(List<String> added, Set<String> removed) {
            this(added, removed, new Once<>(() -> 0L));
        }

        /** Whether any commit that has added one of them since it was written still has its notes. */
        public boolean areYoung(long nowMillis) {
            return oldestMillis.get() >= nowMillis - YOUNG.toMillis();
        }
    }
}
