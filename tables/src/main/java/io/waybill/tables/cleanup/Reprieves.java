package io.waybill.tables.cleanup;

import io.waybill.ledger.Command;
import io.waybill.ledger.Condition;
import io.waybill.ledger.Edit;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.Unpacker;
import io.waybill.tables.files.Parallel;
import java.util.ArrayList;
import java.util.List;

/**
 * For a purge whose files another table may have named in a backup. It notes since when no table has named each file,
 * and deletes it once every backup that is held is younger. A commit that takes the file up removes the note.
 */
final class Reprieves {
    private final Ledger ledger;
    private final long horizonMillis;

    /** @param horizonMillis the time of the oldest backup that must be spared */
    Reprieves(Ledger ledger, long horizonMillis) {
        this.ledger = ledger;
        this.horizonMillis = horizonMillis;
    }

    /** Of files that are marked, and that no table names, returns those that may go now. */
    List<String> over(List<String> files) {
        if (horizonMillis == Long.MAX_VALUE) {
            return files;
        }
        List<String> over = new ArrayList<>();
        List<Edit> notes = new ArrayList<>();
        for (String file : files) {
            byte[] key = key(DeletionLocks.hash(file));
            byte[] since = ledger.rows().get(key);
            if (since == null) {
                notes.add(new Edit.Put(key, new Packer().number(ledger.now()).pack()));
            } else if (new Unpacker(since).number() < horizonMillis) {
                over.add(file);
            }
        }
        if (!notes.isEmpty()) {
            Parallel.await(ledger.propose(new Command(null, List.of(), notes)));
        }
        return over;
    }

    static byte[] key(long path) {
        return prefix().fixed(path).pack();
    }

    static boolean any(Rows rows) {
        return !new Condition.Empty(prefix().pack(), prefix().packEnd()).holds(rows);
    }

    private static Packer prefix() {
        return new Packer().tag('F');
    }
}
