package io.waybill.catalog.upkeep;

import io.waybill.ledger.Rows;
import io.waybill.tables.state.Ancestry;
import io.waybill.tables.state.Ancestry.Place;
import io.waybill.tables.state.CherryPicks;

/**
 * A request that the rows which had been deleted by then leave storage. Upkeep finds a head of main without them, the <em>clean</em>
 * snapshot. What is built on that after the request is clean too. A child from before the request is not, since it may be the very
 * DELETE, on a branch or staged. A cherry-pick of such a commit is built on the clean snapshot too, and takes a new request.
 *
 * @param throughSequence the table's last sequence number at the request
 * @param throughSerial its last snapshot's serial then, or the clean one's if that had no child. It is {@link #UNRECORDED} if
 *     release 0.6.0 wrote the row
 * @param askedAtSerial its last snapshot's serial then, or {@link #UNRECORDED} if a node of 0.6.0 may have served the table since
 * @param rewrittenAtMillis when upkeep found the clean snapshot, or 0
 * @param clean {@link Place#UNKNOWN} until then, and if the table had no main, on which only a new history is built
 */
record Erasure(
        long askedAtMillis,
        long throughSequence,
        long throughSerial,
        long askedAtSerial,
        long rewrittenAtMillis,
        Place clean) {
    static final long UNRECORDED = -1;

    boolean isRewritten() {
        return rewrittenAtMillis > 0;
    }

    Erasure rewritten(long nowMillis, Place at, Ancestry ancestry) {
        long serial = ancestry.endsItsLine(at) ? Math.min(throughSerial, at.serial()) : throughSerial;
        return new Erasure(askedAtMillis, throughSequence, serial, askedAtSerial, nowMillis, at);
    }

    boolean isClean(long snapshotId, Ancestry ancestry) {
        return ancestry.isBuiltOn(snapshotId, clean, throughSerial);
    }

    /** Whether a commit from before the request has been cherry-picked after it. */
    boolean isOvertaken(Rows rows, long tableId) {
        return askedAtSerial != UNRECORDED && CherryPicks.anySpans(rows, tableId, askedAtSerial);
    }

    /** The serial of the last snapshot that is not clean. It is the highest long while the table's newest is such a one. */
    long lastUnclean(Ancestry ancestry, Rows rows) {
        return ancestry.lastNotBuiltOn(rows, clean, throughSerial);
    }
}
