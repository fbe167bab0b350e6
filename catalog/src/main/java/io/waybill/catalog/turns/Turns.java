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
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * A writer that lost gets its tables for a bounded time from its next load. A multi-table commit takes its tables'
 * turns too, at their owners and in a fixed order, which keeps those owners' own commits out of its way.
 */
public final class Turns {
    private static final Duration SHORTEST = Duration.ofMillis(150);
    private static final Duration LONGEST_FIRST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofSeconds(5);
    private static final int MAX_TURNS_FOR_A_COMMIT = 4;
    private static final Duration CLAIM_LIFETIME = Duration.ofSeconds(30);
    private static final int MAX_CLAIMS = 100_000;

    private static final Duration TRANSACTION = Duration.ofMillis(600);

    /** A transaction holds other tables while it waits, so it goes ahead of writers that have not waited this long. */
    private static final Duration TRANSACTION_HEAD_START = Duration.ofSeconds(5);

    private final Ledger ledger;
    private final Platform platform;
    private final Function<Request, Reply> toOwner;
    private final Lines lines;
    private final Cache<Claimant, Claim> claims = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CLAIMS)
            .weigher((Claimant _, Claim claim) -> claim.tables.size())
            .build();

    private record Claimant(TableIdentifier table, String client) {}

    /**
     * @param since when the writer first lost
     * @param turnsUsed how many turns it has had since
     * @param owed whether its next load takes one
     */
    private record Claim(List<TableIdentifier> tables, long since, int turnsUsed, boolean owed) {}

    private enum Message {
        TAKE_FOR_LOAD,
        TAKE_FOR_COMMIT,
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

    /**
     * Waits until a commit to these tables would spoil nobody's turn.
     *
     * @param doomed it is going to be refused, which spoils nothing
     */
    public Pass pass(List<TableIdentifier> tables, String client, boolean doomed) {
        if (tables.size() > 1) {
            if (!doomed) {
                takeAll(tables, client, Message.TAKE_FOR_COMMIT, TRANSACTION);
            }
            return new Pass(lost -> new Parallel(platform)
                    .forEach(
                            tables,
                            table -> send(
                                    table, client, lost ? Message.END_AND_BOOK : Message.END, Duration.ZERO, tables)));
        }
        TableIdentifier table = tables.getFirst();
        if (!doomed) {
            lines.enter(table, client).join();
        }
        return new Pass(lost -> {
            // After a loss the turn stays: the loser may have been another of the holder's commits.
            if (lost) {
                book(table, client, tables);
            } else {
                end(table, client);
            }
            if (!doomed) {
                lines.leave(table);
            }
        });
    }

    /** Holds one load for each lost commit until its sender's turn. All other loads pass at once. */
    public void beforeLoad(TableIdentifier table, String client) {
        Claim claim = claimOf(table, client);
        if (claim != null && claim.owed && claim.tables.size() == 1) {
            redeem(table, client, lengthFor(claim));
        } else if (claim != null && claim.owed) {
            takeAll(claim.tables, client, Message.TAKE_FOR_LOAD, lengthFor(claim));
        }
    }

    /** Serves another node's {@link Operation#TURN}. */
    public Reply handle(Request request) {
        Unpacker in = new Unpacker(request.body());
        Message message = Message.values()[in.tag()];
        Duration length = Comparators.min(Duration.ofMillis(in.number()), LONGEST);
        TableIdentifier table = request.table();
        String client = request.caller().client();
        switch (message) {
            case TAKE_FOR_LOAD -> redeem(table, client, length);
            case TAKE_FOR_COMMIT -> {
                long since = platform.nanoTime() - TRANSACTION_HEAD_START.toNanos();
                lines.take(table, new Lines.Wish(client, length, since, true)).join();
            }
            case END ->
                platform.execute(() -> {
                    // The commits that are waiting should build on what the transaction did.
                    ledger.sync().exceptionally(_ -> null).join();
                    end(table, client);
                });
            case END_AND_BOOK -> {
                lines.end(table, client);
                book(table, client, in.untilEnd(Names::read));
            }
        }
        return Reply.noContent();
    }

    private void takeAll(List<TableIdentifier> tables, String client, Message message, Duration length) {
        Duration total = length.plusMillis(10L * tables.size());
        tables.stream()
                .sorted(Comparator.comparing(Names::key, Arrays::compareUnsigned))
                .forEach(table -> send(table, client, message, total, List.of()));
        Parallel.await(ledger.sync());
    }

    /** A writer that is not reached in time keeps its place for its next loss. */
    private void redeem(TableIdentifier table, String client, Duration length) {
        Claimant claimant = new Claimant(table, client);
        Claim claim = claimOf(table, client);
        if (claim == null || !claim.owed) {
            return;
        }
        Claim waiting = new Claim(claim.tables, claim.since, claim.turnsUsed, false);
        if (claims.asMap().replace(claimant, claim, waiting)
                && lines.take(table, new Lines.Wish(client, length, claim.since, false))
                        .join()) {
            claims.put(claimant, new Claim(claim.tables, claim.since, claim.turnsUsed + 1, false));
        }
    }

    private void end(TableIdentifier table, String client) {
        claims.invalidate(new Claimant(table, client));
        lines.end(table, client);
    }

    private void book(TableIdentifier table, String client, List<TableIdentifier> tables) {
        Claim before = claimOf(table, client);
        claims.put(
                new Claimant(table, client),
                before == null
                        ? new Claim(tables, platform.nanoTime(), 0, true)
                        : new Claim(tables, before.since, before.turnsUsed, before.turnsUsed < MAX_TURNS_FOR_A_COMMIT));
    }

    private @Nullable Claim claimOf(TableIdentifier table, String client) {
        Claim claim = claims.getIfPresent(new Claimant(table, client));
        return claim == null || platform.nanoTime() - claim.since > CLAIM_LIFETIME.toNanos() ? null : claim;
    }

    /** A writer that never comes back stalls the table for its whole turn, so turns start short and grow for a slow writer. */
    private Duration lengthFor(Claim claim) {
        Duration first = Comparators.min(Comparators.max(lines.typicalTurn().multipliedBy(3), SHORTEST), LONGEST_FIRST);
        return Comparators.min(first.multipliedBy(1L << (2 * claim.turnsUsed)), LONGEST);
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
