package io.waybill.catalog;

import io.waybill.ledger.ForwardingLedger;
import io.waybill.ledger.Ledger;
import io.waybill.ledger.Takeover;

/** A ledger as it would be if it had been restored at some time. */
final class RestoredLedger extends ForwardingLedger {
    private final long atMillis;

    RestoredLedger(Ledger ledger, long atMillis) {
        super(ledger);
        this.atMillis = atMillis;
    }

    @Override
    public long restoredAtMillis() {
        return atMillis;
    }

    @Override
    public boolean mayDeleteFiles() {
        return Takeover.isRecorded(this);
    }
}
