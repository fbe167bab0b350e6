package io.waybill.catalog;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.ContentFileUtil;

/** The calls that engines make to Iceberg, and what they add to the summary. journal/rebase-by-default.md has the sources. */
@SuppressWarnings("ImmutableEnumChecker")
enum EngineStatement {
    SPARK_INSERT(Labels.SPARK, Plan::append),
    NEWER_SPARK_INSERT(Labels.SPARK + " spark.insert.num-inserted-rows=1", Plan::append),
    SPARK_STREAMS_APPEND(Labels.SPARK + " spark.sql.streaming.epochId=1", Plan::append),
    SPARK_MERGE_THAT_ONLY_INSERTS(Labels.SPARK_MERGE, Plan::mergeThatOnlyInserts),
    SPARK_COPY_ON_WRITE_MERGE(Labels.SPARK_MERGE, Plan::copyOnWrite),
    SPARK_COPY_ON_WRITE_UPDATE(Labels.SPARK, Plan::copyOnWrite),
    SPARK_MERGE_ON_READ_DELETE(Labels.SPARK, (plan, table) -> plan.deleteRows(plan.rowDelta(table))),
    SPARK_DELETE_OF_WHOLE_FILES(Labels.SPARK, (plan, table) -> table.newDelete().deleteFromRowFilter(plan.filter())),
    SPARK_INSERT_OVERWRITE(
            Labels.SPARK,
            (plan, table) ->
                    table.newOverwrite().overwriteByRowFilter(plan.filter()).addFile(plan.rows)),
    OLDER_SPARK_MERGE_THAT_ONLY_INSERTS(Labels.OLDER_SPARK, Plan::mergeThatOnlyInserts),
    TRINO_MERGE_THAT_ONLY_INSERTS(Labels.TRINO, Plan::mergeThatOnlyInserts),
    TRINO_UPDATE(Labels.TRINO, (plan, table) -> plan.deleteRows(plan.mergeThatOnlyInserts(table))),
    FLINK_APPEND(Labels.FLINK, Plan::append),
    FLINK_UPSERT(
            Labels.FLINK,
            (plan, table) -> table.newRowDelta()
                    .addRows(plan.rows)
                    .addDeletes(plan.byKey)
                    .addDeletes(plan.inRows)),
    FLINK_OVERWRITE(Labels.FLINK, (plan, table) -> table.newReplacePartitions().addFile(plan.rows)),
    /** A program validates as it likes, whatever the table's isolation levels are. */
    INSERT_BY_A_PROGRAM_IN_SPARKS_JVM(
            Labels.SPARKS_JVM, (plan, table) -> plan.mergeThatOnlyInserts(table).validateNoConflictingDataFiles()),
    DELETE_BY_A_PROGRAM_IN_SPARKS_JVM(
            Labels.SPARKS_JVM,
            (plan, table) -> plan.deleteRows(plan.rowDelta(table)).validateNoConflictingDataFiles()),
    COMPACTION(Labels.SPARKS_JVM, Plan::compact),
    COMPACTION_OF_DELETES(Labels.SPARKS_JVM, Plan::compactDeletes);

    private final Map<String, String> summary;
    private final BiFunction<Plan, Table, SnapshotUpdate<?>> calls;

    EngineStatement(String summary, BiFunction<Plan, Table, SnapshotUpdate<?>> calls) {
        this.summary = Splitter.on(' ').withKeyValueSeparator('=').split(summary);
        this.calls = calls;
    }

    /** The update, ready to commit. */
    SnapshotUpdate<?> on(Table table, Plan plan) {
        SnapshotUpdate<?> update = calls.apply(plan, table);
        summary.forEach((key, value) -> update.set(key, value.replace("UNIQUE", plan.rows.location())));
        update.toBranch(plan.branch);
        return update;
    }

    private static final class Labels {
        static final String SPARKS_JVM = "engine-name=spark engine-version=4.1.4";
        static final String SPARK = SPARKS_JVM + " spark.app.id=1";
        static final String SPARK_MERGE = SPARK + " spark.merge-into.num-target-rows-inserted=1";
        static final String OLDER_SPARK = "engine-name=spark engine-version=4.0.1 spark.app.id=1";
        static final String TRINO = "engine-name=trino trino_query_id=1";
        static final String FLINK = "engine-name=flink flink.job-id=UNIQUE flink.max-committed-checkpoint-id=1";
    }

    /**
     * The files that any of the statements may need, all in one partition.
     *
     * @param target a live file whose rows are to change
     * @param earlier the position deletes that it has
     */
    record Plan(
            String branch,
            DataFile target,
            List<DeleteFile> earlier,
            DataFile rows,
            DeleteFile inTarget,
            DeleteFile inRows,
            DeleteFile byKey) {

        static Plan of(TestCatalog catalog, int format, String branch, DataFile target, List<DeleteFile> deletes) {
            DataFile rows = catalog.newFile(target.partition().get(0, Integer.class));
            return new Plan(
                    branch,
                    target,
                    deletes.stream()
                            .filter(it -> it.referencedDataFile() != null)
                            .toList(),
                    rows,
                    catalog.newDeletes(target, false, format),
                    catalog.newDeletes(rows, false, format),
                    catalog.newDeletes(rows, true, format));
        }

        private Expression filter() {
            return Expressions.equal("part", target.partition().get(0, Integer.class));
        }

        private SnapshotUpdate<?> append(Table table) {
            return table.newAppend().appendFile(rows);
        }

        private RowDelta rowDelta(Table table) {
            RowDelta delta = table.newRowDelta()
                    .validateFromSnapshot(table.snapshot(branch).snapshotId())
                    .conflictDetectionFilter(filter());
            return isSerializable(table) ? delta.validateNoConflictingDataFiles() : delta;
        }

        private RowDelta mergeThatOnlyInserts(Table table) {
            return rowDelta(table).addRows(rows).validateDeletedFiles().validateNoConflictingDeleteFiles();
        }

        private RowDelta deleteRows(RowDelta delta) {
            earlier.stream().filter(ContentFileUtil::isDV).forEach(delta::removeDeletes);
            return delta.addDeletes(inTarget).validateDataFilesExist(List.of(target.location()));
        }

        private OverwriteFiles copyOnWrite(Table table) {
            OverwriteFiles overwrite = table.newOverwrite()
                    .deleteFile(target)
                    .addFile(rows)
                    .validateFromSnapshot(table.snapshot(branch).snapshotId())
                    .conflictDetectionFilter(filter())
                    .validateNoConflictingDeletes();
            return isSerializable(table) ? overwrite.validateNoConflictingData() : overwrite;
        }

        private RewriteFiles compact(Table table) {
            Snapshot base = table.snapshot(branch);
            return table.newRewrite()
                    .validateFromSnapshot(base.snapshotId())
                    .dataSequenceNumber(base.sequenceNumber())
                    .deleteFile(target)
                    .addFile(rows);
        }

        private RewriteFiles compactDeletes(Table table) {
            RewriteFiles rewrite = table.newRewrite()
                    .validateFromSnapshot(table.snapshot(branch).snapshotId());
            earlier.forEach(rewrite::deleteFile);
            return rewrite.addFile(
                    inTarget,
                    earlier.stream()
                            .mapToLong(DeleteFile::dataSequenceNumber)
                            .max()
                            .orElseThrow());
        }

        private static boolean isSerializable(Table table) {
            return !"snapshot".equals(table.properties().get(TableProperties.DELETE_ISOLATION_LEVEL));
        }
    }
}
