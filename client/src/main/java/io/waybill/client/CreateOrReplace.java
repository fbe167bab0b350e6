package io.waybill.client;

import io.waybill.client.transport.RestAdapter;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.metrics.MetricsReporter;
import org.jspecify.annotations.Nullable;

/**
 * Steps into the operations of a transaction that creates or replaces a table, whose request only Iceberg's catalog can
 * build. That request never changes, so after an unknown outcome it is sent again under the same key.
 */
final class CreateOrReplace extends TransactionGuard implements Intercepted.Interceptor {
    private final TableOperations stock;

    /** The table as the transaction found it, or null for a create. */
    private final @Nullable TableMetadata replaced;

    private final StepDigests writes = new StepDigests();
    private @Nullable UUID unanswered;

    private CreateOrReplace(TableOperations stock) {
        this.stock = stock;
        replaced = stock.current();
    }

    /** The same create or replace, safe to commit again. */
    static Transaction adopt(BaseTransaction open, MetricsReporter reporter) {
        var guard = new CreateOrReplace(open.underlyingOps());
        TableOperations ops = Intercepted.of(TableOperations.class, guard.stock, guard);
        return guard.open(open.tableName(), ops, true, open.currentMetadata(), reporter);
    }

    /** A replace lands on whatever rivals have done since it began, so its expiry cannot know which files are free. */
    @Override
    <T> T step(Class<T> type, Supplier<T> open) {
        if (unanswered != null) {
            throw new IllegalStateException(
                    "The transaction may have landed, and takes no more steps. Commit it again");
        }
        T step = open.get();
        if (step instanceof SnapshotUpdate<?> write) {
            return Intercepted.of(type, step, statingSteps(type, write));
        }
        return step instanceof ExpireSnapshots expiry ? type.cast(new ExpiredFiles().takeOver(expiry)) : step;
    }

    /** A writer's rerun may find the table and change it. The catalog then compares it with the run's last snapshot. */
    private Intercepted.Interceptor statingSteps(Class<?> type, SnapshotUpdate<?> write) {
        var noted = new Step(type, Map.of(), List.of());
        return (method, arguments, proceed) -> {
            noted.note(method, arguments);
            if (method.equals("commit")) {
                noted.addTo(writes, "");
                if (noted.namesWriter()) {
                    write.set(WriterRun.STEPS, writes.writesTo(""));
                }
            }
            return proceed.get();
        };
    }

    @Override
    void commit(Runnable commitTransaction) {
        commitTransaction.run();
    }

    @Override
    public @Nullable Object around(String method, Object[] arguments, Supplier<@Nullable Object> proceed) {
        return switch (method) {
            case "commit" -> send(proceed);
            // A load that failed, as after a rename, would make the transaction delete files that may have landed.
            case "refresh" -> unanswered == null ? proceed.get() : stock.current();
            case "temp" -> temp((TableMetadata) arguments[0]);
            default -> proceed.get();
        };
    }

    private @Nullable Object send(Supplier<@Nullable Object> proceed) {
        UUID key = unanswered != null ? unanswered : Commit.create().key();
        try {
            return RestAdapter.under(
                    key,
                    unanswered != null,
                    change -> replaced == null ? change : RemovedRefs.assertedInReplace(change, replaced.refs()),
                    proceed);
        } catch (CommitStateUnknownException e) {
            unanswered = key;
            throw e;
        } catch (RuntimeException e) {
            if (e instanceof CleanableFailure) {
                unanswered = null;
            }
            throw e;
        }
    }

    private TableOperations temp(TableMetadata uncommitted) {
        FileIO io = NoDeletes.afterExpiry(uncommitted, stock.io());
        return Intercepted.of(
                TableOperations.class,
                stock.temp(uncommitted),
                (method, arguments, proceed) -> method.equals("io") ? io : proceed.get());
    }
}
