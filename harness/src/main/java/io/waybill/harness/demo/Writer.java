package io.waybill.harness.demo;

import static io.waybill.harness.demo.Freight.FEATURES;
import static io.waybill.harness.demo.Freight.SCANS;
import static io.waybill.harness.demo.Freight.SHIPMENTS;

import com.google.common.collect.Streams;
import io.waybill.harness.demo.Commit.Outcome;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker of an engine. It uses nothing but Iceberg's Java library, with the library's default retries. */
final class Writer {
    private static final Logger LOG = LoggerFactory.getLogger(Writer.class);

    private final String name;
    private final RESTCatalog catalog;
    private int commits;
    private int batches;
    private @Nullable Insert lastInsert;

    private record Insert(Batch batch, DataFile file) {}

    Writer(String name, RESTCatalog catalog) {
        this.name = name;
        this.catalog = catalog;
    }

    Commit commitLike(Engine engine, URI uri) throws IOException {
        commits++;
        return switch (engine) {
            case STREAMING -> append(catalog, batch(SCANS, 20));
            case BATCH -> append(catalog, batch(SHIPMENTS, 1000), batch(SHIPMENTS, 1000), batch(SHIPMENTS, 1000));
            case SQL -> lastInsert == null ? insert() : rewrite(lastInsert);
            case ML -> appendTogether(batch(FEATURES, 200), batch(SHIPMENTS, 50));
            case NOTEBOOK -> {
                try (RESTCatalog session = Freight.connect(uri)) {
                    yield append(session, batch(Freight.TABLES.get(commits % Freight.TABLES.size()), 5));
                }
            }
        };
    }

    private Commit append(RESTCatalog session, Batch... added) {
        Table table = session.loadTable(Freight.table(added[0].table()));
        AppendFiles append = table.newAppend();
        for (Batch batch : added) {
            append.appendFile(batch.writeTo(table));
        }
        return record(List.of(added), List.of(), () -> commit(append));
    }

    private Commit insert() {
        Table table = load(SHIPMENTS);
        Batch batch = batch(SHIPMENTS, 10);
        DataFile file = batch.writeTo(table);
        Commit commit =
                record(List.of(batch), List.of(), () -> commit(table.newAppend().appendFile(file)));
        lastInsert = commit.outcome() == Outcome.ACKNOWLEDGED ? new Insert(batch, file) : null;
        return commit;
    }

    /** An UPDATE by copy-on-write. */
    private Commit rewrite(Insert old) {
        lastInsert = null;
        Table table = load(SHIPMENTS);
        Batch batch = batch(SHIPMENTS, old.batch().size());
        var overwrite = table.newOverwrite().deleteFile(old.file()).addFile(batch.writeTo(table));
        return record(List.of(batch), List.of(old.batch()), () -> commit(overwrite));
    }

    private Commit appendTogether(Batch... added) {
        Map<String, DataFile> files = new HashMap<>();
        for (Batch batch : added) {
            files.put(batch.table(), batch.writeTo(load(batch.table())));
        }
        // The library retries only single-table commits. These are its defaults for those.
        Runnable transaction = () -> Tasks.foreach(files)
                .retry(4)
                .exponentialBackoff(100, 60_000, 1_800_000, 2.0)
                .onlyRetryOn(CommitFailedException.class)
                .run(this::tryTogether);
        return record(List.of(added), List.of(), transaction);
    }

    private void tryTogether(Map<String, DataFile> files) {
        List<TableCommit> changes = new ArrayList<>();
        files.forEach((table, file) -> {
            BaseTransaction staged = (BaseTransaction) load(table).newTransaction();
            commit(staged.newAppend().appendFile(file));
            changes.add(TableCommit.create(Freight.table(table), staged.startMetadata(), staged.currentMetadata()));
        });
        catalog.commitTransaction(changes);
    }

    private void commit(SnapshotUpdate<?> update) {
        update.set(Commit.SUMMARY_KEY, commitId());
        update.commit();
    }

    private Commit record(List<Batch> added, List<Batch> removed, Runnable commit) {
        Outcome outcome = outcomeOf(commit);
        long endedAt = System.currentTimeMillis();
        boolean seen = outcome == Outcome.ACKNOWLEDGED
                && added.stream().map(Batch::table).distinct().allMatch(this::showsCommit);
        return new Commit(commitId(), added, removed, outcome, seen, endedAt);
    }

    private Outcome outcomeOf(Runnable commit) {
        try {
            commit.run();
            return Outcome.ACKNOWLEDGED;
        } catch (CommitFailedException e) {
            LOG.warn("{} gave up", commitId(), e);
            return Outcome.REFUSED;
        } catch (CommitStateUnknownException | RESTException e) {
            LOG.warn("{} has no known outcome", commitId(), e);
            return Outcome.UNKNOWN;
        }
    }

    private boolean showsCommit(String table) {
        return Streams.stream(load(table).snapshots())
                .anyMatch(snapshot -> commitId().equals(snapshot.summary().get(Commit.SUMMARY_KEY)));
    }

    private Table load(String table) {
        return catalog.loadTable(Freight.table(table));
    }

    private String commitId() {
        return name + "-" + commits;
    }

    private Batch batch(String table, int rows) {
        return new Batch(table, name + "-batch-" + ++batches, rows);
    }
}
