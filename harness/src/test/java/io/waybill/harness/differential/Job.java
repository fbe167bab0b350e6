package io.waybill.harness.differential;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import com.google.common.collect.ImmutableList;
import io.waybill.client.WaybillTable;
import io.waybill.harness.differential.Rows.Row;
import io.waybill.harness.differential.Rows.Scanned;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.MendedRewrite;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PendingUpdate;
import org.apache.iceberg.ReplacePartitions;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;

/**
 * Reads a table and builds one commit, as an engine would. All its choices come from its seed and from what it reads,
 * so it does the same in both catalogs.
 */
final class Job {
    /** The summary field and the property that say which job made a snapshot or a definition. */
    static final String NAME = "job";

    enum Kind {
        APPEND(14),
        STAGE(2),
        INSERT_IF_ABSENT(3),
        COPY_ON_WRITE(5),
        MERGE_ON_READ(6),
        DELETE(2),
        OVERWRITE_PARTITIONS(1),
        COMPACT(6),
        REWRITE_MANIFESTS(2),
        SCHEMA(6),
        WIDEN(1),
        SPEC(3),
        PROPERTY(1),
        REFS(7),
        RETENTION(2),
        EXPIRE(3),
        TRANSACTION(8),
        REPLACE(1),
        /** Any update whose checks our client sends, with drawn options. Only asked for by name. */
        CHECKED(0);

        private final int weight;

        Kind(int weight) {
            this.weight = weight;
        }

        static Kind draw(Random random) {
            List<Kind> urn = new ArrayList<>();
            for (Kind kind : values()) {
                urn.addAll(Collections.nCopies(kind.weight, kind));
            }
            return urn.get(random.nextInt(urn.size()));
        }
    }

    /** @param summary for each of its snapshots */
    record Order(int number, long seed, Kind kind, String branch, int format, Map<String, String> summary) {
        String name() {
            return "j%03d".formatted(number);
        }
    }

    final Rows rows;
    private final Order order;
    private final Random random;
    final Table read;
    final Set<Integer> knownSpecs;

    /** An expiry in any other client's transaction would delete its files before the commit, so it deletes none. */
    private final boolean ours;

    private final boolean onReference;

    /** Whether it is a rollback or a cherry-pick, which every client applies again to a newer table. */
    boolean dependsOnHead;

    private Transaction transaction;
    private int snapshots;
    private int ids;

    /** @param directory and the start of a name, for its files */
    Job(Order order, Table table, String directory, boolean onReference) {
        this.onReference = onReference;
        this.order = order;
        random = new Random(order.seed());
        read = table;
        knownSpecs = Set.copyOf(table.specs().keySet());
        ours = table instanceof WaybillTable;
        rows = new Rows(table.io(), directory + order.name());
    }

    /** @param wide whether a few versions of the schema are so much text that the client leaves out earlier ones */
    static Catalog.TableBuilder define(Catalog catalog, TableIdentifier name, boolean partitioned, boolean wide) {
        Schema schema = new Schema(
                required(1, "id", Types.LongType.get(), wide ? "words ".repeat(8_000) : null),
                optional(2, "part", Types.IntegerType.get()));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        return catalog.buildTable(name, schema)
                .withPartitionSpec((partitioned ? spec.identity("part") : spec).build())
                .withProperty("waybill.repartition.enabled", "true");
    }

    Kind kind() {
        return order.kind();
    }

    /** Does all but the commit, which it returns. */
    Runnable prepare(Catalog catalog, TableIdentifier name) {
        if (order.kind() == Kind.REPLACE) {
            transaction = define(catalog, name, random.nextBoolean(), false).replaceTransaction();
            step(Kind.APPEND).commit();
        } else if (order.kind() == Kind.TRANSACTION) {
            transaction = read.newTransaction();
            step(any(Kind.APPEND, Kind.COPY_ON_WRITE, Kind.MERGE_ON_READ, Kind.COMPACT, Kind.DELETE))
                    .commit();
            for (int more = random.nextInt(3); more > 0; more--) {
                step(any(Kind.APPEND, Kind.APPEND, Kind.SCHEMA, Kind.SPEC, Kind.PROPERTY, Kind.EXPIRE, Kind.EXPIRE))
                        .commit();
            }
        } else {
            return step(order.kind())::commit;
        }
        return transaction::commitTransaction;
    }

