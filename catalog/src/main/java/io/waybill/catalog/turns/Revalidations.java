package io.waybill.catalog.turns;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.waybill.catalog.names.Names;
import io.waybill.ledger.Ledger;
import io.waybill.tables.state.Head;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Overlay;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Foretells how much longer a lost commit's next attempt will take than its last. Iceberg's Java library validates each
 * attempt afresh, and may read the manifest list of every snapshot since its start, one after another. A request does
 * not say whether it does, so one that may is taken to, until a retry comes too soon for that.
 *
 * <p>{@link Turns} calls it on requests' threads. A wrong forecast costs a retry or a turn, and never a wrong answer.
 * See journal/turns-beside-appends.md.
 */
final class Revalidations {
    /** Iceberg asks for a list's length, and then for its bytes. */
    private static final int REQUESTS_PER_SNAPSHOT = 2;

    /** A first attempt writes manifests that its retries keep, so it may take this much longer than they do. */
    private static final Duration FIRST_ATTEMPTS_EXTRA = Duration.ofMillis(400);

    /** One retry past more than this shows whether its writer reads, so one that does not is taken for long only once. */
    private static final Duration LONGEST_SHORT_READING = Duration.ofMillis(600);

    private static final int MAX_ATTEMPTS_KEPT = 50_000;

    private final Ledger ledger;
    private final Supplier<Duration> typicalRead;
    private final Cache<Key, LostAttempt> lastAttempts =
            CacheBuilder.newBuilder().maximumSize(MAX_ATTEMPTS_KEPT).build();

    private record Key(long tableId, long snapshotId) {}

    /** @param reading the time for the snapshots that the last attempt did not see */
    record Forecast(TurnKind kind, Duration reading) {
        static final Forecast NONE = new Forecast(TurnKind.PLAIN, Duration.ZERO);
    }

    /** @param ownWork the least that a retry should take if it reads nothing more */
    private record FirstAttempt(long parentSerial, Duration ownWork) {}

    /** @param retryNanos when its client's first load since was answered, before which no retry can have begun */
    private record LostAttempt(
            FirstAttempt first,
            long parentSerial,
            boolean readsEachSnapshot,
            long lostNanos,
            @Nullable Long retryNanos) {
        LostAttempt afterLoad(long nowNanos) {
            return new LostAttempt(
                    first, parentSerial, readsEachSnapshot, lostNanos, requireNonNullElse(retryNanos, nowNanos));
        }
    }

    Revalidations(Ledger ledger, Supplier<Duration> typicalRead) {
        this.ledger = ledger;
        this.typicalRead = typicalRead;
    }

    void lost(TableIdentifier table, Pace.Arrival commit, long nowNanos) {
        Writer writer = commit.writer();
        Key key = keyOf(table, writer);
        Long parentId = writer.validatedTo();
        Lineage.Landed parent = key == null || parentId == null
                ? null
                : new Lineage(key.tableId, new Overlay(ledger.rows(), List.of())).landed(parentId);
        if (key == null || parent == null) {
            return;
        }
        LostAttempt last = lastAttempts.getIfPresent(key);
        Duration took = commit.sinceLoad();
        FirstAttempt first = last != null
                ? last.first
                : new FirstAttempt(parent.serial(), Comparators.max(Duration.ZERO, took.minus(FIRST_ATTEMPTS_EXTRA)));
        // The margin is for a writer whose storage is a little quicker than this node's.
        Duration leastReading =
                timeToRead(parent.serial() - first.parentSerial).multipliedBy(2).dividedBy(3);
        boolean reads = took.compareTo(first.ownWork.plus(leastReading)) >= 0;
        lastAttempts.put(key, new LostAttempt(first, parent.serial(), reads, nowNanos, null));
    }

    /** A load is being answered to the client whose commit lost. */
    void loaded(TableIdentifier table, Writer loser, long nowNanos) {
        Key key = keyOf(table, loser);
        if (key != null) {
            lastAttempts.asMap().computeIfPresent(key, (_, lost) -> lost.afterLoad(nowNanos));
        }
    }

    /** When this attempt began, if it is a retry. Its client's last load may be another thread's, and so much later. */
    Optional<Long> startOf(TableIdentifier table, Writer writer) {
        return Optional.ofNullable(keyOf(table, writer))
                .map(lastAttempts::getIfPresent)
                .map(lost -> requireNonNullElse(lost.retryNanos, lost.lostNanos));
    }

    /** For a retry that began now. */
    Forecast forecast(TableIdentifier table, Writer loser) {
        Key key = keyOf(table, loser);
        LostAttempt last = key == null ? null : lastAttempts.getIfPresent(key);
        if (key == null || last == null || !last.readsEachSnapshot) {
            return Forecast.NONE;
        }
        long newest = requireNonNullElse(Head.read(ledger.rows(), key.tableId), Head.NONE)
                .snapshotsAdded();
        boolean isLong = timeToRead(newest - last.first.parentSerial).compareTo(LONGEST_SHORT_READING) > 0;
        return new Forecast(
                isLong ? TurnKind.LONG_VALIDATION : TurnKind.SHORT_VALIDATION, timeToRead(newest - last.parentSerial));
    }

    private Duration timeToRead(long snapshots) {
        return typicalRead.get().multipliedBy(REQUESTS_PER_SNAPSHOT * Math.max(0, snapshots));
    }

    private @Nullable Key keyOf(TableIdentifier table, Writer writer) {
        Long snapshotId = writer.snapshotId();
        if (snapshotId == null || writer.validatedTo() == null) {
            return null;
        }
        Long tableId = Names.tableId(ledger.rows().get(Names.key(table)));
        return tableId == null ? null : new Key(tableId, snapshotId);
    }
}
