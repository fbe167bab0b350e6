package io.waybill.ledger;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the warehouse's files for the newest backup, which holds none of them. A hold is a row with the time from which
 * what became unused is kept, and the time until which.
 */
public final class BackupHolds {
    /** So that one nightly backup can fail. */
    private static final Duration LONGEST = Duration.ofHours(49);
    /** In which the next backup can be copied off its node. */
    private static final Duration AFTER_THE_NEXT = Duration.ofHours(1);

    private BackupHolds() {}

    public record Hold(long fromMillis, long untilMillis) {
        Edit put() {
            return new Edit.Put(key(), new Packer().number(untilMillis).pack());
        }

        byte[] key() {
            return prefix().fixed(fromMillis).pack();
        }
    }

    /**
     * Saves a backup under a hold, and then lets earlier holds lapse.
     *
     * @throws UnavailableException before it saves, if the log or the warehouse does not take the hold
     */
    public static void around(Ledger ledger, Runnable save) {
        boolean current = ledger.sync().handle((_, failure) -> failure == null).join();
        long from = ledger.now();
        long until = from + ledger.possibleLagMillis() + LONGEST.toMillis();
        if (!current || !record(ledger, List.of(new Hold(from, until).put()))) {
            throw new UnavailableException("Cannot hold deletions back for the backup");
        }
        ledger.noteHolds(List.of(new Hold(from, until)));
        save.run();
        long now = ledger.now();
        long soon = now + ledger.possibleLagMillis() + AFTER_THE_NEXT.toMillis();
        List<Edit> earlier = all(ledger.rows()).stream()
                .filter(hold -> hold.fromMillis < from)
                .map(hold -> hold.untilMillis < now
                        ? new Edit.Delete(hold.key())
                        : new Hold(hold.fromMillis, Math.min(hold.untilMillis, soon)).put())
                .toList();
        var _ = record(ledger, earlier); // If it fails they only last longer.
    }

    /** A hold for a backup that was saved without one, no earlier than a time. */
    public static Command since(long fromMillis, long nowMillis) {
        return new Command(null, List.of(), List.of(new Hold(fromMillis, nowMillis + LONGEST.toMillis()).put()));
    }

    /** Adds holds without shortening any that begins at the same time. */
    public static List<Edit> adding(List<Hold> more, Rows rows) {
        Map<Long, Long> ends = new TreeMap<>();
        more.forEach(hold -> ends.merge(hold.fromMillis, hold.untilMillis, Math::max));
        all(rows).forEach(own -> ends.computeIfPresent(own.fromMillis, (_, end) -> Math.max(end, own.untilMillis)));
        return ends.entrySet().stream()
                .map(end -> new Hold(end.getKey(), end.getValue()).put())
                .toList();
    }

    /**
     * The time before which a file must have become unused, if it is to be deleted now. It heeds {@link Standstills} too,
     * and keeps the files of every time to which the archive can be restored.
     */
    public static long horizon(Ledger ledger) {
        long now = ledger.now();
        return all(ledger.rows()).stream()
                .filter(hold -> hold.untilMillis >= now)
                .mapToLong(Hold::fromMillis)
                .reduce(now - ledger.restorableMillis() - Standstills.millisWithinAnyWait(ledger), Math::min);
    }

    /** When the newest hold began, or 0. */
    public static long newestMillis(Rows rows) {
        return all(rows).stream().mapToLong(Hold::fromMillis).max().orElse(0);
    }

    /** That every hold covers what became unused at a time. */
    public static Condition noneBeginsAfter(long millis) {
        return new Condition.Empty(prefix().fixed(millis + 1).pack(), prefix().packEnd());
    }

    private static boolean record(Ledger ledger, List<Edit> edits) {
        return ledger.propose(new Command(null, List.of(), edits))
                .handle((_, failure) -> failure == null)
                .join();
    }

    public static List<Hold> all(Rows rows) {
        List<Hold> holds = new ArrayList<>();
        rows.scan(
                prefix().pack(),
                prefix().packEnd(),
                (key, row) -> holds.add(new Hold(ByteBuffer.wrap(key).getLong(1), new Unpacker(row).number())));
        return holds;
    }

    private static Packer prefix() {
        return KeyTag.BACKUP_HOLD.key();
    }
}
