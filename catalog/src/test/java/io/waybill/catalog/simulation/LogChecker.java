package io.waybill.catalog.simulation;

import static io.waybill.catalog.simulation.Promise.AT_MOST_ONCE;
import static io.waybill.catalog.simulation.Promise.FRESH_READS;
import static io.waybill.catalog.simulation.Promise.LINEAR_HISTORY;
import static io.waybill.catalog.simulation.Promise.REFUSAL_IS_FINAL;
import static io.waybill.catalog.simulation.Promise.SAME_OUTCOME;
import static io.waybill.catalog.simulation.Promise.SAVED;
import static io.waybill.catalog.simulation.ReplyChecker.DAY_MILLIS;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import io.waybill.catalog.Operation;
import io.waybill.catalog.keys.Outcome;
import io.waybill.catalog.simulation.Intent.Assertion;
import io.waybill.catalog.simulation.Truth.State;
import io.waybill.catalog.simulation.Version.Essence;
import io.waybill.ledger.Command;
import io.waybill.protocol.Problem;
import io.waybill.tables.cleanup.Retention;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;

/** Checks each step of the log: it does exactly what one attempt asked, or nothing that a client would notice. */
final class LogChecker implements Truth.Listener {
    private final World world;
    private final Truth truth;
    private final DeletionChecker deletions;
    private final WriteChecker writes;
    private final PositionChecker positions;

    LogChecker(World world, Truth truth, DeletionChecker deletions) {
        this.world = world;
        this.truth = truth;
        this.deletions = deletions;
        this.writes = new WriteChecker(world);
        this.positions = new PositionChecker(world, truth, writes);
    }

    @Override
    public void applied(Command command, State before, State after) {
        Map<String, Essence> expected = new TreeMap<>(Maps.transformValues(before.tables(), Version::essence));
        Map<String, List<Snapshot>> added = addedSnapshots(before, after);
        Attempt attempt = added.isEmpty()
                ? decidedUnder(command.claim(), before)
                : makerOf(added.values().iterator().next().getFirst());
        if (attempt != null) {
            land(attempt, added, after);
            if (attempt.writes().isEmpty()) {
                carryOut(attempt.intents.getFirst(), expected, before, after);
            } else {
                checkWrites(attempt, added, expected, before, after);
            }
        } else {
            added.forEach((name, snapshots) -> {
                Version table = after.tables().get(name);
                expected.replace(name, positions.check(sameTable(table, before), snapshots, table));
            });
        }
        Map<String, Essence> actual = Maps.transformValues(after.tables(), Version::essence);
        (attempt == null ? SAVED : LINEAR_HISTORY)
                .check(
                        expected.equals(actual),
                        "%s made other tables than it asked for: %s",
                        attempt,
                        Maps.difference(actual, expected));
        for (Version table : after.tables().values()) {
            checkExpiry(earlier(table, before, attempt), table, attempt);
        }
    }

    /** By table, oldest first. A table that is new here has added none. */
    private static Map<String, List<Snapshot>> addedSnapshots(State before, State after) {
        Map<String, List<Snapshot>> added = new TreeMap<>();
        after.tables().forEach((name, table) -> {
            Version old = earlier(table, before, null);
            List<Snapshot> snapshots = table.metadata().snapshots().stream()
                    .filter(snapshot -> old != null && old.metadata().snapshot(snapshot.snapshotId()) == null)
                    .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                    .toList();
            if (!snapshots.isEmpty()) {
                added.put(name, snapshots);
            }
        });
        return added;
    }

    /** The same table before this step, under any name or none, or the file that it was registered from. */
    private static Version earlier(Version table, State before, Attempt attempt) {
        return before.all()
                .filter(old -> old.id() == table.id())
                .findFirst()
                .orElse(attempt != null && attempt.intents.getFirst() instanceof Intent.Register it ? it.file() : null);
    }

    /** Null for a snapshot that the catalog made by itself. */
    private Attempt makerOf(Snapshot snapshot) {
        String number = snapshot.summary().get(Attempt.NUMBER);
        return number == null ? null : world.attempts.get(Integer.parseInt(number));
    }

    /** The attempt that succeeds here and is no write. Writes are known by their snapshots, since they may have no key. */
    private Attempt decidedUnder(Command.Claim claim, State before) {
        String key = claim == null ? "" : claim.key().toString();
        Attempt attempt = world.attempts.stream()
                .filter(it -> key.equals(it.key()) && it.writes().isEmpty())
                .findFirst()
                .orElse(null);
        if (attempt == null || !(Outcome.read(claim.outcome()) instanceof Outcome.Refused refused)) {
            return attempt;
        }
        if (refused.problem() == Problem.NO_SUCH_TABLE
                && attempt.intents.getFirst() instanceof Intent.Undrop(var name)
                && !before.tables().containsKey(name)) {
            long since = world.scheduler.millis() - DAY_MILLIS + 60_000;
            FRESH_READS.check(
                    dropsOf(name, before).stream().noneMatch(drop -> drop.atMillis() > since),
                    "%s missed a drop",
                    attempt);
        }
        return null;
    }

