package io.waybill.tables.commit.fileguard;

import io.waybill.ledger.Packer;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.Refusal;
import io.waybill.tables.state.Draft;
import io.waybill.tables.state.Overlay;
import io.waybill.tables.state.RowKind;
import java.time.Duration;
import java.util.Collection;

/**
 * The data files that an engine may be deleting, since its expiry has just landed. It will not look at the table again, so
 * none may come back meanwhile. Each has a note of its deadline, and so has the table, which spares other commits the look-ups.
 */
public final class DoomedFiles {
    /** The catalog never hears that a clean-up has ended, or that its engine has left it out. */
    private static final Duration CLEAN_UP_TIME = Duration.ofHours(1);

    private DoomedFiles() {}

    public static void note(Draft draft, Collection<String> files) {
        if (files.isEmpty()) {
            return;
        }
        Overlay rows = draft.lineage().rows();
        byte[] deadline = new Packer()
                .number(draft.nowMillis() + CLEAN_UP_TIME.toMillis())
                .pack();
        rows.putNote(keyOfTable(draft).pack(), deadline);
        files.forEach(file -> rows.putNote(keyOf(draft, file).pack(), deadline));
    }

    /** Refuses a draft that brings in such a file. */
    public static void requireNoneIn(Draft draft) {
        if (!isPending(draft, keyOfTable(draft))) {
            return;
        }
        for (String file : draft.restsOn()) {
            if (isPending(draft, keyOf(draft, file))) {
                throw Refusal.cannotTell(
                        "An engine's expiry may be deleting %s. Add a copy under a new name, or wait an hour"
                                .formatted(file));
            }
        }
    }

    private static boolean isPending(Draft draft, Packer key) {
        byte[] deadline = draft.lineage().rows().note(key.pack());
        return deadline != null && draft.nowMillis() < new Unpacker(deadline).number();
    }

    private static Packer keyOfTable(Draft draft) {
        return RowKind.FILE.of(draft.tableId());
    }

    /** The flag sets it apart from the {@link FileGuard}'s note of the same file. */
    private static Packer keyOf(Draft draft, String file) {
        return FileId.of(file).write(keyOfTable(draft)).flag(true);
    }
}