    private PendingUpdate<?> step(Kind kind) {
        return switch (kind) {
            case APPEND -> append();
            case STAGE -> append().set("wap.id", order.name()).stageOnly();
            case INSERT_IF_ABSENT -> order.format() == 1 ? append() : insertIfAbsent();
            case COPY_ON_WRITE -> onFiles(this::copyOnWrite);
            case MERGE_ON_READ -> onFiles(order.format() == 1 ? this::copyOnWrite : this::mergeOnRead);
            case DELETE -> onFiles(this::delete);
            case OVERWRITE_PARTITIONS -> overwritePartitions();
            case CHECKED -> onFiles(this::checked);
            case COMPACT -> onFiles(this::compact);
            case REWRITE_MANIFESTS ->
                read.currentSnapshot() == null
                        ? append()
                        : named(table().rewriteManifests()).clusterBy(_ -> 0);
            case SCHEMA -> changeSchema();
            case WIDEN -> table().updateSchema().updateColumn("part", Types.LongType.get());
            case SPEC -> changeSpec();
            case PROPERTY -> table().updateProperties().set(NAME, order.name());
            case REFS -> read.currentSnapshot() == null ? step(Kind.PROPERTY) : moveRefs();
            case RETENTION -> read.currentSnapshot() == null ? step(Kind.PROPERTY) : changeRetention();
            case EXPIRE -> expire();
            case TRANSACTION, REPLACE -> throw new IllegalArgumentException(kind + " is no step");
        };
    }

    private AppendFiles append() {
        AppendFiles append = onBranch(random.nextBoolean() ? table().newAppend() : table().newFastAppend());
        write(newRows()).forEach(append::appendFile);
        return append;
    }

    /** A MERGE that matches nothing. Iceberg labels it an append, and two of them must not both land. */
    private PendingUpdate<?> insertIfAbsent() {
        long id = -(order.number() / 12) - 1L;
        if (scan().stream().flatMap(file -> file.rows().stream()).anyMatch(row -> row.id() == id)) {
            return append();
        }
        RowDelta delta = onBranch(table().newRowDelta())
                .conflictDetectionFilter(Expressions.equal("id", id))
                .validateNoConflictingDataFiles();
        if (head() != null) {
            delta.validateFromSnapshot(head().snapshotId());
        }
        write(List.of(newRow(id))).forEach(delta::addRows);
        return delta;
    }

    private PendingUpdate<?> copyOnWrite(List<Scanned> files) {
        Scanned file = any(files);
        Row changed = any(file.rows());
        OverwriteFiles overwrite = onBranch(table().newOverwrite())
                .deleteFile(file.file())
                .validateFromSnapshot(head().snapshotId())
                .conflictDetectionFilter(idsOf(file))
                .validateNoConflictingDeletes();
        if (random.nextBoolean()) {
            overwrite.validateNoConflictingData();
        }
        write(file.rows().stream()
                        .map(row -> row.equals(changed) ? newRow(row.id()) : row.values())
                        .toList())
                .forEach(overwrite::addFile);
        return overwrite;
    }

    private PendingUpdate<?> mergeOnRead(List<Scanned> files) {
        Scanned file = any(files);
        Row row = any(file.rows());
        RowDelta delta = onBranch(table().newRowDelta()).validateFromSnapshot(head().snapshotId());
        if (random.nextInt(3) == 0) {
            delta.addDeletes(rows.deleteByKey(file, row));
        } else {
            delta.addDeletes(rows.deleteByPosition(file, row, order.format() == 3))
                    .validateDataFilesExist(List.of(file.file().location()))
                    .validateDeletedFiles()
                    .conflictDetectionFilter(Expressions.equal("id", row.id()))
                    .validateNoConflictingDeleteFiles();
            if (order.format() == 3) {
                Rows.positionDeletesOf(file).forEach(delta::removeDeletes);
            }
        }
        if (random.nextBoolean()) {
            write(List.of(newRow(row.id()))).forEach(delta::addRows);
        }
        return delta;
    }

    private PendingUpdate<?> delete(List<Scanned> files) {
        DeleteFiles delete = onBranch(table().newDelete());
        Scanned file = any(files);
        return random.nextBoolean()
                ? delete.deleteFile(file.file()).validateFilesExist()
                : delete.deleteFromRowFilter(idsOf(file));
    }

    private PendingUpdate<?> overwritePartitions() {
        ReplacePartitions overwrite = onBranch(table().newReplacePartitions());
        if (head() != null && random.nextBoolean()) {
            overwrite.validateFromSnapshot(head().snapshotId()).validateNoConflictingData();
        }
        write(newRows()).forEach(overwrite::addFile);
        return overwrite;
    }

    private PendingUpdate<?> checked(List<Scanned> files) {
        Scanned file = any(files);
        return switch (random.nextInt(order.format() == 1 ? 4 : 0, 10)) {
            case 0, 1, 2, 3 -> checkedRowDelta(file);
            case 4, 5, 6, 7 -> checkedOverwrite(file);
            case 8 -> checkedPartitions();
            default ->
                random.nextBoolean()
                        ? delete(files)
                        : onBranch(table().newDelete()).deleteFile(file.file().location());
        };
    }

