package io.waybill.catalog.mirrors;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.catalog.Drills;
import io.waybill.catalog.Reply;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Mirror;
import io.waybill.catalog.names.Mirror.Stage;
import io.waybill.ledger.Command;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.files.StorageException;
import io.waybill.tables.memory.Reservation;
import io.waybill.tables.state.MetadataJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks at the source of each table that has been cut over, until the operator ends that, and records any version that it gains. */
public final class ForkWatch {
    /** What a sweep asks of the sources stays small, however many tables have moved. */
    private static final int TABLES_PER_SWEEP = 200;

    /** Each may take seconds. The next sweep begins with the source's other tables. */
    private static final int FAILURES_PER_SWEEP = 3;

    private static final int BYTES_PER_LISTED = 2000;
    private static final Logger LOG = LoggerFactory.getLogger(ForkWatch.class);

    private final Ledger ledger;
    private final Sources sources;

    /** By mirror, the sweep that last took it. */
    private final Map<Long, Long> lookedAt = new HashMap<>();

    private final Set<Long> failing = new HashSet<>();
    private long sweeps;
    private volatile long forks;
    private volatile long unwatched;

    /** @param unwatched how many of this node's tables could not be compared with their sources at the last try */
    public record Stats(long forks, long unwatched) {}

    public ForkWatch(Ledger ledger, Sources sources) {
        this.ledger = ledger;
        this.sources = sources;
    }

    public Stats stats() {
        return new Stats(forks, unwatched);
    }

    /** Takes the tables that this node has looked at least lately. One thread calls it at a time. */
    public void sweep(Predicate<TableIdentifier> owns) {
        List<Mirror> moved = new ArrayList<>();
        Mirror.forEach(ledger.rows(), moved::add);
        forks = moved.stream().filter(it -> it.stage() == Stage.FORKED).count();
        moved.removeIf(it -> !it.stage().isCutOver() || !owns.test(it.name()) || ledger.isDrill());
        lookedAt.keySet().retainAll(new HashSet<>(moved.stream().map(Mirror::id).toList()));
        moved.sort(Comparator.comparing(it -> lookedAt.getOrDefault(it.id(), 0L)));
        sweeps++;
        Multiset<Long> failures = HashMultiset.create();
        moved.stream()
                .filter(mirror -> failures.count(mirror.source()) < FAILURES_PER_SWEEP)
                .limit(TABLES_PER_SWEEP)
                .forEachOrdered(mirror -> {
                    lookedAt.put(mirror.id(), sweeps);
                    try {
                        var _ = look(mirror);
                        failing.remove(mirror.id());
                    } catch (UnavailableException | StorageException | Refusal e) {
                        failures.add(mirror.source());
                        failing.add(mirror.id());
                        LOG.warn(
                                "A table cannot be watched for forks: {}",
                                MetadataJson.quote(mirror.name() + ": " + e.getMessage()));
                    }
                });
        failing.retainAll(lookedAt.keySet());
        unwatched = failing.size();
        forgetUnusedSources();
    }

    /** Looks now. */
    public Reply check(TableIdentifier name) {
        Parallel.await(ledger.sync());
        if (ledger.isDrill()) {
            throw Drills.refusal();
        }
        return show(requireWatched(ledger.read(rows -> Mirror.cutOverAs(rows, name)), name).stream()
                .map(this::look)
                .toList());
    }

    /** The mirrors and the watched tables, as last recorded. */
    public Reply list() {
        Parallel.await(ledger.sync());
        List<Mirror> all = new ArrayList<>();
        Mirror.forEach(ledger.rows(), mirror -> {
            Reservation.take(BYTES_PER_LISTED);
            all.add(mirror);
        });
        return show(all);
    }

    /** Ends the watch, and with it a fork's hold on the table's files. */
    public static Outcome forget(Transaction transaction, TableIdentifier name) {
        for (Mirror watched : requireWatched(Mirror.cutOverAs(transaction.uncheckedRows(), name), name)) {
            Mirror mirror = Mirror.find(transaction, name, watched.id());
            if (mirror != null) {
                mirror.erase(transaction);
            }
        }
        return Outcome.done();
    }

    private static List<Mirror> requireWatched(List<Mirror> watched, TableIdentifier name) {
        if (watched.isEmpty()) {
            throw Refusal.badRequest("No table that was cut over as %s is being watched".formatted(name));
        }
        return watched;
    }

    private Mirror look(Mirror watched) {
        Source source = sources.of(watched);
        String parked = watched.stage() == Stage.CLOSED ? null : source.fileOf(watched.parkedName());
        String named = source.fileOf(watched.original());
        // A table that somebody else has dropped or renamed may have taken a commit first.
        boolean hasVanished = watched.stage() == Stage.LEFT_OPEN && named == null;
        Mirror mirror = Stream.of(parked, hasVanished ? sources.successorInStorage(watched) : named)
                .filter(file -> file != null && !file.equals(watched.lastFile()))
                .findFirst()
                .map(file -> record(watched, it -> it.forkedAt(file)))
                .orElse(watched);
        if (watched.lastFile().equals(parked)) {
            // The source's maintenance would take it for its own, and delete this catalog's files.
            source.release(watched.parkedName());
        }
        return record(
                mirror, it -> it.stage() == Stage.FORKED ? it : it.at(named == null ? Stage.CLOSED : Stage.LEFT_OPEN));
    }

    /** Changes a table's record as it is now, since another node may have looked too. */
    private Mirror record(Mirror watched, UnaryOperator<Mirror> change) {
        while (true) {
            Transaction transaction = new Transaction(ledger.rows());
            Mirror stored = Mirror.find(transaction, watched.name(), watched.id());
            Mirror next = change.apply(stored == null ? watched : stored);
            if (stored == null || next.equals(stored)) {
                return next;
            }
            next.store(transaction, stored);
            if (applies(transaction.command(null))) {
                if (next.stage() == Stage.FORKED) {
                    LOG.error(
                            "A table has forked: {}",
                            MetadataJson.quote("%s was cut over at %s, and its source has since committed %s"
                                    .formatted(next.name(), next.lastFile(), next.forkFile())));
                }
                return next;
            }
        }
    }

    private void forgetUnusedSources() {
        Transaction transaction = new Transaction(ledger.rows());
        SourceRows.forgetUnused(transaction, ledger.now());
        Command command = transaction.command(null);
        if (!command.edits().isEmpty()) {
            var _ = applies(command);
        }
    }

    private boolean applies(Command command) {
        return Parallel.await(ledger.propose(command)) instanceof Verdict.Applied;
    }

    private static Reply show(List<Mirror> mirrors) {
        ObjectNode reply = JsonUtil.mapper().createObjectNode();
        ArrayNode list = reply.putArray("tables");
        for (Mirror mirror : mirrors) {
            ObjectNode json = describe(mirror.name(), list.addObject())
                    .put("stage", mirror.stage().name().toLowerCase(Locale.ROOT).replace('_', '-'))
                    .put("source", SourceRows.spell(mirror.source()));
            var _ = describe(mirror.original(), json.putObject("original"));
            if (mirror.stage().isCutOver()) {
                json.put("last-file", mirror.lastFile());
            }
            if (mirror.stage() == Stage.FORKED) {
                json.put("fork-file", mirror.forkFile());
            }
        }
        return Reply.json(reply);
    }

    private static ObjectNode describe(TableIdentifier name, ObjectNode json) {
        Arrays.stream(name.namespace().levels()).forEach(json.putArray("namespace")::add);
        return json.put("name", name.name());
    }
}
