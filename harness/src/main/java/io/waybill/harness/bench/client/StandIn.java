package io.waybill.harness.bench.client;

import static java.util.stream.Collectors.joining;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.MoreExecutors;
import io.vertx.core.http.HttpMethod;
import io.waybill.harness.bench.client.Client.Need;
import io.waybill.harness.bench.workload.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.metrics.MetricsReport;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.requests.ReportMetricsRequest;
import org.apache.iceberg.rest.requests.ReportMetricsRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/**
 * A stock client at a fraction of the cost. It has its own HTTP and S3 clients, parses little of each reply, and does
 * plain appends by itself. Iceberg's library still builds every other change.
 */
final class StandIn implements Client {
    private static final ExecutorService SAME_THREAD = MoreExecutors.newDirectExecutorService();
    private static final ExecutorService NEW_THREADS = Executors.newVirtualThreadPerTaskExecutor();

    private static final Cache<Shape, OneFileManifest> MANIFESTS =
            Caffeine.newBuilder().maximumSize(1000).build();

    /** Tables that start alike share their first schema, and no later one. */
    private record Shape(Object tables, int schemaId) {}

    private record Version(String etag, long lastSequence) {}

    /** The reply is absent if the table is as this worker last saw it. */
    private record Loaded(long lastSequence, @Nullable TableReply reply) {}

    private final Session session;
    private final Layout layout;
    private final FileIO io;
    private final Semaphore pendingReports = new Semaphore(16);
    private final Cache<Integer, Version> versions = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(RESTCatalogProperties.TABLE_CACHE_MAX_ENTRIES_DEFAULT)
            .expireAfterWrite(Duration.ofMillis(RESTCatalogProperties.TABLE_CACHE_EXPIRE_AFTER_WRITE_MS_DEFAULT))
            .build();

    StandIn(Session session, Layout layout, FileIO io) {
        this.session = session;
        this.layout = layout;
        this.io = io;
    }

    @Override
    public long load(int table) {
        return loadIfChanged(table).lastSequence();
    }

    @Override
    public Table open(Witness witness, Need need) {
        Loaded loaded = witness.load(() -> loadIfChanged(witness.table()), Loaded::lastSequence);
        TableReply reply = loaded.reply() != null ? loaded.reply() : refresh(witness.table());
        return witnessed(witness, need == Need.HISTORY ? 0 : witness.firstSeen(), reply, false);
    }

    @Override
    public void append(Witness witness, List<DataFile> files) {
        int table = witness.table();
        if (!isPlain(table, files)) {
            Client.super.append(witness, files);
            return;
        }
        DataFile file = files.getFirst();
        witness.load(() -> loadIfChanged(table), Loaded::lastSequence);
        TableReply base = new PlainAppend(this, layout, io, witness, file).run();
        if (base != null) {
            AppendFiles append = witnessed(witness, witness.firstSeen(), base, true)
                    .newAppend()
                    .appendFile(file);
            tune(witness.labelled(append));
            append.commit();
        }
    }

    private boolean isPlain(int table, List<DataFile> files) {
        return files.size() == 1 && files.getFirst().valueCounts() == null && !layout.isFormatThree(table);
    }

    private Table witnessed(Witness witness, long since, TableReply loaded, boolean refreshed) {
        StandInTable plain = new StandInTable(this, witness.table(), layout, io, since, loaded);
        WitnessedTable witnessed = new WitnessedTable(plain, witness, plain::lastSequence, refreshed, true);

        return new BaseTable(
                witnessed, "bench." + layout.name(witness.table()), report -> report(witness.table(), report));
    }

    @Override
    public void appendAll(List<NewFiles> files) {
        post(
                session.paths().commitTransaction(),
                files.stream().map(this::stage).collect(joining(",", "{\"table-changes\":[", "]}")));
    }

    private String stage(NewFiles added) {
        Witness witness = added.witness();
        witness.load(() -> loadIfChanged(witness.table()), Loaded::lastSequence);
        TableReply base = witness.load(() -> refresh(witness.table()), TableReply::lastSequence);
        String plain = isPlain(witness.table(), added.files())
                ? new PlainAppend(this, layout, io, witness, added.files().getFirst()).stage(base)
                : null;
        if (plain != null) {
            return plain;
        }
        TableCommit part =
                stage(layout.name(witness.table()), witnessed(witness, witness.firstSeen(), base, true), added);
        return UpdateTableRequestParser.toJson(
                UpdateTableRequest.create(part.identifier(), part.requirements(), part.updates()));
    }

    /** An append has nothing to do in parallel, and Iceberg polls other threads' work only every 10 ms. */
    @Override
    public void tune(SnapshotUpdate<?> update) {
        update.writeManifestsWith(SAME_THREAD, 1);
        update.scanManifestsWith(update instanceof AppendFiles ? SAME_THREAD : NEW_THREADS);
    }

    OneFileManifest manifests(int table, int schemaId, Supplier<PartitionSpec> spec) {
        return MANIFESTS.get(
                new Shape(schemaId == 0 ? layout.blank(table) : layout.name(table), schemaId),
                _ -> new OneFileManifest(spec.get(), layout.dataFile(table, 0, 0, Layout.ROWS_PER_FILE)));
    }

    TableReply refresh(int table) {
        return loaded(session.read(path(table), Map.of()));
    }

    TableReply commit(int table, String request) {
        return TableReply.of(post(path(table), request).content());
    }

    private Reply<Body> post(String path, String request) {
        return Attempts.current().commit(session.post(path, request), versions::invalidateAll);
    }

    private static TableReply loaded(Reply<Body> answer) {
        TableReply reply = TableReply.of(answer.content());
        Attempts.current().loaded(reply::files);
        return reply;
    }

    private Loaded loadIfChanged(int table) {
        Version known = versions.getIfPresent(table);
        Reply<Body> answer = session.read(
                path(table) + "?snapshots=all", known == null ? Map.of() : Map.of("If-None-Match", known.etag()));
        if (known != null && answer.status() == 304) {
            return new Loaded(known.lastSequence(), null);
        }
        TableReply reply = loaded(answer);
        String etag = answer.headers().apply("ETag");
        if (etag != null) {
            versions.put(table, new Version(etag, reply.lastSequence()));
        }
        return new Loaded(reply.lastSequence(), reply);
    }

    /** The stock client's queue of reports has no bound. This one drops them when the catalog is far behind. */
    void report(int table, MetricsReport report) {
        if (session.reportsMetrics() && pendingReports.tryAcquire()) {
            NEW_THREADS.execute(() -> {
                String request = ReportMetricsRequestParser.toJson(ReportMetricsRequest.of(report));
                session.send(HttpMethod.POST, session.paths().metrics(layout.name(table)), Map.of(), request);
                pendingReports.release();
            });
        }
    }

    private String path(int table) {
        return session.paths().table(layout.name(table));
    }

    @Override
    public void close() {
        session.close();
    }
}
