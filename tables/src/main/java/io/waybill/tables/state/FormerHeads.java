package io.waybill.tables.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.waybill.ledger.Packer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/** What refs other than main were in the last day. A request that is still on its way may have been planned on that. */
public final class FormerHeads {
    /** An expiry judges a ref's age by its own clock. */
    private static final Duration CLOCK_LEAD = Duration.ofMinutes(2);

    private FormerHeads() {}

    /** @param touched the refs that the draft has set or removed */
    static void note(Draft draft, Map<String, SnapshotRef> before, Set<String> touched) {
        List<String> changed = new ArrayList<>();
        for (String name : touched) {
            SnapshotRef ref = name.equals(SnapshotRef.MAIN_BRANCH) ? null : before.get(name);
            if (ref != null
                    && !HeadTag.is(name, ref)
                    && !ref.equals(draft.refs().get(name))) {
                changed.add(name);
            }
        }
        if (changed.isEmpty()) {
            return;
        }
        Multiset<Long> branchHeads = HashMultiset.create();
        before.forEach((name, ref) -> {
            if (ref.isBranch() && !name.equals(SnapshotRef.MAIN_BRANCH)) {
                branchHeads.add(ref.snapshotId());
            }
        });
        Overlay rows = draft.lineage().rows();
        Lineage earlier = new Lineage(draft.tableId(), rows.before());
        for (String name : changed) {
            SnapshotRef ref = requireNonNull(before.get(name));
            rows.putNote(key(draft, name).fixed(ref.snapshotId()).pack(), new byte[0]);
            boolean hadTwin = branchHeads.count(ref.snapshotId()) > 1;
            boolean wasAged = isAged(draft, earlier, ref, draft.timeMillis() + CLOCK_LEAD.toMillis());
            if (hadTwin || wasAged) {
                // The note's value says whether the ref was revived, which a later change must not undo.
                boolean revived = wasRevived(draft, name) || (wasAged && !isOnMain(earlier, ref));
                rows.putNote(key(draft, name).pack(), new byte[revived ? 1 : 0]);
                if (ref.isBranch()) {
                    rows.put(lastingKey(draft, name), new byte[0]);
                }
            }
        }
    }

    public static boolean wasAt(Draft draft, String name, long snapshotId) {
        return draft.lineage().rows().note(key(draft, name).fixed(snapshotId).pack()) != null;
    }

    /**
     * Whether a ref has left a state in which a plan that rests on its head is sent as a bare removal: an expiry once it
     * is aged, or a rename onto a branch at the same snapshot.
     */
    public static boolean wasRemovable(Draft draft, String name) {
        return draft.lineage().rows().note(key(draft, name).pack()) != null;
    }

    /**
     * Whether a ref has changed after it had reached its maximum age on commits of its own. A new branch of an idle table
     * is aged too, but only because its age counts from main's snapshot.
     */
    public static boolean wasRevived(Draft draft, String name) {
        byte[] note = draft.lineage().rows().note(key(draft, name).pack());
        return note != null && note.length > 0;
    }

    private static boolean isOnMain(Lineage table, SnapshotRef ref) {
        Lineage.Landed head = table.landed(ref.snapshotId());
        return head != null && table.isAncestor(head, table.headOf(SnapshotRef.MAIN_BRANCH));
    }

    /** Like {@link #wasRemovable} for a branch, but however long ago. */
    public static boolean wasEverRemovable(Draft draft, String name) {
        return draft.lineage().rows().get(lastingKey(draft, name)) != null;
    }

    /** Whether Iceberg's expiry would now remove it. */
    public static boolean isAged(Draft draft, SnapshotRef ref) {
        return isAged(draft, draft.lineage(), ref, draft.timeMillis());
    }

    private static boolean isAged(Draft draft, Lineage table, SnapshotRef ref, long atMillis) {
        Long own = ref.maxRefAgeMs();
        long maxAge = own != null
                ? own
                : draft.definition()
                        .longProperty(TableProperties.MAX_REF_AGE_MS, TableProperties.MAX_REF_AGE_MS_DEFAULT);
        SnapshotInfo head = maxAge == Long.MAX_VALUE ? null : table.snapshot(ref.snapshotId());
        return head != null && head.timestampMillis() < atMillis - maxAge;
    }

    private static byte[] lastingKey(Draft draft, String name) {
        return key(draft, name).tag('e').pack();
    }

    private static Packer key(Draft draft, String name) {
        return RowKind.FORMER_HEAD.of(draft.tableId()).text(name);
    }
}
