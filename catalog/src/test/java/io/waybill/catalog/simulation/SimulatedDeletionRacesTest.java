package io.waybill.catalog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.reflect.Reflection;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.names.Managed;
import io.waybill.catalog.upkeep.Chore;
import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.protocol.Keys;
import io.waybill.tables.state.Grace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Writers keep bringing back the very files that every node's collector is deleting, and write them again if they are gone.
 * Nodes fail, leases run out, and deletions reach storage late. No table may ever lack a file.
 */
class SimulatedDeletionRacesTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 20);

    /** Each takes one part out of the deletion locks. */
    enum Flaw implements UnaryOperator<Command> {
        COMMITS_REST_ON_NO_LOCK {
            @Override
            public Command apply(Command command) {
                return command.claim() == null
                        ? command
                        : new Command(
                                command.claim(),
                                command.conditions().stream()
                                        .filter(it -> switch (it) {
                                            case Condition.Absent row -> row.key()[0] != 'D';
                                            case Condition.StartsWith row -> row.key()[0] != 'D';
                                            default -> true;
                                        })
                                        .toList(),
                                command.edits());
            }
        },
        BATCHES_NAME_NO_FILE {
            @Override
            public Command apply(Command command) {
                return withPuts(command, put -> put.key()[0] == 'G' ? new Edit.Put(put.key(), new byte[0]) : put);
            }
        },
        ENDED_BATCHES_ARE_FORGOTTEN_AT_ONCE {
            @Override
            public Command apply(Command command) {
                return withPuts(
                        command,
                        put -> put.key()[0] == 'D' && put.value().length == 9 && put.value()[8] == 0
                                ? new Edit.Put(put.key(), new byte[9])
                                : put);
            }
        },
        UNANSWERED_DELETIONS_BAR_NOTHING {
            @Override
            public Command apply(Command command) {
                return withPuts(
                        command,
                        put -> put.key()[0] == 'D' && put.key().length == 9
                                ? new Edit.Put(put.key(), new byte[8])
                                : put);
            }
        };

        static Command withPuts(Command command, UnaryOperator<Edit.Put> change) {
            return new Command(
                    command.claim(),
                    command.conditions(),
                    command.edits().stream()
                            .map(edit -> edit instanceof Edit.Put put ? change.apply(put) : edit)
                            .toList());
        }
    }

    @Test
    void noTableGainsAFileThatIsDeleted() {
        Multiset<String> coverage = TreeMultiset.create();
        LongStream.rangeClosed(1, SEEDS)
                .forEach(seed -> coverage.addAll(new Race(seed, UnaryOperator.identity()).run()));

        System.out.println(SEEDS + " seeds: " + coverage);
        assertThat(coverage.elementSet())
                .contains("deleted", "deleted late", "old file: 200", "old file: being deleted", "old file: barred");
    }

    @ParameterizedTest
    @EnumSource
    void aFlawInTheLocksIsCaught(Flaw flaw) {
        assertThat(Promise.NO_MISSING_FILE.firstSeedThatBreaksIt(seed -> new Race(seed, flaw).run()))
                .isPresent();
    }

    private static final class Race {
        private static final int WRITERS = 3;
        private static final int ROUNDS = 100;

        private final World world;
        private final Scheduler scheduler;
        private final Truth truth;
        private final Cluster cluster;
        private final List<DataFile> files = new ArrayList<>();
        /** The files for which a deletion is on its way, which may arrive at any time. */
        private final List<String> doomed = new ArrayList<>();

        private final long seed;
        private int writing;

        Race(long seed, UnaryOperator<Command> flaw) {
            this.seed = seed;
            world = new World(seed, Set.of(World.Theme.MANAGED));
            scheduler = world.scheduler;
            truth = new Truth(world);
            truth.tell((_, _, _) -> requireAllFiles());
            world.lake.beforeDelete(this::beforeDelete);
            cluster = new Cluster(
                    world,
                    ledger -> Reflection.newProxy(Ledger.class, (_, method, arguments) -> {
                        try {
                            return method.getName().equals("propose")
                                    ? ledger.propose(flaw.apply((Command) arguments[0]))
                                    : method.invoke(ledger, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    }));
        }

        Multiset<String> run() {
            start(() -> {
                new Operator(world, cluster, truth).raiseFormat().join();
                var _ = send(Operation.CREATE_NAMESPACE, "", (ObjectNode)
                        Json.parse("{\"namespace\": [\"" + World.NAMESPACE + "\"]}"));
                for (String name : List.of("a", "b")) {
                    while (!truth.now().tables().containsKey(name)) {
                        var _ = send(
                                Operation.CREATE_TABLE,
                                "",
                                Commits.create(name, Map.of(Managed.PROPERTY, "true", Grace.PROPERTY, "0")));
                    }
                }
            });
            assertThat(scheduler.runUntil(() -> writing == 0, Duration.ofMinutes(2)))
                    .isTrue();
            world.weather.setFaulty(true);
            for (int round = 0; round < ROUNDS; round++) {
                // Once the other table has taken one of its files, the first table's directory is shared for good.
                String name = round > ROUNDS * 3 / 4 && scheduler.chance(0.2) ? "b" : "a";
                if (writing < WRITERS) {
                    start(() -> write(truth.now().tables().get(name)));
                }
                disturb();
                scheduler.runUntil(() -> false, scheduler.delay(25));
            }
            scheduler.runUntil(() -> false, Duration.ofMinutes(2));
            return world.coverage;
        }

        private void disturb() {
            if (scheduler.chance(0.5)) {
                cluster.atAnyCatalog(
                        node -> node.sweep(scheduler.chance(0.8) ? Chore.COLLECTION : Chore.GARBAGE, _ -> true));
            }
            if (scheduler.chance(0.02)) {
                cluster.strike();
            }
            if (scheduler.chance(0.03)) {
                scheduler.skip(Duration.ofMinutes(scheduler.pick(List.of(6, 12, 35, 50, 26 * 60))));
                world.log.tick();
            }
        }

        private void write(Version table) {
            if (table.metadata().snapshots().size() > 1 && scheduler.chance(0.6)) {
                ObjectNode empty = Commits.commitTo(table);
                table.metadata().refs().keySet().forEach(ref -> Commits.setRef(empty, ref, null));
                Commits.expire(
                        empty,
                        table.metadata().snapshots().stream()
                                .map(Snapshot::snapshotId)
                                .collect(Collectors.toSet()));
                world.coverage.add("emptied: "
                        + send(Operation.COMMIT_TABLE, table.name(), empty).status());
                return;
            }
            boolean isNew = files.isEmpty() || scheduler.chance(0.25);
            if (isNew) {
                files.add(world.contents.write(truth.now().tables().get("a"), List.of(world.contents.newRow())));
            }
            DataFile file = isNew
                    ? files.getLast()
                    : scheduler.pick(files.subList(Math.max(0, files.size() - 4), files.size()));
            if (!world.lake.exists(file.location())) {
                world.lake.undelete(file.location());
            }
            Reply reply = send(
                    Operation.APPEND, table.name(), Commits.append(table, world.planner.appendShared("main", file), 0));
            String text = new String(reply.body(), UTF_8);
            world.coverage.add((isNew ? "new file: " : "old file: ")
                    + (text.contains("is deleting at")
                            ? "being deleted"
                            : text.contains("may still reach storage") ? "barred" : reply.status()));
        }

        private void beforeDelete(String location) {
            if (scheduler.chance(0.02)) {
                doomed.add(location);
                world.outside.schedule(scheduler.delay(1000), () -> {
                    doomed.remove(location);
                    world.coverage.add("deleted late");
                    world.lake.lose(location);
                    requireAllFiles();
                });
                throw new UncheckedIOException(new IOException("A proxy holds the request"));
            }
            world.coverage.add("deleted");
            world.lake.lose(location);
            requireAllFiles();
        }

        private void requireAllFiles() {
            for (Version table : truth.now().tables().values()) {
                for (Snapshot snapshot : table.metadata().snapshots()) {
                    for (String file : world.lake.reachedBy(table, snapshot)) {
                        Promise.NO_MISSING_FILE.check(
                                world.lake.exists(file) && !doomed.contains(file),
                                "%s loses %s in seed %s",
                                table.name(),
                                file,
                                seed);
                    }
                }
            }
        }

        private Reply send(Operation operation, String name, ObjectNode body) {
            UUID key = Keys.mint(scheduler.millis(), scheduler.random);
            // From a client that deletes nothing. Another's expiry would keep its files out before they met any lock.
            Request request = new Request(
                    operation,
                    Namespace.of(World.NAMESPACE),
                    name,
                    Map.of(),
                    body.toString().getBytes(UTF_8),
                    new Caller("", "writer", key.toString(), key, null));
            return cluster.send(request, _ -> {}).join();
        }

        private void start(Runnable work) {
            writing++;
            world.outside.execute(() -> {
                work.run();
                writing--;
            });
        }
    }
}