    private RowDelta checkedRowDelta(Scanned file) {
        Row row = any(file.rows());
        RowDelta delta = onBranch(table().newRowDelta()).validateFromSnapshot(head().snapshotId());
        int way = random.nextInt(6);
        switch (way) {
            case 0 -> delta.addDeletes(rows.deleteByKey(file, row));
            case 1 -> delta.removeRows(file.file());
            default -> {
                delta.addDeletes(rows.deleteByPosition(file, row, order.format() == 3))
                        .validateDataFilesExist(List.of(file.file().location()));
                if (order.format() == 3) {
                    Rows.positionDeletesOf(file).forEach(delta::removeDeletes);
                }
            }
        }
        boolean addsRows = maybe(() -> write(List.of(newRow(row.id()))).forEach(delta::addRows));
        if (random.nextInt(4) > 0) {
            delta.conflictDetectionFilter(filterOver(file, row));
        }
        maybe(delta::validateDeletedFiles);
        maybe(delta::validateNoConflictingDataFiles);
        if (maybe(delta::validateNoConflictingDeleteFiles) && addsRows && way == 1) {
            mend(delta, file);
        }
        return delta;
    }

    private OverwriteFiles checkedOverwrite(Scanned file) {
        Row row = any(file.rows());
        OverwriteFiles overwrite = onBranch(table().newOverwrite()).validateFromSnapshot(head().snapshotId());
        boolean isByFilter = random.nextInt(3) == 0;
        if (isByFilter) {
            overwrite.overwriteByRowFilter(random.nextBoolean() ? idsOf(file) : partOf(row));
        } else {
            overwrite.deleteFile(file.file());
        }
        write(List.of(newRow(row.id()))).forEach(overwrite::addFile);
        if (random.nextInt(4) > 0) {
            overwrite.conflictDetectionFilter(filterOver(file, row));
        }
        maybe(overwrite::validateNoConflictingData);
        if (maybe(overwrite::validateNoConflictingDeletes) && !isByFilter) {
            mend(overwrite, file);
        }
        return overwrite;
    }

    private ReplacePartitions checkedPartitions() {
        ReplacePartitions overwrite =
                onBranch(table().newReplacePartitions()).validateFromSnapshot(head().snapshotId());
        write(newRows().subList(0, 1)).forEach(overwrite::addFile);
        maybe(overwrite::validateNoConflictingData);
        maybe(overwrite::validateNoConflictingDeletes);
        return overwrite;
    }

    /** One that the row passes, and that either partition values or statistics can tell from others. */
    private Expression filterOver(Scanned file, Row row) {
        return any(List.of(
                idsOf(file),
                partOf(row),
                Expressions.and(partOf(row), Expressions.not(Expressions.lessThan("id", row.id()))),
                Expressions.in("id", row.id(), (order.number() + 1) * 100L)));
    }

    private static Expression partOf(Row row) {
        return Expressions.equal("part", Math.floorMod(row.id(), 3));
    }

    /** Waybill gets the library's faulty checks, and must come to the verdict of sound ones. */
    private void mend(SnapshotUpdate<?> statement, Scanned copied) {
        if (onReference) {
            MendedStatements.mindAllDeletes(statement, table(), head().snapshotId(), copied.file());
        }
    }

    private boolean maybe(Runnable option) {
        boolean isTaken = random.nextBoolean();
        if (isTaken) {
            option.run();
        }
        return isTaken;
    }

    private PendingUpdate<?> compact(List<Scanned> files) {
        int first = random.nextInt(files.size());
        List<Scanned> group = files.subList(first, Math.min(files.size(), first + 3));
        RewriteFiles rewrite = onBranch(newRewrite()).validateFromSnapshot(head().snapshotId());
        if (random.nextBoolean() && order.format() > 1) {
            rewrite.dataSequenceNumber(head().sequenceNumber());
        }
        group.forEach(file -> rewrite.deleteFile(file.file()));
        write(group.stream()
                        .flatMap(file -> file.rows().stream())
                        .map(Row::values)
                        .toList())
                .forEach(rewrite::addFile);
        return rewrite;
    }

    /** Waybill gets the library's faulty commit, and must come to the rows of a sound one. */
    private RewriteFiles newRewrite() {
        if (!onReference) {
            return table().newRewrite();
        }
        return transaction == null ? MendedRewrite.on(read) : MendedRewrite.in(transaction);
    }

    private PendingUpdate<?> changeSchema() {
        Schema schema = table().schema();
        UpdateSchema update = table().updateSchema();
        String last = schema.columns().getLast().name();
        String fresh = order.name() + "_" + ids++;
        return switch (random.nextInt(last.startsWith("j") ? 0 : 2, 7)) {
            case 0 -> update.deleteColumn(last);
            case 1 -> update.renameColumn(last, fresh);
            case 2, 3 ->
                order.format() == 3
                        ? update.addRequiredColumn(fresh, Types.StringType.get(), Literal.of("default"))
                        : update.addColumn(fresh, Types.StringType.get());
            default -> update.addColumn(fresh, Types.StringType.get());
        };
    }

