package io.waybill.harness.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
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
import io.waybill.harness.bench.log.Findings.Finding;
import io.waybill.harness.bench.log.RunFolder;
import io.waybill.harness.bench.setup.Tables;
import io.waybill.harness.bench.workload.Group;
import io.waybill.harness.bench.workload.Group.Habits;
import io.waybill.harness.bench.workload.Layout;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Part;
import io.waybill.harness.bench.workload.Run;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;

/** Checks the tables of a finished run, or one part of them, in as many passes over the logs as it takes to fit in memory. */
public final class PromiseCheck {
    /** How many times larger an event is in memory than in its log. */
    private static final int EXPANSION = 3;

    private final RunFolder folder;
    private final Part part;
    private final Baseline baseline;
    private final Layout layout;
    private final List<Group> groups;
    private final Clients clients;
    private final List<Session> sessions;
    private final FileIO io;
    private final Tables created;
    private final Freshness freshness;
    private final Duration skew;
    private final Findings breaches = new Findings();
    private final Findings refusals = new Findings();
    private final Map<Long, Boolean> transactions = new ConcurrentHashMap<>();

    private PromiseCheck(RunFolder folder, Part part, Baseline baseline, Clients clients, FileIO io, Duration skew) {
        Run run = folder.run();
        this.folder = folder;
        this.part = part;
        this.baseline = baseline;
        this.layout = run.layout();
        this.groups = run.driven().groups();
        this.clients = clients;
        this.sessions = clients.sessionsWithEachNode();
        this.io = io;
        this.created = new Tables(run, layout, io);
        this.freshness = new Freshness(layout, breaches);
        this.skew = skew;
    }

    /** @param refusals the causes for which changes ended as invalid */
    public record Result(Findings breaches, Findings refusals) {}

    /** @param transactions whether each has landed in this part's tables */
    public record Found(List<Finding> breaches, List<Finding> refusals, Map<Long, Boolean> transactions) {}

    /**
     * @param skew how far the worker processes' clocks may differ
     * @param checked is told of each table
     */
    public static Found check(RunFolder folder, Part part, Baseline baseline, Duration skew, Runnable checked) {
        try (Clients clients = new Clients(folder.run().target());
                FileIO io = folder.run().openStorage()) {
            PromiseCheck check = new PromiseCheck(folder, part, baseline, clients, io, skew);
            int passes = 1
                    + (int) (folder.logBytes(part)
                            * EXPANSION
                            / (Runtime.getRuntime().maxMemory() / 3));
            IntStream.range(0, passes).forEach(pass -> check.pass(part.piece(pass, passes), checked));
            return new Found(check.breaches.list(), check.refusals.list(), check.transactions);
        } catch (Interruption.GaveUp e) {
            throw unanswered(e);
        }
    }

    /** Adds up what was found in all parts, and checks what spans them. */
    public static Result conclude(RunFolder folder, List<Found> parts) {
        Result result = new Result(new Findings(), new Findings());
        Map<Long, Boolean> transactions = new HashMap<>();
        for (Found found : parts) {
            found.breaches().forEach(result.breaches()::add);
            found.refusals().forEach(result.refusals()::add);
            found.transactions().forEach((id, landed) -> compareParts(transactions, id, landed, result.breaches()));
        }
        checkListings(folder, result.breaches());
        return result;
    }

    private static void checkListings(RunFolder folder, Findings breaches) {
        Run run = folder.run();
        if (run.driven().groups().stream()
                .flatMap(group -> group.mix().keySet().stream())
                .noneMatch(Operation::isOnNamespace)) {
            return;
        }
        Listings listings = new Listings(run.layout(), breaches);
        folder.forEachEvent((event, _) -> listings.learn(event));
        try (Clients clients = new Clients(run.target());
                Session session = clients.session(0)) {
            listings.namespaces().forEach(namespace -> listings.check(namespace, () -> session.list(namespace)));
        } catch (Interruption.GaveUp e) {
            throw unanswered(e);
        }
    }

    private static Failure unanswered(Interruption.GaveUp e) {
        return new Failure("The catalog does not answer, so its tables cannot be checked: " + e.getMessage(), e);
    }

    private void pass(Part piece, Runnable checked) {
        ListMultimap<Integer, Deed> deeds = ArrayListMultimap.create();
        folder.forEachEvent(
                part,
                (event, shard) -> event.effects().stream()
                        .filter(effect -> piece.has(effect.table()))
                        .forEach(effect -> deeds.put(
                                effect.table(),
                                new Deed(
                                        event,
                                        effect,
                                        shard,
                                        groups.get(event.group()).output().filesOf(event.operation())))));
        List<Client> readers = sessions.stream()
                .map(session -> Clients.standIn(session, layout, io))
                .toList();
        try (Client historian = clients.waybill(Habits.PATIENT, 0, layout, io)) {
            layout.forEachTable(piece, table -> {
                int turn = table / piece.of() % sessions.size();
                List<Deed> its = deeds.get(table);
                BiConsumer<Breach, String> report =
                        (breach, detail) -> breaches.add(breach, layout.name(table) + ": " + detail);
                StaleLoads.find(its, skew.toNanos() / 1000, detail -> report.accept(Breach.STALE_LOAD, detail));
                if (!checkUntouched(table, sessions.get(turn), its, report)) {
                    check(table, readers.get(turn), historian, its, report);
                }
                checked.run();
            });
        }
    }

    /**
     * Most tables of a large catalog get no commit. If such a one still names the files that it was made with, they need
     * only exist. Returns whether that has settled the table.
     */
    private boolean checkUntouched(int table, Session session, List<Deed> deeds, BiConsumer<Breach, String> report) {
        if (!baseline.isAsCreated(table)
                || deeds.stream().anyMatch(deed -> deed.operation().isCommit())) {
            return false;
        }
        Optional<JsonNode> load = session.load(layout.name(table));
        if (load.isEmpty()) {
            report.accept(Breach.LOST, "the table is gone");
            return true;
        }
        if (!created.isAsCreated(table, load.get())) {
            return false;
        }
        created.filesOf(table).stream()
                .filter(file -> !io.newInputFile(file).exists())
                .forEach(file -> report.accept(Breach.MISSING_FILE, file));
        return true;
    }

    /** @param historian reaches the snapshots that a window hides from the reader */
    private void check(
            int table, Client reader, Client historian, List<Deed> deeds, BiConsumer<Breach, String> report) {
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
            check.run(baseline.filesOf(table, layout));
            new Refusals(check, deeds, this::mayHaveLostItsBase)
                    .explain((cause, detail) -> refusals.add(cause, layout.name(table) + ": " + detail), report);
            for (Deed deed : deeds) {
                if (deed.operation() == Operation.MULTI_TABLE) {
                    check.landed(deed)
                            .ifPresent(landed ->
                                    compareParts(transactions, deed.event().id(), landed, breaches));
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

    private static void compareParts(Map<Long, Boolean> transactions, long id, boolean landed, Findings breaches) {
        if (transactions.computeIfAbsent(id, _ -> landed) != landed) {
            breaches.add(Breach.PARTIAL_TRANSACTION, "multi_table " + id + " is in some of its tables only");
        }
    }
}
