package io.waybill.harness.demo;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.waybill.harness.demo.Commit.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/** Compares what the writers recorded with what the tables hold. */
record Audit(List<Commit> commits, Map<String, Contents> tables) {

    /** @param history every snapshot, oldest first */
    record Contents(Multiset<List<Object>> rows, List<Step> history) {
        static Contents read(Table table) throws IOException {
            Multiset<List<Object>> rows = HashMultiset.create();
            try (CloseableIterable<Record> scan = IcebergGenerics.read(table).build()) {
                scan.forEach(row -> rows.add(valuesOf(row)));
            }
            List<Step> history = new ArrayList<>();
            table.snapshots().forEach(snapshot -> history.add(Step.of(snapshot)));
            return new Contents(rows, history);
        }

        Set<String> commitIds() {
            return history.stream().map(Step::commit).collect(toSet());
        }
    }

    /** @param parent 0 for none */
    record Step(long snapshot, long parent, String commit) {
        static Step of(Snapshot snapshot) {
            return new Step(
                    snapshot.snapshotId(),
                    Objects.requireNonNullElse(snapshot.parentId(), 0L),
                    snapshot.summary().getOrDefault(Commit.SUMMARY_KEY, ""));
        }
    }

    static Audit read(List<Commit> commits, Catalog catalog) throws IOException {
        Map<String, Contents> tables = new HashMap<>();
        for (String name : Freight.TABLES) {
            tables.put(name, Contents.read(catalog.loadTable(Freight.table(name))));
        }
        return new Audit(commits, tables);
    }

    List<Finding> findings() {
        return List.of(everyRowOnce(), oneHistory(), wholeTransactions(), freshLoads(), everyoneAnswered());
    }

    static List<Object> valuesOf(Record row) {
        return Freight.SCHEMA.columns().stream()
                .map(column -> row.getField(column.name()))
                .toList();
    }

    private Finding everyRowOnce() {
        long read = 0;
        long missing = 0;
        long extra = 0;
        for (Map.Entry<String, Contents> table : tables.entrySet()) {
            Multiset<List<Object>> expected = expectedRows(table.getKey());
            Multiset<List<Object>> found = table.getValue().rows();
            read += found.size();
            missing += Multisets.difference(expected, found).size();
            extra += Multisets.difference(found, expected).size();
        }
        return new Finding(
                read > 0 && missing == 0 && extra == 0,
                "Every acknowledged row is there exactly once",
                "%,d rows read back, %,d missing, %,d extra".formatted(read, missing, extra));
    }

    private Multiset<List<Object>> expectedRows(String table) {
        Multiset<Batch> batches = HashMultiset.create();
        List<Commit> landed = commits.stream().filter(this::landed).toList();
        landed.forEach(commit -> batches.addAll(commit.added()));
        landed.forEach(commit -> batches.removeAll(commit.removed()));
        Multiset<List<Object>> rows = HashMultiset.create();
        batches.stream()
                .filter(batch -> batch.table().equals(table))
                .forEach(batch -> batch.rows().forEach(row -> rows.add(valuesOf(row))));
        return rows;
    }

    /** A commit whose writer got no answer may have gone either way. */
    private boolean landed(Commit commit) {
        return commit.outcome() == Outcome.ACKNOWLEDGED
                || (commit.outcome() == Outcome.UNKNOWN && tablesShowing(commit) > 0);
    }

    private Finding oneHistory() {
        long snapshots = 0;
        long breaks = 0;
        for (Contents table : tables.values()) {
            long parent = 0;
            for (Step step : table.history()) {
                breaks += step.parent() == parent ? 0 : 1;
                parent = step.snapshot();
            }
            breaks += table.history().size() - table.commitIds().size();
            snapshots += table.history().size();
        }
        return new Finding(
                breaks == 0,
                "Each table has one linear history",
                "%,d snapshots, %,d forks or repeats".formatted(snapshots, breaks));
    }

    private Finding wholeTransactions() {
        List<Commit> transactions = commits.stream()
                .filter(commit -> commit.tables().size() > 1 && tablesShowing(commit) > 0)
                .toList();
        long torn = transactions.stream()
                .filter(commit -> tablesShowing(commit) < commit.tables().size())
                .count();
        return new Finding(
                !transactions.isEmpty() && torn == 0,
                "Multi-table commits are all or nothing",
                "%,d transactions, %,d in part".formatted(transactions.size(), torn));
    }

    private Finding freshLoads() {
        long acknowledged = count(Outcome.ACKNOWLEDGED);
        long stale = acknowledged - commits.stream().filter(Commit::seen).count();
        return new Finding(
                stale == 0,
                "A load after an acknowledgment shows the commit",
                "%,d commits, %,d stale loads".formatted(acknowledged, stale));
    }

    private Finding everyoneAnswered() {
        return new Finding(
                count(Outcome.UNKNOWN) == 0,
                "Every writer learned the outcome of every commit",
                "%,d unknown, %,d refused as conflicts".formatted(count(Outcome.UNKNOWN), count(Outcome.REFUSED)));
    }

    private long count(Outcome outcome) {
        return commits.stream().filter(commit -> commit.outcome() == outcome).count();
    }

    private long tablesShowing(Commit commit) {
        return tables.values().stream()
                .filter(table ->
                        table.history().stream().anyMatch(step -> step.commit().equals(commit.id())))
                .count();
    }
}
