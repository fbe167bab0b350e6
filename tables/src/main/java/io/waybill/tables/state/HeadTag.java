package io.waybill.tables.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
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

    /**
     * The table as such a library is to see it. In a transaction it chooses the files to delete after nothing but a load, so
     * it is shown the tag before any commit has set it.
     */
    public static TableState shownIn(TableState table) {
        HistoryList history = table.list(ListKind.SNAPSHOTS);
        if (table.refs().containsKey(NAME) || history.size() == 0) {
            return table;
        }
        Long head = headToFollow(table.refs());
        if (head == null && table.head().window() != null && PlaceholderSnapshot.isShownIn(table)) {
            return table; // Its placeholder has a tag.
        }
        long tagged = head != null
                ? head
                : history.newest(1, table.head().version()).stream()
                        .findFirst()
                        .orElseThrow()
                        .snapshotId();
        Map<String, SnapshotRef> refs = new LinkedHashMap<>(table.refs());
        refs.put(NAME, on(tagged));
        return new TableState(
                table.id(),
                table.head(),
                table.definition(),
                refs,
                table.recent(),
                table.lists(),
                head != null
                        ? table.excerpt()
                        : new AtomicReference<>(table.excerpt().get()));
    }

    private static SnapshotRef on(long snapshotId) {
        return SnapshotRef.tagBuilder(snapshotId).maxRefAgeMs(FOREVER).build();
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
        Long head = headToFollow(draft.refs());
        if (head != null && !head.equals(draft.headOf(NAME))) {
            draft.setRef(NAME, on(head));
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
    private static @Nullable Long headToFollow(Map<String, SnapshotRef> refs) {
        SnapshotRef main = refs.get(SnapshotRef.MAIN_BRANCH);
        return main != null
                ? Long.valueOf(main.snapshotId())
                : refs.entrySet().stream()
                        .filter(it -> !it.getKey().equals(NAME))
                        .map(Map.Entry::getValue)
                        .map(SnapshotRef::snapshotId)
                        .findFirst()
                        .orElse(null);
    }
}
