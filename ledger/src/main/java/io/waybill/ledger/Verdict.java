package io.waybill.ledger;

/** What the log decided about a command. The key is judged before the conditions. */
public sealed interface Verdict {
    /** The edits and the key's record are stored. */
    record Applied() implements Verdict {}

    /** A condition did not hold. Nothing is stored, and the key stays unseen. */
    record Stale() implements Verdict {}

    /** The key was decided earlier, perhaps by another copy of this very command. */
    record Duplicate(KeyRecord original) implements Verdict {}

    /** The key is too old to be accepted and has no record that still answers, so it will never take effect. */
    record Expired() implements Verdict {}
}
