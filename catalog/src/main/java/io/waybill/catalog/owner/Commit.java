package io.waybill.catalog.owner;

import io.waybill.catalog.Caller;
import io.waybill.catalog.keys.Ticket;
import io.waybill.protocol.Problem;
import io.waybill.tables.Refusal;
import io.waybill.tables.commit.Refused;
import io.waybill.tables.files.Uploads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that changes one or more tables, all or none.
 *
 * @param caller whose turns it takes, and whose grants may forbid it
 * @param sharedFiles files that the changes write for all attempts
 * @param aged it has no key and is too old to rule out an earlier copy, so it can only be replayed or get a 422
 */
public record Commit(Ticket ticket, Caller caller, List<TableChange> changes, Uploads sharedFiles, boolean aged) {
    /**
     * The refusal that the commit gets whatever its tables hold, or null. If its files may be live, it gets a 422
     * instead.
     */
    @Nullable
    Refusal refusal() {
        if (changes.getFirst().change() instanceof Refused refused) {
            return refused.refusal();
        }
        return caller.denial() == null ? null : new Refusal(Problem.FORBIDDEN, caller.denial());
    }
}
