package io.waybill.ledger;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The long stretches that the ledger's time has jumped over, whether the cluster was down, could commit nothing, or had
 * wrong clocks. The leader records each. A command that waited through one keeps its old date, though nobody saw it,
 * and none could be undone meanwhile. So they count towards no wait before a deletion.
 */
public final class Standstills {
    /** No wait before a deletion is longer. */
    private static final Duration LONGEST_WAIT = Ledger.KEY_LIFETIME.plusHours(1);

    /** Every wait before a deletion has more to spare. */
    private static final Duration HARMLESS = Duration.ofMinutes(5);

    private Standstills() {}

    private record Standstill(long fromMillis, long untilMillis) {}

    /** Whether a stretch needs a record. */
    public static boolean isLong(long fromMillis, long untilMillis) {
        return untilMillis - fromMillis > HARMLESS.toMillis();
    }

    /** Records or prolongs one that has lasted until now, and forgets those that no longer matter. */
    public static Command record(Rows rows, long fromMillis, long now) {
        long longAgo = fromMillis - LONGEST_WAIT.toMillis() - millisWithin(rows, LONGEST_WAIT, fromMillis);
        List<Edit> edits = new ArrayList<>();
        all(rows).stream()
                .filter(old -> old.untilMillis < longAgo)
                .forEach(old -> edits.add(new Edit.Delete(key(old.fromMillis))));
        edits.add(new Edit.Put(key(fromMillis), new Packer().number(now).pack()));
        return new Command(null, List.of(), edits);
    }

    /** By how much they prolong a wait that would end now without them. */
    public static long millisWithin(Ledger ledger, Duration wait) {
        return millisWithin(ledger.rows(), wait, ledger.now());
    }

    /** The same for a wait of unknown length. */
    static long millisWithinAnyWait(Ledger ledger) {
        return millisWithin(ledger, LONGEST_WAIT);
    }

    /** The same for a wait that would end at a given time. */
    public static long millisWithin(Rows rows, Duration wait, long now) {
        RangeSet<Long> stretches = TreeRangeSet.create(); // Those of different leaders may overlap.
        all(rows).forEach(one -> stretches.add(Range.closedOpen(one.fromMillis, one.untilMillis)));
        long lost = 0;
        for (Range<Long> one : stretches.asDescendingSetOfRanges()) {
            if (one.upperEndpoint() > now - wait.toMillis() - lost) {
                lost += one.upperEndpoint() - one.lowerEndpoint();
            }
        }
        return lost;
    }

    private static List<Standstill> all(Rows rows) {
        List<Standstill> all = new ArrayList<>();
        rows.scan(
                prefix().pack(),
                prefix().packEnd(),
                (key, row) -> all.add(new Standstill(ByteBuffer.wrap(key).getLong(1), new Unpacker(row).number())));
        return all;
    }

    private static byte[] key(long fromMillis) {
        return prefix().fixed(fromMillis).pack();
    }

    private static Packer prefix() {
        return KeyTag.STANDSTILL.key();
    }
}
