package io.waybill.client;

import static java.util.Objects.requireNonNull;

import io.waybill.client.transport.Call;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.jspecify.annotations.Nullable;

/** One of Iceberg's own snapshot updates, run under a {@link Commit}. */
final class StandardUpdate implements Intercepted.Interceptor {
    /** Any other call, such as {@code validateWith}, may ask for a check that the catalog cannot run on a newer base. */
    private static final Set<String> REBASABLE = Set.of(
            "appendFile",
            "appendManifest",
            "addFile",
            "deleteFile",
            "rewriteFiles",
            "dataSequenceNumber",
            "validateFromSnapshot",
            "set",
            "toBranch",
            "stageOnly",
            "deleteWith",
            "scanManifestsWith",
            "writeManifestsWith",
            "apply",
            "commit",
            "updateEvent",
            "toString",
            "hashCode",
            "equals");

    private final RemoteTable table;
    private final Commit commit;
    private final UpdateView view;
    private final Intent intent;
    private final Step noted;
    private final OwnDeletionVectors vectors = new OwnDeletionVectors();
    private final CopiedRows copied = new CopiedRows();
    private final UpdateChecks checks;
    private final Operations ops;
    private @Nullable OwnersValidation validation;
    private @Nullable RowDelta rowDelta;
    private boolean rebase;

    private StandardUpdate(Class<?> type, RemoteTable table, Commit commit, Intent intent) {
        this.table = table;
        this.commit = commit;
        this.view = new UpdateView(table, commit::hasLanded);
        this.intent = intent;
        this.noted = intent.add(type, commit);
        this.checks = new UpdateChecks(type);
        this.ops = Operations.of(table, commit, this::withTerms, view);
        this.rebase = type == AppendFiles.class || type == RewriteFiles.class;
    }

    static <T extends SnapshotUpdate<T>> T of(
            Class<T> type, RemoteTable table, Commit commit, Function<TableOperations, T> factory) {
        Intent intent = Intent.ofUpdate(table);
        var watcher = commit.step(table.sender, intent, () -> new StandardUpdate(type, table, commit, intent));
        T update = factory.apply(watcher.ops);
        watcher.validation = new OwnersValidation(
                update, watcher.checks, table.sender.policy().retriesConflicts());
        watcher.rowDelta = update instanceof RowDelta delta ? delta : null;
        update.scanManifestsWith(JoiningExecutor.INSTANCE);
        if (IcebergRelease.writesManifestsWithExecutor()) {
            update.writeManifestsWith(
                    JoiningExecutor.INSTANCE, Runtime.getRuntime().availableProcessors());
        }
        T watched = Intercepted.of(type, update, watcher);
        commit.summary().forEach(watched::set);
        return watched;
    }

    @Override
    public @Nullable Object around(String method, Object[] arguments, Supplier<@Nullable Object> proceed) {
        commit.beforeCall(table.sender, intent, method);
        checks.note(method, arguments);
        view.note(method, arguments);
        rebase &= REBASABLE.contains(method);
        noted.note(method, arguments);
        vectors.note(method, arguments);
        copied.note(method, arguments);
        if (!method.equals("commit")) {
            return commit.step(table.sender, intent, proceed);
        }
        if (rowDelta != null && vectors.areAllThatIsValidated()) {
            view.onHead(rowDelta::validateFromSnapshot);
        }
        OwnersValidation byOwner = requireNonNull(validation);
        view.leaveHistoryTo(byOwner);
        try {
            // An update tells its table of the change only if it gets to send it.
            if (!commit.run(table.sender, intent, Intercepted.forEffect(proceed))) {
                table.changed();
            }
            return null;
        } finally {
            byOwner.endTry();
            view.done();
            Long scanned = view.fromSnapshotId();
            if (scanned != null) {
                table.pauses.end(scanned);
            }
        }
    }

    /** The header of a commit with checks says "false", so that only its checks can let it pass another. */
    private Call withTerms(Call call, TableMetadata base) {
        OwnersValidation byOwner = requireNonNull(validation);
        if (!byOwner.hasSkipped()) {
            copied.validate(ops, base);
        }
        // A compaction that Iceberg has validated needs no checks, and the catalog rebases it without them.
        if (rebase && !byOwner.hasSkipped()) {
            byOwner.endTry();
            return call.rebasing(true);
        }
        return byOwner.describe(call, base).rebasing(false);
    }
}
