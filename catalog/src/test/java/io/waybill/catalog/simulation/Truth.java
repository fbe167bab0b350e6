package io.waybill.catalog.simulation;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Command;
import io.waybill.ledger.KeyRecord;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Verdict;
import io.waybill.ledger.memory.LoneLedger;
import io.waybill.ledger.store.Commands;
import io.waybill.ledger.store.Entry;
import io.waybill.ledger.store.Replica;
import io.waybill.tables.gzip.Segment;
import io.waybill.tables.state.CheckRow;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.MetadataJson;
import io.waybill.tables.state.TableState;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;

/** Every table at every position of the log, read straight from the rows of a replica that never lags. */
final class Truth {
    /** A table that has lost its name, as it is now or as it last was. */
    record Drop(Version table, long atMillis) {}

    /** @param drops oldest first, without those that were undone */
    record State(Map<String, Version> tables, List<Drop> drops) {
        /** The tables with a name and without. */
        Stream<Version> all() {
            return Stream.concat(tables.values().stream(), drops.stream().map(Drop::table));
        }

        /** What a request that asserts this version's UUID concerns: the table with its name, or else any with the UUID. */
        List<Version> meantBy(Version base) {
            Version named = tables.get(base.name());
            return named != null && named.uuid().equals(base.uuid())
                    ? List.of(named)
                    : all().filter(table -> table.uuid().equals(base.uuid())).toList();
        }
    }

    /** A version as the log made it, and the one before it, which is null for a table's first. */
    record Made(Version table, Head head, long atMillis, Made previous) {}

    interface Listener {
        void applied(Command command, State before, State after);
    }

    private final World world;
    private final List<State> states = new ArrayList<>(List.of(new State(Map.of(), List.of())));
    /** By position of the log, the ids of the named tables that were checked. A restore changes that without an edit. */
    private final List<Set<Long>> checked = new ArrayList<>(List.of(Set.of()));

    private final IdentityHashMap<Version, Made> made = new IdentityHashMap<>();
    private State now = states.getFirst();
    private Replica replica;
    private Listener listener;

    Truth(World world) {
        this.world = world;
        replica = world.log.newReplica();
        world.log.follow(this::apply);
    }

    void tell(Listener other) {
        listener = other;
    }

    State now() {
        return now;
    }

    State at(int index) {
        return states.get(index);
    }

    /** A table's versions, oldest first, without those that a restore has lost. */
    List<Made> versionsOf(long tableId) {
        Version last = now.all().filter(it -> it.id() == tableId).findFirst().orElseThrow();
        return Stream.iterate(made.get(last), Objects::nonNull, Made::previous)
                .toList()
                .reversed();
    }

    /** The states from a position of the log until now. */
    List<State> since(int index) {
        return states.subList(index, states.size());
    }

    /** Whether one table with this version's UUID has had its name ever since a position. */
    boolean keptName(Version base, int index) {
        Version first = at(index).tables.get(base.name());
        return first != null
                && first.uuid().equals(base.uuid())
                && since(index).stream()
                        .map(state -> state.tables.get(base.name()))
                        .allMatch(table -> table != null && table.id() == first.id());
    }

    /** The snapshots by which an attempt's branch has had all of its run, at any time since it was made. */
    List<Long> snapshotsOfItsRun(Attempt attempt) {
        if (attempt.goal.run == null) {
            return List.of();
        }
        Intent.Write write = attempt.writes().getFirst();
        return since(attempt.madeAt).stream()
                .flatMap(state -> state.meantBy(write.base()).stream())
                .flatMap(table -> table.headId(write.plan().branch) == null && !"main".equals(write.plan().branch)
                        ? Stream.of(table, write.base())
                        : Stream.of(table))
                .map(table -> table.head(write.plan().branch))
                .flatMap(head -> world.history.snapshotsOf(head, attempt.goal.run).stream())
                .distinct()
                .toList();
    }

    /** Whether a ref's snapshot lacks a file, or any does in a table that has just come back, so that it needs an operator. Null is no table. */
    boolean isDamaged(Version table) {
        return table != null && isDamaged(table, isChecked(table));
    }

