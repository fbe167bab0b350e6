package io.waybill.server.scheduler;

import static io.waybill.catalog.Operation.COMMIT_TABLE;
import static io.waybill.catalog.Operation.LOAD_TABLE;
import static io.waybill.server.scheduler.Time.MICRO;
import static io.waybill.server.scheduler.Time.MILLI;
import static io.waybill.server.scheduler.Time.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.waybill.catalog.Operation;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.tables.memory.Content;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Three {@link Scheduler}s, each in front of one core, in simulated time on the test's thread. Requests wait for each other as on
 * real nodes: they are forwarded to their table's owner and relayed to its borrower, and wait for turns and for storage.
 */
final class ModelCluster extends Clock {
    private static final long WORK = 300 * MICRO;
    private static final long HOP = MILLI;
    private static final long TURN = 2 * SECOND;

    final List<Node> nodes = List.of(new Node(), new Node(), new Node());
    private final Map<String, Table> tables = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long keys;

    final class Table {
        final String name;
        final Node owner;

        @Nullable
        Node borrower;

        long storageNanos = 25 * MILLI;
        int replyBytes = 100;
        int lapsedTurns;

        private final Set<String> owed = new HashSet<>();
        private final Queue<Runnable> waitingLoads = new ArrayDeque<>();
        private final List<Runnable> heldCommits = new ArrayList<>();
        private @Nullable String holder;
        private int turns;
        private int version;

        Table(String name, Node owner) {
            this.name = name;
            this.owner = owner;
            tables.put(name, this);
        }

        private void load(String client, Backend.Means means, Consumer<Reply> answer) {
            if (!owed.remove(client)) {
                answer.accept(reply(200));
                return;
            }
            means.waits(true);
            waitingLoads.add(() -> {
                means.waits(false);
                holder = client;
                int turn = turns;
                at(now + TURN, () -> {
                    if (turn == turns) {
                        lapsedTurns++;
                        endTurn();
                    }
                });
                answer.accept(reply(200));
            });
            startTurn();
        }

        /** @param base null if it is rebased */
        private void commit(String client, @Nullable Integer base, Backend.Means means, Consumer<Reply> answer) {
            Runnable decide = () -> {
                boolean loses = base != null && base != version;
                if (loses) {
                    owed.add(client);
                } else {
                    version++;
                }
                Reply reply = reply(loses ? 409 : 200);
                at(now + storageNanos, () -> answer.accept(reply));
            };
            if (holder == null || (base != null && base != version)) {
                decide.run();
            } else if (holder.equals(client)) {
                decide.run();
                endTurn();
            } else {
                means.waits(true);
                heldCommits.add(() -> {
                    means.waits(false);
                    decide.run();
                });
            }
        }

        private void endTurn() {
            turns++;
            holder = null;
            List<Runnable> held = List.copyOf(heldCommits);
            heldCommits.clear();
            held.forEach(Runnable::run);
            startTurn();
        }

        private void startTurn() {
            if (holder == null && !waitingLoads.isEmpty()) {
                waitingLoads.remove().run();
            }
        }

        private Reply reply(int status) {
            Content content = Content.of(List.of(new byte[status == 200 ? replyBytes : 0]));
            return new Reply(status, Map.of("Version", Integer.toString(version)), content, false);
        }
    }

    /** A stock client, which commits to one table again and again through one node. */
    final class Writer {
        String principal = "";
        /** From its load to its commit, or 0 if its commits are rebased and need no load. */
        long needNanos;

        long pauseNanos = SECOND;

        int landed;
        int refusals;
        int mostAttempts;
        long slowestNanos;

        private final String client = "client" + ++keys;
        private final Table table;
        private final Node entry;

        Writer(Table table, Node entry) {
            this.table = table;
            this.entry = entry;
            at(now + random.nextLong(SECOND), () -> attempt(1, now));
        }

        private void attempt(int number, long began) {
            mostAttempts = Math.max(mostAttempts, number);
            Consumer<Reply> hear = reply -> {
                if (reply.status() == 409) {
                    attempt(number + 1, began);
                    return;
                }
                landed++;
                slowestNanos = Math.max(slowestNanos, now - began);
                at(now + pauseNanos / 2 + random.nextLong(pauseNanos), () -> attempt(1, now));
            };
            if (needNanos == 0) {
                send(COMMIT_TABLE, "", hear);
                return;
            }
            // Iceberg's library refreshes a table that it has just loaded.
            send(
                    LOAD_TABLE,
                    "",
                    _ -> send(LOAD_TABLE, "", loaded -> {
                        String base = loaded.headers().getOrDefault("Version", "");
                        at(now + needNanos, () -> send(COMMIT_TABLE, base, hear));
                    }));
        }

        private void send(Operation operation, String body, Consumer<Reply> hear) {
            Request request = Owner.request(principal, client, operation, table.name, "key" + ++keys, body);
            var _ = entry.route(request, table.owner).thenAccept(reply -> {
                if (reply.status() >= 429) {
                    refusals++;
                    at(now + SECOND, () -> send(operation, body, hear));
                } else {
                    at(now + HOP, () -> hear.accept(reply));
                }
            });
        }
    }

    final class Node implements Machine, Backend {
        private final Scheduler scheduler = new Scheduler(this, this, 4096);
        private final Executor nextRound = task -> at(now, task);
        private long coreFreeAt;
        private int runnable;

        private CompletableFuture<Reply> route(Request request, Node to) {
            return equals(to)
                    ? scheduler.serve(request)
                    : scheduler.forward(request, "n" + nodes.indexOf(to), to::receive);
        }

        private CompletableFuture<Reply> receive(Request request) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            at(now + HOP, () -> {
                var _ = scheduler.serve(request).thenAccept(reply::complete);
            });
            return reply;
        }

        @Override
        public Work workOf(Request request) {
            return means -> {
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                means.execute(() -> serve(request, means, answer -> start(() -> reply.complete(answer))));
                return reply;
            };
        }

        private void serve(Request request, Means means, Consumer<Reply> answer) {
            Table table = tables.get(request.name());
            String client = request.caller().client();
            if (table.borrower != null && !request.relayed()) {
                means.waits(true);
                var _ = route(request.relay(), table.borrower).thenAccept(reply -> {
                    means.waits(false);
                    answer.accept(reply);
                });
            } else if (request.operation() == LOAD_TABLE) {
                table.load(client, means, answer);
            } else {
                String body = new String(request.body(), UTF_8);
                Integer base = body.isEmpty() ? null : Integer.valueOf(body);
                at(now + table.storageNanos, () -> table.commit(client, base, means, answer));
            }
        }

        @Override
        public boolean isReplay(Request request) {
            return false;
        }

        @Override
        public boolean mayBeAwaited(Request request) {
            return request.caller().client().equals(tables.get(request.name()).holder);
        }

        @Override
        public boolean isStorageBehind(Request request) {
            return false;
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public int cores() {
            return 1;
        }

        @Override
        public long runnable() {
            return runnable;
        }

        @Override
        public void start(Runnable task) {
            runnable++;
            coreFreeAt = Math.max(coreFreeAt, now) + WORK;
            at(coreFreeAt, () -> {
                runnable--;
                task.run();
            });
        }

        @Override
        public long giveWay(long nanos) {
            return now + nanos;
        }

        @Override
        public void soon(Runnable task) {
            ModelCluster.this.soon(task);
        }

        @Override
        public Executor loop() {
            return nextRound;
        }
    }

    @Override
    List<Scheduler> schedulers() {
        return nodes.stream().map(node -> node.scheduler).toList();
    }
}
