package io.waybill.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;

import io.waybill.ledger.Edit;
import io.waybill.ledger.Gap;
import io.waybill.ledger.Packer;
import io.waybill.ledger.Rows;
import io.waybill.ledger.raft.guard.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The clusters that have served a ledger's rows, each of which leaves its id in them. A claim halts them all. It could not
 * find them by their marks, which are only in their first location, since that may be the one that was lost.
 */
public final class Forebears {
    private Forebears() {}

    static Edit.Put signatureOf(long cluster) {
        String id = DataDirectory.name(cluster);
        return new Edit.Put(prefix().text(id).pack(), id.getBytes(UTF_8));
    }

    static List<String> in(Rows rows) {
        List<String> ids = new ArrayList<>();
        rows.scan(prefix().pack(), prefix().packEnd(), (_, id) -> ids.add(new String(id, UTF_8)));
        return ids;
    }

    /** Whether one of them, other than a cluster itself, has left marks in some storage. Any will do for rows that name none, as those before 0.6.0. */
    public static boolean haveRunIn(MarkStore storage, Rows rows, long self) {
        Epochs epochs = new Epochs(storage, MachineClock.REAL_TIME);
        Predicate<String> isOther = not(DataDirectory.name(self)::equals);
        List<String> named = in(rows).stream().filter(isOther).toList();
        return named.isEmpty()
                ? epochs.withMarks().stream().anyMatch(isOther)
                : named.stream().anyMatch(epochs::hasRun);
    }

    /**
     * The homes, outside some storage, of the clusters that a claim there would halt. It could not see whether those run, or halt them for
     * certain.
     *
     * @param notes those that were left in that storage
     * @param self the cluster that would claim, if it has run
     */
    public static List<String> homesBeyond(MarkStore storage, HomeNotes notes, Rows rows, long self) {
        Epochs epochs = new Epochs(storage, MachineClock.REAL_TIME);
        return notes.homesBeyond(
                other -> in(rows).contains(other) || epochs.hasRun(other) || epochs.hasClaimed(other), self);
    }

    private static Packer prefix() {
        return Gap.prefix().tag('a');
    }
}
