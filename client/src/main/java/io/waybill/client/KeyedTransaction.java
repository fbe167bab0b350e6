package io.waybill.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.metrics.MetricsReporter;
import org.jspecify.annotations.Nullable;

/**
 * A transaction under a {@link Commit}. It may be a rerun, and then any of its steps can fail validation against the
 * earlier run. Such a failure must not let the application delete that run's files.
 */
final class KeyedTransaction extends TransactionGuard {
    private final RemoteTable table;
    private final Commit commit;
    private final Intent intent;
    private final TransactionOperations ops;
    private final List<ExpiredFiles> expiries = new ArrayList<>();
    private @Nullable RuntimeException failure;

    private KeyedTransaction(RemoteTable table, Commit commit) {
        this.table = table;
        this.commit = commit;
        intent = Intent.ofTransaction(table);
        ops = new TransactionOperations(table, commit, intent);
    }

    static Transaction begin(RemoteTable table, Commit commit, String name, MetricsReporter reporter) {
        var guard = new KeyedTransaction(table, commit);
        return commit.step(
                table.sender, guard.intent, () -> guard.open(name, guard.ops, false, guard.ops.refresh(), reporter));
    }

    @Override
    <T> T step(Class<T> type, Supplier<T> open) {
        commit.requireOpen(table.sender, intent);
        if (type == ExpireSnapshots.class) {
            requireWholeHistory("expire snapshots");
        }
        Step update = intent.add(type, commit);
        T step = commit.step(table.sender, intent, open);
        if (step instanceof ExpireSnapshots expiry) {
            var files = new ExpiredFiles();
            expiries.add(files);
            step = type.cast(files.takeOver(expiry));
        }
        var copied = new CopiedRows();
        var vectors = new OwnDeletionVectors();
        T stock = step;
        return Intercepted.of(type, step, (method, arguments, proceed) -> {
            commit.beforeCall(table.sender, intent, method);
            if (method.equals("removeStatistics") || method.equals("removePartitionStatistics")) {
                requireWholeHistory("remove statistics");
            } else if (type == ManageSnapshots.class) {
                ops.paged.mention(arguments);
            }
            update.note(method, arguments);
            copied.note(method, arguments);
            vectors.note(method, arguments);
            if (method.equals("commit") && stock instanceof RowDelta delta && vectors.areAllThatIsValidated()) {
                ops.beforeEachStep(metadata -> vectors.skipHistory(delta, metadata));
            }
            Supplier<@Nullable Object> call = method.equals("commit") ? () -> ops.commitStep(copied, proceed) : proceed;
            return commit.step(table.sender, intent, () -> ops.watch(call));
        });
    }

    /** A transaction takes its metadata before it is told its steps. */
    private void requireWholeHistory(String step) {
        if (ops.paged.isPartial()) {
            throw new UnsupportedOperationException("A transaction cannot " + step
                    + " on a table with a window and a long history. Do it on the table itself");
        }
    }

    @Override
    void commit(Runnable commitTransaction) {
        commit.run(table.sender, intent, () -> commitUnlessFailed(commitTransaction));
        table.changed();
        if (ops.wasApplied()) {
            expiries.forEach(files -> files.delete(table));
        }
    }

    /**
     * After a cleanable failure Iceberg's transaction has deleted its manifests. After any failure while it applies its
     * steps again, it is left with only the first of them, or none, and would commit those.
     */
    private void commitUnlessFailed(Runnable commitTransaction) {
        if (failure != null) {
            throw failure;
        }
        try {
            ops.watch(() -> {
                commitTransaction.run();
                if (!commit.hasLanded() && commit.isGuardedByKeyAlone()) {
                    // It found nothing to change, so Iceberg sent nothing. A rerun could find something.
                    ops.commit(ops.current(), ops.current());
                } else if (!commit.hasLanded() && !commit.summary().isEmpty()) {
                    commit.requireEarlierRun(table);
                }
                return true;
            });
        } catch (RuntimeException | Error e) {
            if (e instanceof RuntimeException refusal && e instanceof CleanableFailure) {
                failure = refusal;
            } else if (ops.isApplyingAgain()) {
                failure = new CommitFailedException(
                        e, "The transaction failed while its steps were applied to a newer table. Build it again");
            }
            throw e;
        }
    }
}
