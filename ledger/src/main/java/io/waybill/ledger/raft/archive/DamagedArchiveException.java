package io.waybill.ledger.raft.archive;

/** Storage has answered, and a part of the archive is missing or is not what was written. The message names it. */
final class DamagedArchiveException extends IllegalStateException {

    private static final long serialVersionUID = 1;

    DamagedArchiveException(String message) {
        super(message);
    }
}
