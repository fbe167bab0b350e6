package io.waybill.catalog.turns;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.waybill.catalog.Platform;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Which clients have lost races on which tables, and how many turns each is owed for that. {@link Turns} adds one for
 * each lost commit, and a load redeems one. A claim lapses after 30 seconds, and a client that has lost in four of its
 * own turns is owed no more until then.
 */
final class Claims {
    private static final Duration LIFETIME = Duration.ofSeconds(30);
    private static final int MAX_OVERRUNS = 4;
    private static final int MAX_OWED = 64;
    private static final int MAX_CLAIMS = 100_000;
    /** A transaction's claims share one list of its tables. */
    private static final int NAMES_PER_CLAIM = 100;

    private final Platform platform;
    private final Cache<Claimant, Claim> claims = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CLAIMS)
            .weigher((Claimant _, Claim claim) -> 1 + claim.tables.size() / NAMES_PER_CLAIM)
            .build();

    private record Claimant(TableIdentifier table, String client) {}

    /**
     * @param since when the client began to wait for a commit to land
     * @param owed how many of its next loads take a turn
     * @param justLanded its next load is only Iceberg's look at what it has committed
     * @param deadline of a load whose sender hung up, which its resend keeps
     */
    record Claim(
            List<TableIdentifier> tables,
            Writer loser,
            long since,
            Pace pace,
            int owed,
            boolean justLanded,
            @Nullable Long deadline) {
        private Claim with(Pace newPace, int nowOwed) {
            return new Claim(tables, loser, since, newPace, nowOwed, false, null);
        }
    }

    Claims(Platform platform) {
        this.platform = platform;
    }

    @Nullable
    Claim of(TableIdentifier table, String client) {
        Claim claim = claims.getIfPresent(new Claimant(table, client));
        return claim == null || platform.nanoTime() - claim.since > LIFETIME.toNanos() ? null : claim;
    }

    /** Returns whether this load is one that takes a turn. */
    synchronized boolean redeem(TableIdentifier table, String client) {
        Claim claim = of(table, client);
        boolean takes = claim != null && claim.owed > 0 && !claim.justLanded;
        // A transaction loads its tables one by one, so a later load is no sign that it has begun again.
        update(
                table,
                client,
                it -> it.with(it.tables.size() > 1 ? it.pace : it.pace.afterLoad(), it.owed - (takes ? 1 : 0)));
        return takes;
    }

    /** The load that redeemed a turn has left without it. */
    synchronized void refund(TableIdentifier table, String client, long deadline) {
        update(
                table,
                client,
                it -> new Claim(it.tables, it.loser, it.since, it.pace, it.owed + 1, it.justLanded, deadline));
    }

    synchronized void granted(TableIdentifier table, String client, Duration length) {
        update(table, client, it -> it.with(it.pace.afterGrant(it.loser, platform.nanoTime(), length), it.owed));
    }

    synchronized void lost(TableIdentifier table, Writer writer, List<TableIdentifier> tables) {
        Claim before = requireNonNullElse(
                of(table, writer.client()),
                new Claim(tables, writer, platform.nanoTime(), Pace.UNKNOWN, 0, false, null));
        Pace pace = before.pace.afterLoss(writer, platform.nanoTime());
        int owed = pace.overruns() < MAX_OVERRUNS ? Math.min(before.owed + 1, MAX_OWED) : 0;
        claims.put(
                new Claimant(table, writer.client()), new Claim(tables, writer, before.since, pace, owed, false, null));
    }

    synchronized void finished(TableIdentifier table, Writer writer) {
        Claim claim = of(table, writer.client());
        if (claim != null && claim.loser.covers(writer)) {
            update(
                    table,
                    writer.client(),
                    it -> it.owed == 0
                            ? null
                            : new Claim(it.tables, it.loser, platform.nanoTime(), Pace.UNKNOWN, it.owed, true, null));
        }
    }

    private void update(TableIdentifier table, String client, Function<Claim, @Nullable Claim> change) {
        claims.asMap().computeIfPresent(new Claimant(table, client), (_, claim) -> change.apply(claim));
    }
}
