package io.waybill.harness.bench.check;

import io.waybill.harness.bench.check.TableCheck.Deed;
import io.waybill.harness.bench.log.Breach;
import io.waybill.harness.bench.log.Event.Result;
import io.waybill.harness.bench.workload.Arrival;
import io.waybill.harness.bench.workload.Operation;
import io.waybill.harness.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Finds, for each change that ended as invalid, the change that made it so. A catalog could else refuse at will. */
final class Refusals {
    /** Far more than clocks differ. */
    private static final long SKEW_MICROS = 1_000_000;
    /** A compaction is planned ahead of when it counts as started. */
    private static final long SLACK_MICROS = Arrival.COMPACTION_LEAD_MICROS + SKEW_MICROS;

    private final TableCheck table;
    private final List<Deed> commits;
    private final Predicate<Deed> mayHaveLostItsBase;

    /** @param mayHaveLostItsBase whether the catalog may by itself have taken a change's base out of its sight */
    Refusals(TableCheck table, List<Deed> deeds, Predicate<Deed> mayHaveLostItsBase) {
        this.table = table;
        this.commits =
                deeds.stream().filter(deed -> deed.operation().isCommit()).toList();
        this.mayHaveLostItsBase = mayHaveLostItsBase;
    }

    /** @param explained is given the kind of each cause, and its particulars */
    void explain(BiConsumer<String, String> explained, BiConsumer<Breach, String> report) {
        for (Deed refused : commits) {
            if (refused.event().result() == Result.REFUSED) {
                Deed cause = commits.stream()
                        .filter(other -> overlaps(other, refused) && causes(other, refused))
                        // An expiry only may have been the cause, so a change to its files goes first.
                        .min(Comparator.comparing(other -> other.operation() == Operation.EXPIRE))
                        .orElse(null);
                String kind = Workload.spell(refused.operation()) + " after ";
                if (cause != null) {
                    explained.accept(kind + Workload.spell(cause.operation()), refused + " after " + cause);
                } else if (mayHaveLostItsBase.test(refused)
                        && !refused.effect().files().isEmpty()) {
                    explained.accept(kind + "the catalog's expiry, perhaps", refused.toString());
                } else {
                    report.accept(
                            Breach.REFUSED_WITHOUT_CAUSE,
                            refused + ", planned at sequence "
                                    + refused.effect().plannedAt());
                }
            }
        }
    }

    private static boolean overlaps(Deed other, Deed refused) {
        return other.event().startedMicros() - SLACK_MICROS < refused.event().endedMicros()
                && (!other.event().done()
                        || other.event().endedMicros() > refused.event().startedMicros() - SLACK_MICROS);
    }

    private boolean causes(Deed other, Deed refused) {
        if (refused.effect().files().isEmpty() || !other.event().mayHaveLanded() || other.equals(refused)) {
            return false;
        }
        if (other.operation() == Operation.EXPIRE) {
            return mayHaveCutHistory(other, refused.effect().plannedAt());
        }
        long sequence = table.sequenceOf(other);
        return other.operation().addsSnapshot()
                && (sequence == 0 || sequence > refused.effect().plannedAt())
                && other.effect().partition() == refused.effect().partition()
                && table.invalidates(other, refused)
                && table.landed(other).orElse(true);
    }

    /** Iceberg cannot validate a change once any snapshot after its base has expired. */
    private boolean mayHaveCutHistory(Deed expiry, long base) {
        long newestExpired = expiry.event().endedMicros() - Operation.NEVER_EXPIRED.toNanos() / 1000 + SKEW_MICROS;
        return !expiry.event().done()
                || commits.stream().noneMatch(next -> table.sequenceOf(next) == base + 1)
                || commits.stream()
                        .anyMatch(later -> table.sequenceOf(later) > base && earliestDate(later) <= newestExpired);
    }

    /** A rebased snapshot may keep its writer's date, and a compaction that is late does not wait out its lead. */
    private static long earliestDate(Deed deed) {
        long lead = deed.operation() == Operation.COMPACTION ? Arrival.COMPACTION_LEAD_MICROS : 0;
        return deed.event().startedMicros() - lead;
    }
}
