package io.waybill.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * What one of Iceberg's transactions commits through. One that is committed twice would apply its updates again, against
 * themselves, and then delete live files.
 */
final class TransactionOperations implements TableOperations {
    final PagedMetadata paged;
    private final Operations ops;
    private final Commit commit;
    private final Intent intent;
    private final List<CopiedRows> copies = new ArrayList<>();
    private final List<Consumer<TableMetadata>> followers = new ArrayList<>();
    private @Nullable TableMetadata base;
    private @Nullable TableMetadata built;
    private @Nullable Version begun;
    private int updatesSeen;
    private boolean addsFiles;
    private boolean sent;
    private boolean applyingAgain;
    private boolean applied;
    private boolean watching;
    private boolean used;

    TransactionOperations(RemoteTable table, Commit commit, Intent intent) {
        this.paged = new PagedMetadata(Version::parseHeads, commit::hasLanded);
        this.ops = Operations.strict(table, commit, new View.ByRange(table, paged));
        this.commit = commit;
        this.intent = intent;
    }

    /** Whether the transaction has been given a newer base, and has not yet come to send it. */
    boolean isApplyingAgain() {
        return applyingAgain;
    }

    /** Whether this very build landed. */
    boolean wasApplied() {
        return applied;
    }

    /** Ends a step. As with Iceberg's own checks, the rows that it copies are validated now, and again on each newer base. */
    @Nullable
    Object commitStep(CopiedRows copied, Supplier<@Nullable Object> call) {
        copied.beginIn(current(), intent.ownSnapshots());
        copied.validate(this, current());
        Object result = call.get();
        copies.add(copied);
        return result;
    }

    /** Shows a listener what the next step builds on: now, and whenever the steps are applied again. */
    void beforeEachStep(Consumer<TableMetadata> listener) {
        followers.add(listener);
        listener.accept(built != null ? built : current());
    }

    private void buildOn(TableMetadata metadata) {
        built = metadata;
        followers.forEach(listener -> listener.accept(metadata));
    }

    /** Runs a call that the guard has seen. A step that ends outside any was made on the transaction's own operations. */
    <T extends @Nullable Object> T watch(Supplier<T> call) {
        boolean before = watching;
        watching = true;
        used = true;
        try {
            return call.get();
        } finally {
            watching = before;
        }
    }

    @Override
    public TableMetadata current() {
        return base != null ? base : ops.current();
    }

    /** Called when the transaction starts, and before each sending. A new object makes it apply its updates again. */
    @Override
    public TableMetadata refresh() {
        // Across class loaders Iceberg asks again as it opens the transaction, and only a commit may take a receipt.
        if (base != null && (!used || commit.hasLanded() || commit.landedEarlier(ops.table().sender))) {
            return base;
        }
        Version loaded = ops.table().load(Detail.HISTORY);
        if (begun == null) {
            begun = loaded;
        } else if (base != null && !sent && intent.holdsAsBuilt(begun, loaded)) {
            // Iceberg cannot apply such steps again, so on a busy table they would never be sent. Their requirements
            // cover the refs that they move.
            return base;
        }
        TableMetadata latest = paged.of(loaded);
        if (base != null) {
            Specs.requireNoneReplaced(base, latest);
            if (addsFiles) {
                new ColumnTypes().requireStillRead(base, latest);
            }
            if (intent.lacksUpdates()) {
                // Iceberg would apply only the steps that it has a builder for. So all go as built, or none.
                return base;
            }
        }
        applyingAgain |= base != null && !latest.equals(base);
        base = latest;
        buildOn(latest);
        return latest;
    }

    @Override
    public void commit(TableMetadata from, TableMetadata to) {
        if (applyingAgain) {
            copies.forEach(step -> step.validate(this, from));
        }
        applyingAgain = false;
        sent = true;
        if (!commit.hasLanded()) {
            applied = ops.committer().commit(from, to);
        }
    }

    /** What the transaction's updates work with. Iceberg asks at the start, and whenever a step ends. */
    @Override
    public TableOperations temp(TableMetadata uncommitted) {
        List<MetadataUpdate> all = uncommitted.changes();
        List<MetadataUpdate> added = List.copyOf(all.subList(Math.min(updatesSeen, all.size()), all.size()));
        updatesSeen = all.size();
        intent.noteOwn(added);
        StagedUpdates.note(added, commit, current());
        addsFiles |= added.stream()
                .anyMatch(update -> update instanceof MetadataUpdate.AddSnapshot add
                        && add.snapshot().summary() != null
                        && add.snapshot().summary().containsKey(SnapshotSummary.ADDED_FILE_SIZE_PROP));
        if (!watching && !uncommitted.equals(base)) {
            commit.requireOpen(ops.table().sender, intent);
            intent.addUnseen(added);
        }
        buildOn(uncommitted);
        return ops.temp(paged.extend(uncommitted), NoDeletes.afterExpiry(uncommitted, io()));
    }

    @Override
    public FileIO io() {
        return ops.io();
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return ops.metadataFileLocation(fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return ops.locationProvider();
    }
}
