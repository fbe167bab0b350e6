package io.waybill.harness.bench.client;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNullElseGet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.waybill.client.Commit;
import io.waybill.client.Outcome;
import io.waybill.client.WaybillCatalog;
import io.waybill.client.WaybillTable;
import io.waybill.client.transport.RetryPolicy;
import io.waybill.harness.bench.client.Client.Need;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Retry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Waybill's own client, as an application would use it: it keeps its tables, and saves each commit's key. */
final class NativeClient implements Client {
    /** All that a restart takes away. */
    private record Life(WaybillCatalog catalog, Cache<Integer, WaybillTable> tables) {}

    private final Layout layout;
    private final FileIO io;
    private final Map<String, String> properties;
    private final Habits habits;
    private final int tablesKept;
    private volatile Life life;

    NativeClient(Layout layout, FileIO io, Map<String, String> properties, Habits habits, int tablesKept) {
        this.layout = layout;
        this.io = io;
        this.properties = properties;
        this.habits = habits;
        this.tablesKept = tablesKept;
        this.life = begin();
    }

    @Override
    public long load(int table) {
        Snapshot head = held(table, true).currentSnapshot();
        Attempts.current().loaded(() -> NamedFiles.of(null, head));
        return sequenceOf(head);
    }

    @Override
    public Table open(Witness witness, Need need) {
        WaybillTable table =
                witness.load(() -> held(witness.table(), true), loaded -> sequenceOf(loaded.currentSnapshot()));
        witness.lookFor(null, table.schema());
        Attempts.current().loaded(() -> NamedFiles.of(null, table.currentSnapshot()));
        return table;
    }

    /** Takes no load, if the worker holds the table. */
    @Override
    public void append(Witness witness, List<DataFile> files) {
        commit(
                witness,
                held(witness.table(), false),
                table -> Client.appending(table, files).commit());
    }

    @Override
    public void commit(Witness witness, Table table, Consumer<Table> change) {
        Commit commit = witness.commit();
        change.accept(((WaybillTable) table).under(commit));
        Outcome receipt = commit.receipt();
        Long snapshot = receipt.snapshotId();
        if (snapshot != null) {
            witness.acknowledge(
                    snapshot,
                    requireNonNullElseGet(receipt.sequenceNumber(), () -> sequenceOf(table.snapshot(snapshot))));
        }
    }

    @Override
    public void appendAll(List<NewFiles> files) {
        files.forEach(it -> it.witness().begin());
        List<AppendFiles> appends = files.stream()
                .map(it -> Client.appending(held(it.witness().table(), false), it.files()))
                .toList();
        life.catalog().commitAppends(files.getFirst().witness().commit(), appends);
    }

    @Override
    public boolean hasOwnBudget() {
        return true;
    }

    /** Its requests say whether they may be rebased, whatever the table does. */
    @Override
    public List<Long> strictBases(Witness witness, boolean tableMayRebase) {
        return List.copyOf(Attempts.current().strictBases());
    }

    private WaybillTable held(int number, boolean fresh) {
        Life now = life;
        WaybillTable table = now.tables().getIfPresent(number);
        if (table == null) {
            table = now.catalog().table(layout.name(number));
            now.tables().put(number, table);
        } else if (fresh) {
            table.refresh();
        }
        return table;
    }

    private Life begin() {
        WaybillCatalog catalog = WaybillCatalog.builder()
                .io(io)
                .retries(new GovernedTransport.Policy(RetryPolicy.of(properties)))
                .transport(inner -> new GovernedTransport(inner, this::restart))
                .build("bench", properties);
        return new Life(
                catalog,
                Caffeine.newBuilder()
                        .executor(Runnable::run)
                        .maximumSize(tablesKept)
                        .softValues()
                        .build());
    }

    private synchronized void restart() {
        Life ended = life;
        life = begin();
        ended.tables().invalidateAll();
        Thread.startVirtualThread(() -> {
            // The worker's other operations and late duplicates still use it.
            sleepUninterruptibly(
                    Retry.PATIENCE.plusMillis(habits.timeoutMillis()).plusSeconds((long)
                            habits.lateDuplicateSeconds()));
            close(ended);
        });
    }

    private static long sequenceOf(@Nullable Snapshot snapshot) {
        return snapshot == null ? 0 : snapshot.sequenceNumber();
    }

    @Override
    public void close() {
        close(life);
    }

    private static void close(Life ended) {
        try {
            ended.catalog().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
