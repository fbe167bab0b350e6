package io.waybill.tables.state;

/**
 * The partition specs that have lost no rows since they were the table's newest, at its first snapshot or at a sink's
 * delete. What a later spec holds was then inserted there, and not moved. A spec is intact only on record, so one whose
 * past went unseen is not.
 */
public final class IntactSpecs {
    private IntactSpecs() {}

    public static boolean contain(Draft draft, int spec) {
        return draft.lineage().rows().get(key(draft, spec)) != null;
    }

    /** No later spec exists while this one is the newest, so no branch has had rows moved to one. */
    public static void addIfNewest(Draft draft, int spec) {
        var table = draft.definition().metadata();
        if (spec == table.defaultSpecId()
                && table.spec().isPartitioned()
                && table.specs().stream().allMatch(it -> it.specId() <= spec)
                && !contain(draft, spec)) {
            draft.lineage().rows().put(key(draft, spec), new byte[0]);
        }
    }

    public static void remove(Draft draft, int spec) {
        if (contain(draft, spec)) {
            draft.lineage().rows().delete(key(draft, spec));
        }
    }

    /** For a snapshot that does not show which rows it drops. Any of them may be written again in the default spec. */
    public static void removeAllButDefault(Draft draft) {
        var table = draft.definition().metadata();
        for (int spec : table.specsById().keySet()) {
            if (spec != table.defaultSpecId()) {
                remove(draft, spec);
            }
        }
    }

    private static byte[] key(Draft draft, int spec) {
        return RowKind.INTACT_SPEC.of(draft.lineage().tableId()).fixed(spec).pack();
    }
}
