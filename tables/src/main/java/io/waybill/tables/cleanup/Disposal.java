package io.waybill.tables.cleanup;

import static java.util.function.Predicate.not;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which the catalog deletes a file that a table has named, or could. It locks a batch of files, asks again
 * which of them may go, and deletes those. So a file goes only if it is unused at a position of the log at which it is
 * already locked. None goes from {@link ForeignDirectories}.
 */
public record Disposal(PacedStorage storage, DeletionLocks locks) {
    /** Each batch has the commits that are in flight in its areas built again, and a node that dies bars one batch's names. */
    static final int FILES_PER_BATCH = 10_000;

    /** Asks again which files may go. */
    public interface Recheck {
        /** Reads current rows, and returns the test for one batch of files, or null if no more are to go. */
        @Nullable
        Predicate<String> mayGo();
    }

    /**
     * Returns whether it got to the end.
     *
     * @param stages no file goes before all those of the earlier stages have or are denied, so that those which name others can be last,
     *     and whoever follows an interrupted disposal still finds the rest
     * @param denied is told of a stage's files that storage will not delete, before the next stage begins
     */
    public boolean delete(List<List<String>> stages, Recheck recheck, Consumer<List<String>> denied) {
        // A register may know a data file only by the list that leads to it, so every batch locks the lists' areas too.
        List<String> lists = stages.getLast();
        for (List<List<String>> batch : batches(stages)) {
            AtomicBoolean done = new AtomicBoolean();
            locks.during(batch.stream().flatMap(List::stream).toList(), lists, storage, deletions -> {
                Predicate<String> mayGo = recheck.mayGo();
                if (mayGo != null) {
                    Predicate<String> isForeign =
                            ForeignDirectories.holding(locks.ledger().rows());
                    for (List<String> stage : batch) {
                        List<String> left = deletions.deleteAll(stage.stream()
                                .filter(mayGo)
                                .filter(not(isForeign))
                                .filter(not(storage.warehouse()::mayHaveUnseenLinks))
                                .toList());
                        if (!left.isEmpty()) {
                            denied.accept(left);
                        }
                    }
                    done.set(true);
                }
            });
            if (!done.get()) {
                return false;
            }
        }
        return true;
    }

    /** Each batch is a list of stages, or of parts of them. */
    private static List<List<List<String>>> batches(List<List<String>> stages) {
        List<List<List<String>>> batches = new ArrayList<>();
        int room = 0;
        for (List<String> stage : stages) {
            for (List<String> part : Lists.partition(stage, FILES_PER_BATCH)) {
                if (part.size() > room) {
                    batches.add(new ArrayList<>());
                    room = FILES_PER_BATCH;
                }
                batches.getLast().add(part);
                room -= part.size();
            }
        }
        return batches;
    }
}