    private void land(Attempt attempt, Map<String, List<Snapshot>> added, State after) {
        long now = world.scheduler.millis();
        world.scheduler.trace(attempt + " lands at " + world.log.lastIndex());
        world.coverage.add("landed " + attempt.request.operation());
        String name = attempt.writes().isEmpty()
                ? attempt.request.name()
                : attempt.writes().getFirst().base().name();
        Version table = after.tables().get(name);
        if (attempt.goal.run != null && attempt.landing == null && !attempt.goal.landings.isEmpty()) {
            world.coverage.add("rerun landed");
        }
        boolean young = now - attempt.madeAtMillis < DAY_MILLIS;
        boolean hasKey = young || attempt.key() != null;
        // Once its derived key has lapsed, a request may land in another copy of its table, which lacks it.
        List<Attempt.Landing> earlier = attempt.goal.landings.stream()
                .filter(it -> attempt.goal.run == null || it.equals(attempt.landing))
                .filter(it -> hasKey || it.version().id() == table.id())
                .toList();
        AT_MOST_ONCE.check(earlier.isEmpty(), "%s landed, and so had its goal", attempt);
        SAME_OUTCOME.check(young || attempt.key() == null, "%s landed after its key expired", attempt);
        SAME_OUTCOME.check(!(hasKey && attempt.mayBeLost), "%s landed, with a key from before a restore", attempt);
        // After that a refusal is forgotten too, and only the files that its client has deleted keep it from landing.
        boolean refused = hasKey && attempt.answer != null && Attempt.causesCleanUp(attempt.answer.status());
        REFUSAL_IS_FINAL.check(!refused, "%s landed after %s", attempt, attempt.answer);
        SAME_OUTCOME.check(!hasKey || attempt.answer == null, "%s landed after %s", attempt, attempt.answer);
        List<Long> ids = added.getOrDefault(name, List.of()).stream()
                .map(Snapshot::snapshotId)
                .toList();
        attempt.landing = new Attempt.Landing(world.log.lastIndex(), now, ids, table);
        attempt.goal.landings.add(attempt.landing);
    }

    private void checkWrites(
            Attempt attempt,
            Map<String, List<Snapshot>> added,
            Map<String, Essence> expected,
            State before,
            State after) {
        Map<String, List<Intent.Write>> byTable = attempt.writes().stream()
                .collect(groupingBy(write -> write.base().name()));
        LINEAR_HISTORY.check(
                Maps.transformValues(byTable, List::size).equals(Maps.transformValues(added, List::size)),
                "%s added %s",
                attempt,
                added);
        byTable.forEach((name, steps) -> {
            Intent.Write first = steps.getFirst();
            String branch = first.plan().branch;
            Version table = sameTable(first.base(), before);
            Snapshot parent = writes.parentFor(first, table, added.get(name).getFirst());
            long sequence = table.metadata().lastSequenceNumber();
            for (int i = 0; i < steps.size(); i++) {
                Snapshot snapshot = added.get(name).get(i);
                LINEAR_HISTORY.check(snapshot.sequenceNumber() > sequence, "%s reuses a number", snapshot);
                FRESH_READS.check(
                        snapshot.timestampMillis() >= attempt.madeAtMillis,
                        "%s is dated before %s was made",
                        snapshot,
                        attempt);
                writes.check(
                        steps.get(i).plan(), parent, snapshot, after.tables().get(name));
                parent = snapshot;
                sequence = snapshot.sequenceNumber();
            }
            if (branch != null) {
                expected.put(name, table.essence().withRef(branch, refAfter(attempt, first, table, parent)));
            }
        });
    }

    private void carryOut(Intent intent, Map<String, Essence> expected, State before, State after) {
        switch (intent) {
            case Intent.Write _ -> throw new IllegalArgumentException("A write is checked with its snapshots");
            case Intent.SetRef(Version base, String name, SnapshotRef ref) -> {
                Version table = sameTable(base, before);
                LINEAR_HISTORY.check(Objects.equals(table.headId(name), base.headId(name)), "%s had moved", name);
                expected.put(base.name(), table.essence().withRef(name, refAfter(table, name, ref)));
            }
            case Intent.Expire(Version base, Set<Long> ids) -> {
                Version table = sameTable(base, after);
                SAVED.check(ids.stream().allMatch(id -> table.metadata().snapshot(id) == null), "one of %s stays", ids);
            }
            case Intent.AddColumn(Version base) -> {
                Essence table = sameTable(base, before).essence();
                LINEAR_HISTORY.check(table.schemaId() == base.essence().schemaId(), "the schema had changed");
                expected.put(base.name(), new Essence(table.uuid(), table.schemaId() + 1, table.refs()));
            }
            case Intent.Create(String name) ->
                name(expected, name, new Essence(after.tables().get(name).uuid(), 0, Map.of()));
            case Intent.Register(String name, Version file, boolean overwrites) -> {
                if (overwrites) {
                    expected.remove(name);
                }
                name(expected, name, file.essence());
                deletions.cameBack(file);
                if (after.tables().values().stream()
                                .filter(it -> it.uuid().equals(file.uuid()))
                                .count()
                        > 1) {
                    world.coverage.add("registered a copy");
                }
            }
            case Intent.Unregister(String name) -> {
                unname(expected, name);
                long id = before.tables().get(name).id();
                after.all().filter(table -> table.id() == id).forEach(deletions::left);
            }
            case Intent.Undrop(String name) -> {
                List<Truth.Drop> drops = dropsOf(name, before);
                LINEAR_HISTORY.check(!drops.isEmpty(), "no %s to bring back", name);
                // One whose files an engine has deleted may give way to an earlier one.
                Version last = drops.getLast().table();
                Version back = drops.stream()
                        .map(Truth.Drop::table)
                        .filter(it -> world.lake.hasLostAFileOf(last)
                                && it.id() == after.tables().get(name).id())
                        .findFirst()
                        .orElse(last);
                name(expected, name, back.essence());
                deletions.cameBack(back);
            }
            case Intent.Rename(String from, String to) -> name(expected, to, unname(expected, from));
            case Intent.Drop(String name) -> unname(expected, name);
        }
    }

