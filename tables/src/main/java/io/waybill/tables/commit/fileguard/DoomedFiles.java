package io.waybill.tables.commit.fileguard;

import com.google.common.base.Suppliers;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Lineage;
import io.waybill.tables.state.Lineage.Landed;
import io.waybill.tables.state.Originals;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The data files that an engine may be deleting, since its expiry has just landed. It will not look at the table again, so
 * none may come back meanwhile. Each has a note of its deadline, and so has the table, which spares other commits the look-ups.
 */
public final class DoomedFiles {
    /** The catalog never hears that a clean-up has ended, or that its engine has left it out. */
    private static final Duration CLEAN_UP_TIME = Duration.ofHours(1);

    /** Each may take a {@link Census}, for which the commit waits. */
    private static final int MAX_HOLDERS = 16;

    private DoomedFiles() {}

    public static void note(Draft draft, Collection<String> files) {
        if (files.isEmpty()) {
            return;
        }
        Overlay rows = draft.lineage().rows();
        byte[] deadline = new Packer()
                .number(draft.nowMillis() + CLEAN_UP_TIME.toMillis())
                .pack();
        rows.putNote(keyOfTable(draft.lineage()).pack(), deadline);
        files.forEach(file -> rows.putNote(keyOf(draft.lineage(), file).pack(), deadline));
    }

    /**
     * Refuses a draft that brings in such a file, unless a ref still has it. Whenever the engine has looked or will look at
     * the table, the file is then in use.
     */
    public static void requireNoneIn(Draft draft) {
        // A register has no earlier refs by which to show that its files are in use.
        List<Lineage> originals = draft.isNew() ? List.of() : new Originals(draft.lineage()).tables();
        List<Lineage> expiring = new ArrayList<>(originals);
        expiring.addFirst(draft.lineage());
        expiring.removeIf(table -> !isPending(draft, keyOfTable(table)));
        if (expiring.isEmpty()) {
            return;
        }
        Supplier<List<Long>> holders = Suppliers.memoize(() -> newestHeads(draft));
        for (String file : draft.restsOn()) {
            if (expiring.stream().anyMatch(table -> isPending(draft, keyOf(table, file)))
                    && holders.get().stream()
                            .noneMatch(head -> FileGuard.isLive(draft.lineage(), head, file, draft.nowMillis()))) {
                throw Refusal.cannotTell(
                        "An engine's expiry may be deleting %s. Add a copy under a new name, or wait an hour"
                                .formatted(file));
            }
        }
    }

    private static List<Long> newestHeads(Draft draft) {
        return draft.baseRefs().values().stream()
                .flatMap(ref -> Stream.ofNullable(draft.lineage().landed(ref.snapshotId())))
                .filter(Landed::retained)
                .sorted(Comparator.comparingLong(Landed::serial).reversed())
                .map(head -> head.receipt().snapshotId())
                .distinct()
                .limit(MAX_HOLDERS)
                .toList();
    }

    private static boolean isPending(Draft draft, Packer key) {
        byte[] deadline = draft.lineage().rows().note(key.pack());
        return deadline != null && draft.nowMillis() < new Unpacker(deadline).number();
    }

    private static Packer keyOfTable(Lineage table) {
        return RowKind.FILE.of(table.tableId());
    }

    /** The flag sets it apart from the {@link FileGuard}'s note of the same file. */
    private static Packer keyOf(Lineage table, String file) {
        return FileId.of(file).write(keyOfTable(table)).flag(true);
    }
}
