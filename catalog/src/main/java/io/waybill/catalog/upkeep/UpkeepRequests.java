package io.waybill.catalog.upkeep;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.waybill.catalog.Drills;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.Waits;
import io.waybill.catalog.keys.Transaction;
import io.waybill.catalog.names.Inherited;
import io.waybill.catalog.names.Names;
import io.waybill.catalog.owner.Changed;
import io.waybill.catalog.owner.Reminders;
import io.waybill.catalog.upkeep.UpkeepRow.Pause;
import io.waybill.catalog.upkeep.UpkeepRow.Run;
import io.waybill.ledger.FormatLevel;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Rows;
import io.waybill.ledger.UnavailableException;
import io.waybill.ledger.Verdict;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import io.waybill.tables.state.Ancestry;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.Definition;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.Profile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Answers the endpoints under a table's {@code /upkeep}. None takes a key, since a repeat of any is harmless. */
public final class UpkeepRequests {
    /** The longest statement that upkeep waits for. With 0 it waits only for pauses. */
    public static final String YIELD = "waybill.upkeep.yield-ms";

    /** The streaming profile's window, past which a stock statement fails anyway. */
    private static final Duration USUAL_YIELD = Duration.ofSeconds(90);

    private static final Duration LONGEST_PAUSE = Duration.ofDays(1);
    private static final int MAX_PAUSES = 1000;
    private static final int MAX_NAME_LENGTH = 200;
    private static final int MAX_DETAIL_LENGTH = 1000;
    private static final int MAX_TRIES = 20;

    private final Ledger ledger;
    private final Leases leases;
    private final Waits waits;

    /** A table as of one reading of the rows. */
    private record Subject(long id, Head head, boolean asks, long yieldMillis, UpkeepRow row) {}

    public UpkeepRequests(Ledger ledger, Leases leases, Waits waits) {
        this.ledger = ledger;
        this.leases = leases;
        this.waits = waits;
    }

    public Reply show(Request request) {
        Subject table = current(request.table());
        ObjectNode reply = JsonUtil.mapper().createObjectNode().put("enabled", table.asks);
        Lease lease = leases.find(request.table());
        Lease.Holder holder = lease == null ? null : lease.holder(leases.now());
        if (holder != null) {
            reply.putObject("running").put("worker", holder.worker()).put("progress", holder.progress());
        }
        Run run = table.row.lastRun();
        if (run != null) {
            reply.putObject("last-run")
                    .put("at-ms", run.atMillis())
                    .put("worker", run.worker())
                    .put("outcome", run.outcome())
                    .put("detail", run.detail());
        }
        ArrayNode pauses = reply.putArray("pauses");
        table.row
                .pausesAt(ledger.now())
                .forEach(pause -> pauses.addObject()
                        .put("id", pause.id())
                        .put("principal", pause.principal())
                        .put("ends-at-ms", pause.untilMillis()));
        return Reply.json(reply);
    }

    /** Takes or renews a lease, and perhaps asks for its turn. */
    public Reply lease(Request request, JsonNode body) {
        Lease.Holder taker = new Lease.Holder(name(body, "worker"), Leases.clientOf(request), text(body, "progress"));
        Subject table = current(request.table());
        if (ledger.isDrill()) {
            throw Drills.refusal();
        }
        ObjectNode reply = JsonUtil.mapper().createObjectNode().put("enabled", table.asks);
        if (!table.asks) {
            return Reply.json(reply);
        }
        TableIdentifier name = request.table();
        long idleMillis = ledger.now() - table.head.updatedAtMillis();
        Lease lease = leases.open(name, idleMillis, table.yieldMillis, () -> sequenceOf(name));
        JsonNode turn = body.path("turn");
        synchronized (lease) {
            heed(lease, table);
            long now = leases.now();
            lease.meet(body.has("last-id") ? body.get("last-id").asLong() : null, now - idleMillis, now);
            Lease.Wait wait = lease.take(taker, turn.isObject(), now) ? ask(lease, turn, now) : Lease.Wait.WORKER;
            reply.put("waits-for", Ascii.toLowerCase(wait.name()))
                    .put("id", lease.id)
                    .put("yield-ms", table.yieldMillis)
                    .put("spacing-ms", lease.spacingLeft(now))
                    .put("waited-ms", lease.waited(now))
                    .put("seen-through", lease.seenThrough(now))
                    .put("deaths", lease.deaths())
                    .put("rest-ms", lease.restLeft(now))
                    .put("may-move-settled", lease.mayMoveSettled(now));
        }
        long pausedUntil =
                table.row.pauses().stream().mapToLong(Pause::untilMillis).max().orElse(0);
        reply.put("pause-ms", Math.max(0, pausedUntil - ledger.now()));
        if (table.row.isErasing()) {
            reply.put("erase-through", requireNonNull(table.row.erasure()).throughSequence());
        }
        return Reply.json(reply);
    }

