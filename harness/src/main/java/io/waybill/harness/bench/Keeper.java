package io.waybill.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.waybill.harness.bench.check.Baseline;
import io.waybill.harness.bench.check.PromiseCheck;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.setup.Tables;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Sets up one part of a run's tables, remembers how they stood, and checks them afterwards. */
final class Keeper {
    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

    /** How many of a part's tables have been set up, or checked. */
    record Headway(Part part, long tables, boolean finished) {}

    interface Listener {
        void hear(Headway headway) throws IOException, InterruptedException;
    }

    private final RunFolder folder;
    private final Part part;
    private final Baseline baseline = new Baseline();

    Keeper(RunFolder folder, Part part) {
        this.folder = folder;
        this.part = part;
    }

    void setUp(Listener listener) throws IOException, InterruptedException {
        var _ = report(listener, done -> Preparation.failClearly(() -> setUp(folder.run(), done)));
    }

    PromiseCheck.Found check(Duration skew, Listener listener) throws IOException, InterruptedException {
        return report(listener, done -> PromiseCheck.check(folder, part, baseline, skew, done));
    }

    private @Nullable Void setUp(Run run, Runnable done) {
        Layout layout = run.layout();
        try (Clients clients = new Clients(run.target());
                FileIO io = run.openStorage()) {
            Tables tables = new Tables(run, layout, io);
            List<Session> sessions = clients.sessionsWithEachNode();
            layout.forEachTable(part, table -> {
                Session session = sessions.get(table / part.of() % sessions.size());
                Optional<JsonNode> load = run.reusesTables() ? session.load(layout.name(table)) : Optional.empty();
                if (load.isEmpty()) {
                    tables.create(table, session);
                } else if (!tables.isAsCreated(table, load.get())) {
                    baseline.read(table, layout, load.get(), io);
                }
                done.run();
            });
        }
        return null;
    }

    /** @param work is given what to call after each table */
    private <T> T report(Listener listener, Function<Runnable, T> work) throws IOException, InterruptedException {
        LongAdder tables = new LongAdder();
        FutureTask<T> task = new FutureTask<>(() -> work.apply(tables::increment));
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (!thread.join(REPORT_EVERY)) {
            listener.hear(new Headway(part, tables.sum(), false));
        }
        if (task.state() == Future.State.FAILED) {
            Throwables.throwIfUnchecked(task.exceptionNow());
        }
        listener.hear(new Headway(part, tables.sum(), true));
        return task.resultNow();
    }
}
