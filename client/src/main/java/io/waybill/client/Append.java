package io.waybill.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.EnvironmentContext;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotAncestryValidator;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.events.CreateSnapshotEvent;
import org.apache.iceberg.events.Listeners;
import org.apache.iceberg.metrics.CommitMetrics;
import org.apache.iceberg.metrics.CommitMetricsResult;
import org.apache.iceberg.metrics.DefaultMetricsContext;
import org.apache.iceberg.metrics.ImmutableCommitReport;
import org.apache.iceberg.metrics.Timer;
import org.apache.iceberg.util.DataFileSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append that costs one request and no load. If it is asked for anything that the append endpoint cannot do, it
 * hands itself over to Iceberg's own append.
 */
final class Append implements AppendFiles {
    private static final Logger LOG = LoggerFactory.getLogger(Append.class);

    final RemoteTable table;

    private final WaybillTable owner;
    private final Commit commit;
    private final Supplier<AppendFiles> newStandard;
    private final DataFileSet files = DataFileSet.create();
    private final Map<String, String> summary = new HashMap<>();
    private final List<Consumer<AppendFiles>> calls = new ArrayList<>();
    private final ColumnTypes columns = new ColumnTypes();
    private @Nullable TableMetadata begun;
    private String branch = SnapshotRef.MAIN_BRANCH;
    private Consumer<String> delete;
    private @Nullable AppendFiles standard;
    private @Nullable CreateSnapshotEvent event;

    /** Throws if a sending has landed unseen. */
    private Runnable requireOpen = () -> {};

    Append(WaybillTable owner, RemoteTable table, Commit commit, Supplier<AppendFiles> newStandard) {
        this.owner = owner;
        this.table = table;
        this.commit = commit;
        this.newStandard = newStandard;
        delete = table.io::deleteFile;
    }

    @Override
    public AppendFiles appendFile(DataFile file) {
        requireOpen.run();
        PartitionSpec spec = specOf(requireNonNull(file, "Invalid data file: null"));
        if (spec == null) {
            throw new IllegalArgumentException(
                    "Cannot find partition spec " + file.specId() + " for data file: " + file.location());
        }
        begun = begun != null ? begun : table.definition();
        // A file from a scan carries the row ids that it had there, and an append assigns new ones.
        DataFile copy = file.firstRowId() == null
                ? file.copy()
                : DataFiles.builder(spec).copy(file).withFirstRowId(null).build();
        files.add(copy);
        columns.add(copy);
        return remember(append -> append.appendFile(copy));
    }

    @Override
    public AppendFiles set(String property, String value) {
        requireOpen.run();
        summary.put(property, value);
        return remember(append -> append.set(property, value));
    }

    @Override
    public AppendFiles toBranch(String name) {
        requireOpen.run();
        SnapshotRef ref = table.ref(requireNonNull(name, "Invalid branch name: null"));
        if (ref != null && ref.isTag()) {
            throw new IllegalArgumentException("Cannot append to " + name + ": it is not a branch");
        }
        branch = name;
        return remember(append -> append.toBranch(name));
    }

    @Override
    public AppendFiles deleteWith(Consumer<String> deleteFunction) {
        delete = deleteFunction;
        return remember(append -> append.deleteWith(deleteFunction));
    }

    @Override
    public AppendFiles scanManifestsWith(ExecutorService executor) {
        return remember(append -> append.scanManifestsWith(executor));
    }

    @Override
    public AppendFiles writeManifestsWith(ExecutorService executor, int parallelism) {
        return remember(append -> append.writeManifestsWith(executor, parallelism));
    }

    @Override
    public AppendFiles appendManifest(ManifestFile manifest) {
        columns.addUnseen();
        standard().appendManifest(manifest);
        return this;
    }

    @Override
    public AppendFiles validateWith(SnapshotAncestryValidator validator) {
        standard().validateWith(validator);
        return this;
    }