    private static Lease.Wait ask(Lease lease, JsonNode turn, long now) {
        if (!turn.isObject()) {
            return lease.waitAt(now);
        }
        if (turn.has("oldest-file")) {
            return lease.askForMinorTurn(turn.get("oldest-file").asLong(), now);
        }
        lease.hasWaited(turn.path("waited-ms").asLong(), now);
        return lease.askForTurn(
                turn.path("moves-settled").asBoolean(), turn.path("insists").asBoolean(), now);
    }

    /** That of whichever table has the name now. */
    private long sequenceOf(TableIdentifier name) {
        Long id = Names.tableId(ledger.rows().get(Names.key(name)));
        Head head = id == null ? null : Head.read(ledger.rows(), id);
        return head == null ? 0 : head.lastSequenceNumber();
    }

    /** Ends a lease, and records what its holder has done. */
    public Reply release(Request request, JsonNode body) {
        String worker = name(body, "worker");
        Subject table = current(request.table());
        Lease lease = leases.find(request.table());
        if (lease != null) {
            lease.releaseIfHeldBy(worker, body.path("postponed").asBoolean());
        }
        JsonNode run = body.path("run");
        if (run.isObject()) {
            Run done = new Run(ledger.now(), worker, name(run, "outcome"), text(run, "detail"));
            change(request.table(), table, row -> withErased(row.with(done), table, run.path("erased")));
        }
        return Reply.noContent();
    }

    private UpkeepRow withErased(UpkeepRow row, Subject table, JsonNode erased) {
        Erasure asked = row.erasure();
        if (asked == null || !row.isErasing() || erased.path("through").asLong(-1) != asked.throughSequence()) {
            return row;
        }
        return ledger.read(rows -> {
            Lineage lineage = new Lineage(table.id, new Overlay(rows, List.of()));
            Ancestry ancestry = lineage.ancestry();
            boolean hadMain = erased.has("snapshot-id");
            Place clean = hadMain ? ancestry.placeOf(erased.get("snapshot-id").asLong()) : Place.UNKNOWN;
            boolean isUsable = hadMain
                    ? !clean.equals(Place.UNKNOWN)
                    : FormatLevel.inForce(rows).erasesWithoutMain();
            Erasure found = asked.rewritten(ledger.now(), clean, ancestry);
            // If main has moved elsewhere since, upkeep looks again.
            Long main = lineage.headOf(SnapshotRef.MAIN_BRANCH);
            return isUsable && (main == null || found.isClean(main, ancestry)) ? row.with(found) : row;
        });
    }

    /** Sets or ends one pause. Once it has returned, upkeep removes none of the files that the pause keeps. */
    public Reply pause(Request request, JsonNode body) {
        String id = name(body, "id");
        JsonNode length = body.path("duration-ms");
        if (!length.isIntegralNumber()
                || !length.canConvertToLong()
                || length.asLong() < 0
                || length.asLong() > LONGEST_PAUSE.toMillis()) {
            throw Refusal.badRequest("duration-ms is a whole number from 0 to " + LONGEST_PAUSE.toMillis());
        }
        Subject table = current(request.table());
        long through = body.path("present-files-only").asBoolean() ? table.head.lastSequenceNumber() : Long.MAX_VALUE;
        Pause pause = new Pause(id, request.caller().principal().name(), ledger.now() + length.asLong(), through);
        change(request.table(), table, row -> {
            List<Pause> pauses = new ArrayList<>(row.pausesAt(ledger.now()));
            pauses.removeIf(other -> other.id().equals(id));
            if (length.asLong() > 0) {
                if (pauses.size() >= MAX_PAUSES) {
                    throw new Refusal(Problem.UNPROCESSABLE, "The table has " + MAX_PAUSES + " pauses already");
                }
                pauses.add(pause);
            }
            return row.with(pauses);
        });
        Lease lease = leases.find(request.table());
        if (lease != null) {
            heed(lease, table);
            CompletableFuture<Void> turn = lease.turn(leases.now());
            if (length.asLong() == 0) {
                lease.resumed(Leases.clientOf(request), leases.now());
            } else if (turn != null) {
                waits.whileWanted(Lease.LIFETIME, turn, "upkeep's commit");
            }
        }
        return Reply.noContent();
    }