    private PendingUpdate<?> changeSpec() {
        boolean byBucket = random.nextBoolean();
        var term = byBucket ? Expressions.bucket("id", 2) : Expressions.ref("part");
        boolean present = table().spec().fields().stream()
                .anyMatch(field -> field.transform().toString().equals(byBucket ? "bucket[2]" : "identity"));
        UpdatePartitionSpec update = table().updateSpec();
        return present ? update.removeField(term) : update.addField(term);
    }

    private PendingUpdate<?> moveRefs() {
        ManageSnapshots manage = read.manageSnapshots();
        List<Snapshot> all = ImmutableList.copyOf(read.snapshots());
        long some = any(all).snapshotId();
        List<Snapshot> staged = all.stream()
                .filter(snapshot -> snapshot.summary().containsKey("wap.id"))
                .toList();
        if (!staged.isEmpty() && random.nextBoolean()) {
            return onHead(manage).cherrypick(staged.getLast().snapshotId());
        }
        String ref = any(List.copyOf(new TreeSet<>(read.refs().keySet())));
        boolean isTag = read.refs().get(ref).isTag();
        return switch (random.nextInt(6)) {
            case 0 -> manage.createTag(order.name(), some);
            case 1 -> onHead(manage).setCurrentSnapshot(some);
            case 2 -> isTag ? manage.removeTag(ref) : onHead(manage).rollbackTo(some);
            case 3 -> manage.fastForwardBranch("main", ref);
            case 4 -> read.refs().containsKey("side") ? manage.removeBranch("side") : manage.createBranch("side", some);
            default ->
                read.refs().containsKey("side") ? manage.replaceBranch("side", some) : manage.createBranch("side");
        };
    }

    private ManageSnapshots onHead(ManageSnapshots manage) {
        dependsOnHead = true;
        return manage;
    }

    private PendingUpdate<?> changeRetention() {
        ManageSnapshots manage = read.manageSnapshots();
        String branch = read.refs().containsKey(order.branch()) ? order.branch() : "main";
        return random.nextBoolean()
                ? manage.setMinSnapshotsToKeep(branch, random.nextInt(1, 4))
                : manage.setMaxRefAgeMs(branch, Long.MAX_VALUE / order.number() / 2);
    }

    private PendingUpdate<?> expire() {
        ExpireSnapshots expire = table().expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(random.nextInt(1, 4))
                .cleanExpiredMetadata(random.nextBoolean());
        return transaction == null || ours ? expire : expire.deleteWith(_ -> {});
    }

    private PendingUpdate<?> onFiles(Function<List<Scanned>, PendingUpdate<?>> change) {
        List<Scanned> files =
                scan().stream().filter(file -> !file.rows().isEmpty()).toList();
        return files.isEmpty() ? append() : change.apply(files);
    }

    private List<Scanned> scan() {
        return Rows.scan(read, order.branch());
    }

    private Snapshot head() {
        return read.refs().containsKey(order.branch()) ? read.snapshot(order.branch()) : read.currentSnapshot();
    }

    private Table table() {
        return transaction == null ? read : transaction.table();
    }

    private <T extends SnapshotUpdate<T>> T onBranch(T update) {
        return named(update).toBranch(order.kind() == Kind.REPLACE ? "main" : order.branch());
    }

    private <T extends SnapshotUpdate<T>> T named(T update) {
        order.summary().forEach(update::set);
        return update.set(NAME, order.name() + "." + snapshots++);
    }

    private List<DataFile> write(List<Map<String, String>> values) {
        return rows.write(table().schema(), table().spec(), values);
    }

    private List<Map<String, String>> newRows() {
        Supplier<Map<String, String>> next = () -> newRow(order.number() * 100L + ids++);
        return Stream.generate(next).limit(random.nextInt(1, 5)).toList();
    }

    /** With a value in every column that the job knows of. */
    private Map<String, String> newRow(long id) {
        Map<String, String> row = new HashMap<>();
        table().schema().columns().forEach(column -> row.put(column.name(), order.name()));
        row.put("id", Long.toString(id));
        row.put("part", Integer.toString(Math.floorMod(id, 3)));
        return row;
    }

    private static Expression idsOf(Scanned file) {
        var range = file.rows().stream().mapToLong(Row::id).summaryStatistics();
        return Expressions.and(
                Expressions.greaterThanOrEqual("id", range.getMin()),
                Expressions.lessThanOrEqual("id", range.getMax()));
    }

    private Kind any(Kind... kinds) {
        return any(List.of(kinds));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