    @Override
    public AppendFiles stageOnly() {
        standard().stageOnly();
        return this;
    }

    @Override
    public Snapshot apply() {
        return standard().apply();
    }

    @Override
    public @Nullable Object updateEvent() {
        return standard == null ? event : standard.updateEvent();
    }

    @Override
    public void commit() {
        if (standard != null) {
            standard.commit();
            return;
        }
        CommitMetrics metrics = CommitMetrics.of(new DefaultMetricsContext());
        Timer.Timed timed = metrics.totalDuration().start();
        Outcome receipt = Appender.append(commit, this, intent(), metrics.attempts());
        timed.stop();
        try {
            report(receipt, metrics);
        } catch (RuntimeException e) {
            // Once the outcome is known, nothing may hide it.
            LOG.warn("Could not report the append", e);
        }
    }

    /** Whether it can be part of a transaction without losing a safeguard. */
    boolean canJoin(Commit transaction) {
        return standard == null && !owner.isUnderOtherThan(transaction);
    }

    void guardWith(Runnable check) {
        requireOpen = check;
    }

    String branch() {
        return branch;
    }

    private Intent intent() {
        Intent intent = Intent.ofUpdate(table);
        Step update = intent.add(AppendFiles.class, commit);
        update.note("toBranch", branch);
        update.note("appendFile", files);
        summary.forEach((property, value) -> update.note("set", property, value));
        update.note("commit");
        return intent;
    }

    Appender.Part write(Commit under) {
        summary.putAll(under.summary());
        summary.putAll(WriterRun.withSteps(summary, DataOperations.APPEND));
        summary.putAll(EnvironmentContext.get());
        requireFilesStillFit();
        var request = new AppendRequest(owner.operations(), table.definition(), branch, files, summary);
        return new Appender.Part(table, branch, request, delete);
    }

    /** Tells listeners and the metrics reporter, as Iceberg's own append does. */
    private void report(Outcome receipt, CommitMetrics metrics) {
        SnapshotSummary.Builder added = SnapshotSummary.builder();
        files.forEach(file -> added.addedFile(table.definition().spec(file.specId()), file));
        summary.forEach(added::set);
        long snapshotId = requireNonNull(receipt.snapshotId());
        long sequenceNumber = requireNonNullElse(receipt.sequenceNumber(), 0L);
        event = new CreateSnapshotEvent(owner.name(), DataOperations.APPEND, snapshotId, sequenceNumber, added.build());
        Listeners.notifyAll(event);
        owner.reporter()
                .report(ImmutableCommitReport.builder()
                        .tableName(owner.name())
                        .snapshotId(snapshotId)
                        .sequenceNumber(sequenceNumber)
                        .operation(DataOperations.APPEND)
                        .metadata(EnvironmentContext.get())
                        .commitMetrics(CommitMetricsResult.from(metrics, event.summary()))
                        .build());
    }

    /** After its own append, Iceberg's table would know the specs that others added before it. */
    private @Nullable PartitionSpec specOf(DataFile file) {
        PartitionSpec known = table.definition().spec(file.specId());
        return known != null ? known : owner.specs().get(file.specId());
    }

    /** The table object may have moved on since the first file was given. */
    private void requireFilesStillFit() {
        if (begun != null) {
            Specs.requireNoneReplaced(begun, table.definition());
            columns.requireStillRead(begun, table.definition());
        }
    }

    private AppendFiles remember(Consumer<AppendFiles> call) {
        if (standard == null) {
            calls.add(call);
        } else {
            call.accept(standard);
        }
        return this;
    }

    private AppendFiles standard() {
        if (standard == null) {
            requireOpen.run();
            AppendFiles append = newStandard.get();
            commit.step(table.sender, intent(), () -> {
                requireFilesStillFit();
                return null;
            });
            calls.forEach(call -> call.accept(append));
            standard = append;
        }
        return standard;
    }
}
