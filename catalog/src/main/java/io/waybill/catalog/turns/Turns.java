package io.waybill.catalog.turns;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.waybill.catalog.Caller;
import io.waybill.catalog.Operation;
import io.waybill.catalog.Platform;
import io.waybill.catalog.Reply;
import io.waybill.catalog.Request;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Parallel;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * A writer that lost gets its tables for a bounded time from its next load. A multi-table commit takes its tables'
 * turns too, at their owners and in a fixed order, which keeps those owners' own commits out of its way.
 */
public final class Turns {
    private static final Duration SHORTEST = Duration.ofMillis(100);
    private static final Duration LONGEST_FIRST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofSeconds(5);
    private static final Duration TRANSACTION = Duration.ofMillis(750);
    private static final Duration MAX_WAIT = Duration.ofSeconds(20);
    private static final Duration CLAIM_LIFETIME = Duration.ofSeconds(30);
    private static final int MAX_CLAIMS = 100_000;

    private final Ledger ledger;
    private final Platform platform;
    private final Function<Request, Reply> toOwner;
    private final Lines lines;
    private final Cache<Claimant, Claim> claims = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CLAIMS)
            .weigher((Claimant _, Claim claim) -> claim.tables.size())
            .build();

    private record Claimant(TableIdentifier table, String client) {}

    /** @param turnsUsed how many turns the writer has already had for this commit */
    private record Claim(List<TableIdentifier> tables, long bookedNanos, int turnsUsed, boolean taken) {}

    private enum Message {
        TAKE,
        END,
        END_AND_BOOK
    }

    /** A commit's leave to go ahead. Closing it ends the commit's turns. */
    public static final class Pass implements AutoCloseable {
        private final Consumer<Boolean> onClose;
        private boolean lost;

        private Pass(Consumer<Boolean> onClose) {
            this.onClose = onClose;
        }

        /** The commit lost a race, so its writer is owed a turn. */
        public void lost() {
            lost = true;
        }

        @Override
        public void close() {
            onClose.accept(lost);
        }
    }

    public Turns(Ledger ledger, Platform platform, Function<Request, Reply> toOwner) {
        this.ledger = ledger;
        this.platform = platform;
        this.toOwner = toOwner;
        this.lines = new Lines(platform);
    }

    /** Waits until a commit to these tables would spoil nobody's turn. */
    public Pass pass(List<TableIdentifier> tables, String client) {
        if (tables.size() > 1) {
            takeAll(tables, client, TRANSACTION);
            return new Pass(lost -> {
                Parallel parallel = new Parallel(platform);
                parallel.forEach(
                        tables,
                        table -> send(table, client, lost ? Message.END_AND_BOOK : Message.END, Duration.ZERO, tables));
            });
        }
        TableIdentifier table = tables.getFirst();
        lines.enter(table, client).join();
        return new Pass(lost -> {
            // After a loss the turn stays: the loser may have been another of the holder's commits.
            if (lost) {
                book(table, client, tables);
            } else {
                end(table, client);
            }
            lines.leave(table);
        });
    }

    /** Holds a load until its sender's turn, if it is owed one. Everyone else passes at once. */
    public void beforeLoad(TableIdentifier table, String client) {
        Claim claim = claimOf(table, client);
        if (claim == null) {
            return;
        }
        if (claim.taken) {
            // A load that timed out and was sent again keeps its place.
            await(lines.placeOf(table, client));
        } else if (claim.tables.size() == 1) {
            take(table, client, lengthFor(claim));
        } else {
            takeAll(claim.tables, client, lengthFor(claim));
        }
    }

    /** Serves another node's {@link Operation#TURN}. */
    public Reply handle(Request request) {
        Unpacker in = new Unpacker(request.body());
        Message message = Message.values()[in.tag()];
        Duration length = Comparators.min(Duration.ofMillis(in.number()), LONGEST);
        String client = request.caller().client();
        switch (message) {
            case TAKE -> take(request.table(), client, length);
            case END ->
                platform.execute(() -> {
                    // The commits that are waiting should build on what the transaction did.
                    ledger.sync().exceptionally(_ -> null).join();
                    end(request.table(), client);
                });
            case END_AND_BOOK -> {
                lines.end(request.table(), client);
                book(request.table(), client, in.untilEnd(Names::read));
            }
        }
        return Reply.noContent();
    }

    private void takeAll(List<TableIdentifier> tables, String client, Duration length) {
        Duration total = length.plusMillis(10L * tables.size());
        tables.stream()
                .sorted(Comparator.comparing(Names::key, Arrays::compareUnsigned))
                .forEach(table -> send(table, client, Message.TAKE, total, List.of()));
        Parallel.await(ledger.sync());
    }

    private void take(TableIdentifier table, String client, Duration length) {
        claims.asMap()
                .computeIfPresent(
                        new Claimant(table, client),
                        (_, claim) -> claim.taken
                                ? claim
                                : new Claim(claim.tables, claim.bookedNanos, claim.turnsUsed + 1, true));
        await(lines.take(table, client, length));
    }

    private void end(TableIdentifier table, String client) {
        claims.invalidate(new Claimant(table, client));
        lines.end(table, client);
    }

    private void book(TableIdentifier table, String client, List<TableIdentifier> tables) {
        Claim before = claimOf(table, client);
        claims.put(
                new Claimant(table, client),
                new Claim(tables, platform.nanoTime(), before == null ? 0 : before.turnsUsed, false));
    }

    private @Nullable Claim claimOf(TableIdentifier table, String client) {
        Claim claim = claims.getIfPresent(new Claimant(table, client));
        return claim == null || platform.nanoTime() - claim.bookedNanos > CLAIM_LIFETIME.toNanos() ? null : claim;
    }

    /** A writer that never comes back stalls the table for its whole turn, so turns start short and grow for a slow writer. */
    private Duration lengthFor(Claim claim) {
        Duration first = Comparators.min(Comparators.max(lines.typicalTurn().multipliedBy(3), SHORTEST), LONGEST_FIRST);
        return Comparators.min(first.multipliedBy(1L << (2 * Math.min(claim.turnsUsed, 4))), LONGEST);
    }

    private void await(@Nullable CompletableFuture<Void> turn) {
        if (turn != null && !turn.isDone()) {
            CompletableFuture<Void> timeout = platform.after(MAX_WAIT);
            CompletableFuture.anyOf(turn, timeout).join();
            timeout.cancel(false);
        }
    }

    /** A message that is lost costs only time, so the reply is ignored. */
    private void send(
            TableIdentifier table, String client, Message message, Duration length, List<TableIdentifier> tables) {
        Packer body = new Packer().tag(message.ordinal()).number(length.toMillis());
        if (message == Message.END_AND_BOOK) {
            tables.forEach(name -> Names.write(name, body));
        }
        Caller caller = new Caller("", client, null, new UUID(0, 0), null);
        var _ = toOwner.apply(
                new Request(Operation.TURN, table.namespace(), table.name(), Map.of(), body.pack(), caller));
    }
}
