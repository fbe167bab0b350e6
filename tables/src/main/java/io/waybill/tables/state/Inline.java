package io.waybill.tables.state;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Head} holds that would otherwise take three more rows at each commit: the ref {@code main}, and the newest
 * entries of both logs.
 *
 * @param hasOtherRefs those have rows
 * @param barred the filter of {@link MissingParents}
 * @param pagedFrom the first version whose log entries are in {@link LogPage}s. Earlier ones have a row each, as do those of a
 *     table's first version, which may be any number
 */
record Inline(
        @Nullable SnapshotRef main,
        boolean hasOtherRefs,
        long barred,
        long pagedFrom,
        LogPage snapshotLog,
        LogPage metadataLog) {
    static Inline read(Unpacker in) {
        return new Inline(
                in.flag() ? readRef(in) : null,
                in.flag(),
                in.number(),
                in.number(),
                LogPage.read(in),
                LogPage.read(in));
    }

    void write(Packer out) {
        out.flag(main != null);
        if (main != null) {
            boolean isPlain = main.isBranch() && RefJson.keepsDefaults(main);
            out.flag(isPlain);
            var _ = isPlain ? out.fixed(main.snapshotId()) : out.text(RefJson.of(main));
        }
        metadataLog.write(
                snapshotLog.write(out.flag(hasOtherRefs).number(barred).number(pagedFrom)));
    }

    LogPage page(ListKind log) {
        return log == ListKind.SNAPSHOT_LOG ? snapshotLog : metadataLog;
    }

    private static SnapshotRef readRef(Unpacker in) {
        return in.flag() ? SnapshotRef.branchBuilder(in.fixed()).build() : SnapshotRefParser.fromJson(in.text());
    }
}
