package io.waybill.tables.state;

import java.util.Map;
import org.apache.iceberg.SnapshotRef;
import org.jspecify.annotations.Nullable;

/**
 * Before 1.10, Iceberg's Java library looks for live files only if its expiry leaves two refs. With one it deletes those
 * of snapshots behind a gap, of main's if it mistakes a ref that it removed for main, and shared Puffin files. It judges
 * by versions that the catalog does not see, so this second ref stays once it is set.
 *
 * <p>It never ages, or an expiry would remove it when it is needed. It moves with main, so it leaves no gap behind it, and
 * can be mistaken for main without harm.
 */
public final class HeadTag {
    public static final String NAME = "waybill-head";
    private static final long FOREVER = Long.MAX_VALUE;

    private HeadTag() {}

    /** A user's ref of this name is left alone, and is a second ref too. */
    public static void set(Draft draft) {
        if (!draft.refs().containsKey(NAME)) {
            place(draft);
        }
    }

    /** Sets it when the draft is finished. Sooner, it would hold main's old head, which a later update may remove. */
    public static void setAtEnd(Draft draft) {
        draft.lineage().rows().put(dueKey(draft), new byte[0]);
    }

    public static boolean is(String name, @Nullable SnapshotRef ref) {
        return name.equals(NAME)
                && ref != null
                && ref.isTag()
                && Long.valueOf(FOREVER).equals(ref.maxRefAgeMs());
    }

    static void follow(Draft draft) {
        Overlay rows = draft.lineage().rows();
        if (rows.get(dueKey(draft)) != null) {
            rows.delete(dueKey(draft));
            set(draft);
        }
        if (is(NAME, draft.refs().get(NAME))) {
            place(draft);
        }
    }

    private static void place(Draft draft) {
        Long head = headToFollow(draft);
        if (head != null && !head.equals(draft.headOf(NAME))) {
            draft.setRef(NAME, SnapshotRef.tagBuilder(head).maxRefAgeMs(FOREVER).build());
        } else if (head == null) {
            // As after a REPLACE without rows. By itself it would keep the old rows for ever.
            setAtEnd(draft);
            if (draft.refs().containsKey(NAME)) {
                draft.removeRef(NAME);
            }
        }
    }

    private static byte[] dueKey(Draft draft) {
        return RowKind.HEAD_TAG_DUE.of(draft.tableId()).pack();
    }

    /** Where there is no main, the library takes any single ref for it. */
    private static @Nullable Long headToFollow(Draft draft) {
        Long main = draft.headOf(SnapshotRef.MAIN_BRANCH);
        return main != null
                ? main
                : draft.refs().entrySet().stream()
                        .filter(it -> !it.getKey().equals(NAME))
                        .map(Map.Entry::getValue)
                        .map(SnapshotRef::snapshotId)
                        .findFirst()
                        .orElse(null);
    }
}
