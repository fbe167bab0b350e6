package io.waybill.harness.bench.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.waybill.cli.Failure;
import io.waybill.harness.bench.check.TableCheck.Deed;
import io.waybill.harness.bench.client.Client;
import io.waybill.harness.bench.client.Client.Need;
import io.waybill.harness.bench.client.Clients;
import io.waybill.harness.bench.client.Freshness;
import io.waybill.harness.bench.client.Interruption;
import io.waybill.harness.bench.client.Session;
import io.waybill.harness.bench.client.Witness;
import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Findings;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/** Checks every table of a finished run, in as many passes over the logs as it takes to fit in memory. */
public final class PromiseCheck {
    /** How many times larger an event is in memory than in its log. */
    private static final int EXPANSION = 3;

    private final RunFolder folder;
    private final Layout layout;
    private final List<Group> groups;
    private final Clients clients;
    private final FileIO io;
    private final Freshness freshness;
    private final Duration skew;
    private final Findings breaches = new Findings();
    private final Findings refusals = new Findings();
    private final Map<Long, Boolean> transactions = new ConcurrentHashMap<>();

    private PromiseCheck(RunFolder folder, Clients clients, FileIO io, Duration skew) {
        this.folder = folder;
        this.layout = folder.run().layout();
        this.groups = folder.run().driven().groups();
        this.clients = clients;
        this.io = io;
        this.freshness = new Freshness(layout, breaches);
        this.skew = skew;
    }

    /** @param refusals the causes for which changes ended as invalid */
    public record Result(Findings breaches, Findings refusals) {}

    /** @param skew how far the worker processes' clocks may differ */
    public static Result run(RunFolder folder, Duration skew) {
        try (Clients clients = new Clients(folder.run().target());
                FileIO io = folder.run().openStorage()) {
            PromiseCheck check = new PromiseCheck(folder, clients, io, skew);
            int passes = 1
                    + (int) (folder.logBytes()
                            * EXPANSION
                            / (Runtime.getRuntime().maxMemory() / 3));
            IntStream.range(0, passes).forEach(pass -> check.pass(pass, passes));
            check.checkListings();
            return new Result(check.breaches, check.refusals);
        } catch (Interruption.GaveUp e) {
            throw new Failure("The catalog does not answer, so its tables cannot be checked: " + e.getMessage(), e);
        }
    }

    private void checkListings() {
        if (groups.stream().flatMap(group -> group.mix().keySet().stream()).noneMatch(Operation::isOnNamespace)) {
            return;
        }
        Listings listings = new Listings(layout, breaches);
        folder.forEachEvent((event, _) -> listings.learn(event));
        try (Session session = clients.session(0)) {
            listings.namespaces().forEach(namespace -> listings.check(namespace, () -> session.list(namespace)));
        }
    }

    private void pass(int pass, int passes) {
        ListMultimap<Integer, Deed> deeds = ArrayListMultimap.create();
        folder.forEachEvent((event, shard) -> event.effects().stream()
                .filter(effect -> effect.table() % passes == pass)
                .forEach(effect -> deeds.put(
                        effect.table(),
                        new Deed(
                                event,
                                effect,
                                shard,
                                groups.get(event.group()).output().filesOf(event.operation())))));
        List<Client> readers = IntStream.range(0, 6)
                .mapToObj(reader -> Clients.standIn(clients.session(reader), layout, io))
                .toList();
        Client historian = clients.waybill(Habits.PATIENT, 0, layout, io);
        layout.forEachTable(table -> {
            if (table % passes == pass) {
                check(table, readers.get(table / passes % readers.size()), historian, deeds.get(table));
            }
        });
        readers.forEach(Client::close);
        historian.close();
    }

    /** @param historian reaches the snapshots that a window hides from the reader */
    private void check(int table, Client reader, Client historian, List<Deed> deeds) {
        BiConsumer<Breach, String> report =
                (breach, detail) -> breaches.add(breach, layout.name(table) + ": " + detail);
        StaleLoads.find(deeds, skew.toNanos() / 1000, detail -> report.accept(Breach.STALE_LOAD, detail));
        BaseTable shown;
        BaseTable all;
        // A commit whose writer gave up may still land between the two loads, and they then show two versions.
        do {
            shown = open(table, reader);
            all = shown.properties().containsKey("waybill.history.partial") ? open(table, historian) : shown;
        } while (lastSequenceOf(all) > lastSequenceOf(shown)
                && lastSequenceOf(all) <= lastSequenceOf(open(table, reader)));
        try {
            FinalTable whole = FinalTable.read(all);
            if (!whole.beginsLike(shown)) {
                report.accept(Breach.FORKED_HISTORY, "the window does not show the newest part of the history");
            }
            TableCheck check = new TableCheck(whole, deeds, report);
            check.run(layout.startingSnapshots(table) > 0);
            new Refusals(check, deeds, this::mayHaveLostItsBase)
                    .explain((cause, detail) -> refusals.add(cause, layout.name(table) + ": " + detail), report);
            for (Deed deed : deeds) {
                if (deed.operation() == Operation.MULTI_TABLE) {
                    check.landed(deed).ifPresent(landed -> compareParts(deed, landed, report));
                }
            }
        } catch (NotFoundException e) {
            report.accept(Breach.MISSING_FILE, String.valueOf(e.getMessage()));
        }
    }

    private static long lastSequenceOf(BaseTable table) {
        return table.operations().current().lastSequenceNumber();
    }

    private BaseTable open(int table, Client client) {
        return (BaseTable) client.open(new Witness(freshness, 0, table), Need.HISTORY);
    }

    /** A window hides nothing from Waybill's client, so it excuses none of that client's refusals. */
    private boolean mayHaveLostItsBase(Deed deed) {
        return layout.mayExpire(deed.effect().table())
                || (layout.hasWindow(deed.effect().table())
                        && groups.get(deed.event().group()).client() != Group.Client.NATIVE);
    }

    private void compareParts(Deed part, boolean landed, BiConsumer<Breach, String> report) {
        if (transactions.computeIfAbsent(part.event().id(), _ -> landed) != landed) {
            report.accept(Breach.PARTIAL_TRANSACTION, part + " is in some of its tables only");
        }
    }
}