    /** Asks that every row which has been deleted by now leave storage. */
    public Reply erase(Request request) {
        Subject table = current(request.table());
        if (!table.asks) {
            throw Refusal.badRequest("Only upkeep erases rows. Set " + Profile.UPKEEP + "=true on the table");
        }
        long serial = table.head.snapshotsAdded();
        long askedAtSerial = FormatLevel.inForce(ledger.rows()).notesCherryPicks() ? serial : Erasure.UNRECORDED;
        Erasure asked =
                new Erasure(ledger.now(), table.head.lastSequenceNumber(), serial, askedAtSerial, 0, Place.UNKNOWN);
        change(request.table(), table, row -> row.with(asked));
        return Reply.noContent();
    }

    /** The row is read under the lease's lock, so that an older reading cannot undo a pause. */
    private void heed(Lease lease, Subject table) {
        synchronized (lease) {
            long pausedThrough = UpkeepRow.read(ledger.rows(), table.id).pausesAt(ledger.now()).stream()
                    .mapToLong(Pause::throughSequence)
                    .reduce(Lease.UNPAUSED, Math::max);
            lease.heed(table.yieldMillis, pausedThrough);
        }
    }

    private void change(TableIdentifier name, Subject table, UnaryOperator<UpkeepRow> edit) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            Transaction transaction = new Transaction(ledger.rows());
            if (!Long.valueOf(table.id).equals(Names.tableId(transaction.get(Names.key(name))))) {
                throw Names.noSuchTable(name);
            }
            byte[] key = UpkeepRow.key(table.id);
            UpkeepRow row = edit.apply(UpkeepRow.parse(transaction.get(key)));
            transaction.put(key, row.pack());
            if (row.isErasing()) {
                Reminders.UNHEALTHY.add(transaction, new Changed(table.id, name), 0);
            }
            if (Parallel.await(ledger.propose(transaction.command(null))) instanceof Verdict.Applied) {
                return;
            }
        }
        throw new UnavailableException("Too many requests are changing the table's upkeep at once");
    }

    private Subject current(TableIdentifier name) {
        Parallel.await(ledger.sync());
        if (!FormatLevel.inForce(ledger.rows()).hasUpkeep()) {
            throw new Refusal(Problem.UNPROCESSABLE, "Upkeep begins once every node runs release 0.6.0");
        }
        return ledger.read(rows -> read(rows, name));
    }

    private static Subject read(Rows rows, TableIdentifier name) {
        long id = Names.requireTable(rows.get(Names.key(name)), name);
        Map<String, String> own = requireNonNull(Definition.placement(rows, id)).properties();
        Inherited settings = Inherited.from(rows, name.namespace());
        return new Subject(
                id,
                requireNonNull(Head.read(rows, id)),
                Boolean.parseBoolean(settings.get(own, Profile.UPKEEP)),
                yieldOf(settings.get(own, YIELD)),
                UpkeepRow.read(rows, id));
    }

    private static long yieldOf(@Nullable String property) {
        Long millis = property == null ? null : Longs.tryParse(property.strip());
        return millis == null ? USUAL_YIELD.toMillis() : Math.clamp(millis, 0, LONGEST_PAUSE.toMillis());
    }

    private static String name(JsonNode body, String field) {
        String name = body.path(field).textValue();
        if (name == null || name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            throw Refusal.badRequest("%s is a text of 1 to %d characters".formatted(field, MAX_NAME_LENGTH));
        }
        return name;
    }

    private static String text(JsonNode body, String field) {
        String text = body.path(field).asText();
        return text.codePointCount(0, text.length()) <= MAX_DETAIL_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_DETAIL_LENGTH)) + "...";
    }
}