    /** Whether the table with a name has needed an operator at any time since a position. */
    boolean hasBeenDamaged(String name, int since) {
        return IntStream.range(since, states.size()).anyMatch(index -> {
            Version table = at(index).tables.get(name);
            return table != null && isDamaged(table, checked.get(index).contains(table.id()));
        });
    }

    private boolean isDamaged(Version table, boolean isChecked) {
        List<Snapshot> needed = isChecked
                ? table.metadata().refs().keySet().stream().map(table::head).toList()
                : table.metadata().snapshots();
        return world.lake.missingFrom(table, needed).isPresent();
    }

    /** False from when a table comes back until the search for its files has passed. */
    boolean isChecked(Version table) {
        return CheckRow.isChecked(new Reader(replica), table.id());
    }

    /** Follows the log back to a backup. */
    void restoreTo(int index) {
        replica = world.log.newReplica();
        now = at(index);
    }

    private void apply(Entry entry) {
        State before = now;
        Command command = entry.command().hasRemaining() ? Commands.decode(entry.command()) : null;
        boolean applied = replica.apply(List.of(entry)).getFirst() instanceof Verdict.Applied && command != null;
        now = applied && !command.edits().isEmpty() ? read(before) : before;
        states.add(now);
        checked.add(now.tables.values().stream()
                .filter(this::isChecked)
                .map(Version::id)
                .collect(toSet()));
        if (applied) {
            listener.applied(command, before, now);
        }
    }

    private State read(State before) {
        Map<String, Version> tables = new TreeMap<>();
        for (String name : World.NAMES) {
            Long id = Names.tableId(replica.rows().get(Names.key(TableIdentifier.of(World.NAMESPACE, name))));
            if (id != null) {
                Version table = read(name, id, before.tables.get(name));
                Promise.SAVED.check(table != null, "table %s cannot be read", name);
                tables.put(name, table);
            }
        }
        List<Drop> drops = Stream.concat(
                        before.drops.stream(),
                        before.tables.values().stream().map(table -> new Drop(table, world.scheduler.millis())))
                .filter(drop -> tables.values().stream().noneMatch(table -> table.id() == drop.table.id()))
                .map(drop -> new Drop(
                        requireNonNullElse(read(drop.table.name(), drop.table.id(), drop.table), drop.table),
                        drop.atMillis))
                .toList();
        return new State(tables, drops);
    }

    /** Returns null for a table that has been erased, and the old version if that is still the table's. */
    private Version read(String name, long id, Version old) {
        TableState table = TableState.read(new Reader(replica), id, null);
        if (table == null) {
            return null;
        }
        if (old != null
                && old.id() == id
                && table.head().stamp() == made.get(old).head.stamp()
                && Objects.equals(table.head().file(), old.metadata().metadataFileLocation())) {
            return old;
        }
        JsonNode json = Json.of(Segment.join(MetadataJson.whole(table)).bytes(), false);
        Version version = Version.of(name, id, json, table.head().file());
        Version previous = now.all().filter(it -> it.id() == id).findFirst().orElse(null);
        made.put(version, new Made(version, table.head(), world.scheduler.millis(), made.get(previous)));
        return version;
    }

    private static final class Reader extends LoneLedger {
        private final Replica replica;

        Reader(Replica replica) {
            this.replica = replica;
        }

        @Override
        public CompletableFuture<Verdict> propose(Command command) {
            throw new UnsupportedOperationException("Reading the truth must not change it");
        }

        @Override
        public CompletableFuture<Void> sync() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public Rows rows() {
            return replica.rows();
        }

        @Override
        public <T> T read(Function<Rows, T> reader) {
            return replica.read(reader);
        }

        @Override
        public KeyRecord record(UUID key) {
            return replica.record(key);
        }

        @Override
        public long now() {
            return replica.timeMillis();
        }

        @Override
        public long restoredAtMillis() {
            return replica.restoredAtMillis();
        }
    }
}