    /** A snapshot goes only if it was expired, or if the table came back without some of its files and that loss was accepted. */
    private void checkExpiry(Version old, Version table, Attempt attempt) {
        if (old == null || old.equals(table)) {
            return;
        }
        Set<Long> asked =
                attempt != null && attempt.intents.getLast() instanceof Intent.Expire it ? it.snapshotIds() : Set.of();
        boolean lostOne = old.metadata().snapshots().stream()
                .map(Snapshot::snapshotId)
                .anyMatch(id -> table.metadata().snapshot(id) == null && !asked.contains(id));
        if (lostOne) {
            boolean broken = world.lake.missingFrom(old).isPresent();
            world.coverage.add(broken ? "broken snapshots expired" : "snapshots expired");
            SAVED.check(
                    (broken && mayHaveConsent(table)) || table.metadata().propertyAsBoolean(Retention.ENABLED, false),
                    "%s lost snapshots",
                    table.name());
        }
    }

    /** Whether an accept, or a register that accepts losses, was sent for any name that a table has had. */
    private boolean mayHaveConsent(Version table) {
        return Stream.concat(Stream.of(table), truth.since(0).stream().flatMap(Truth.State::all))
                .filter(version -> version.id() == table.id())
                .map(Version::name)
                .distinct()
                .anyMatch(name -> world.accepted.contains(name)
                        || world.attempts.stream()
                                .anyMatch(it -> it.intents.getFirst() instanceof Intent.Register register
                                        && register.name().equals(name)));
    }

    /** A rollback of main that sends no retention keeps main's. Any other ref becomes what was sent. */
    private static SnapshotRef refAfter(Version table, String name, SnapshotRef sent) {
        SnapshotRef before = table.metadata().ref(name);
        boolean keeps = name.equals(SnapshotRef.MAIN_BRANCH)
                && before != null
                && before.snapshotId() != sent.snapshotId()
                && sent.equals(SnapshotRef.branchBuilder(sent.snapshotId()).build());
        return keeps ? SnapshotRef.builderFrom(before, sent.snapshotId()).build() : sent;
    }

    /** A write that sends no retention moves only a branch's snapshot. Only a strict standard commit may replace a tag. */
    private SnapshotRef refAfter(Attempt attempt, Intent.Write write, Version table, Snapshot snapshot) {
        Plan plan = write.plan();
        SnapshotRef ref = table.metadata().ref(plan.branch);
        if (plan.restarts) {
            ref = plan.start == null
                    ? null
                    : refAfter(
                            table,
                            plan.branch,
                            SnapshotRef.branchBuilder(plan.start.snapshotId()).build());
        }
        boolean isStandard =
                Set.of(Operation.COMMIT_TABLE, Operation.COMMIT_TRANSACTION).contains(attempt.request.operation());

        if (ref == null || (ref.isTag() && isStandard && write.assertion() == Assertion.AT_BASE)) {
            return SnapshotRef.branchBuilder(snapshot.snapshotId()).build();
        }
        LINEAR_HISTORY.check(ref.isBranch(), "%s moved the tag %s", attempt, write.plan().branch);
        if (isStandard && ref.minSnapshotsToKeep() != null) {
            world.coverage.add("retention kept");
        }
        return SnapshotRef.builderFrom(ref, snapshot.snapshotId()).build();
    }

    private static List<Truth.Drop> dropsOf(String name, State state) {
        return state.drops().stream()
                .filter(drop -> drop.table().name().equals(name))
                .toList();
    }

    private static void name(Map<String, Essence> tables, String name, Essence table) {
        LINEAR_HISTORY.check(tables.put(name, table) == null, "the name %s was taken", name);
    }

    private static Essence unname(Map<String, Essence> tables, String name) {
        LINEAR_HISTORY.check(tables.containsKey(name), "no table was called %s", name);
        return tables.remove(name);
    }

    private static Version sameTable(Version base, State state) {
        Version table = state.tables().get(base.name());
        LINEAR_HISTORY.check(table != null && table.uuid().equals(base.uuid()), "%s was another table", base.name());
        return table;
    }
}
