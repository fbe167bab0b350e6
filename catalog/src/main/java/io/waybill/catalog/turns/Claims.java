package io.waybill.catalog.turns;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.waybill.catalog.Platform;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/** Which clients have lost a race on which tables, and what turn each is owed for it. */
final class Claims {
    private static final Duration LIFETIME = Duration.ofSeconds(30);
    private static final int MAX_TURNS_FOR_A_COMMIT = 4;
    private static final int MAX_CLAIMS = 100_000;

    private final Platform platform;
    private final Cache<Claimant, Claim> claims = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CLAIMS)
            .weigher((Claimant _, Claim claim) -> claim.tables.size())
            .build();

    private record Claimant(TableIdentifier table, String client) {}

    /**
     * @param loser the client's commit that lost first, and {@code losses} how often it has
     * @param since when the client began to lose, and {@code turnsUsed} how many turns it has had since
     * @param owed whether its next load takes a turn
     */
    record Claim(List<TableIdentifier> tables, Writer loser, int losses, long since, int turnsUsed, boolean owed) {
        /** A commit that keeps losing may be losing to its own client, so its turn is for it alone. */
        Writer holder() {
            return losses > 1 ? loser : new Writer(loser.client(), null);
        }

        /** How many turns have been too short for it. */
        int misses() {
            return Math.min(Math.max(turnsUsed, losses - 1), MAX_TURNS_FOR_A_COMMIT);
        }

        private Claim with(long newSince, int newTurnsUsed, boolean newOwed) {
            return new Claim(tables, loser, losses, newSince, newTurnsUsed, newOwed);
        }
    }

    Claims(Platform platform) {
        this.platform = platform;
    }

    /** The claim that the client's next load would redeem. */
    @Nullable
    Claim owedTo(TableIdentifier table, String client) {
        Claim claim = current(table, client);
        return claim != null && claim.owed ? claim : null;
    }

    /** Returns the claim to exactly one of the client's loads. */
    synchronized @Nullable Claim redeem(TableIdentifier table, String client) {
        Claim claim = owedTo(table, client);
        if (claim != null) {
            put(table, claim.with(claim.since, claim.turnsUsed, false));
        }
        return claim;
    }

    synchronized void granted(TableIdentifier table, String client) {
        Claim claim = current(table, client);
        if (claim != null) {
            put(table, claim.with(claim.since, claim.turnsUsed + 1, claim.owed));
        }
    }

    synchronized void lost(TableIdentifier table, Writer writer, List<TableIdentifier> tables) {
        Claim before = current(table, writer.client());
        if (before == null) {
            put(table, new Claim(tables, writer, 1, platform.nanoTime(), 0, true));
            return;
        }
        boolean again = writer.equals(before.loser);
        boolean owed = before.turnsUsed < MAX_TURNS_FOR_A_COMMIT;
        if (again || before.owed) {
            put(
                    table,
                    new Claim(
                            tables,
                            before.loser,
                            before.losses + (again ? 1 : 0),
                            before.since,
                            before.turnsUsed,
                            owed));
        } else {
            put(table, new Claim(tables, writer, 1, before.since, before.turnsUsed, owed));
        }
    }

    void finished(TableIdentifier table, Writer writer) {
        if (current(table, writer.client()) == null) {
            return;
        }
        synchronized (this) {
            Claim claim = current(table, writer.client());
            if (claim == null || writer.snapshotId() == null || writer.equals(claim.loser)) {
                claims.invalidate(new Claimant(table, writer.client()));
            } else {
                // Either the loser under a new id, or another thread: remember the loser, but start the client afresh.
                put(table, claim.with(platform.nanoTime(), 0, claim.owed));
            }
        }
    }

    private @Nullable Claim current(TableIdentifier table, String client) {
        Claim claim = claims.getIfPresent(new Claimant(table, client));
        return claim == null || platform.nanoTime() - claim.since > LIFETIME.toNanos() ? null : claim;
    }

    private void put(TableIdentifier table, Claim claim) {
        claims.put(new Claimant(table, claim.loser.client()), claim);
    }
}
