# A keyless append could land again over a day after a register

**Found by** the model that fixed [the other guards of a registered table](register-forgets-expired-guards.md), from reading the code. Another model showed it on a node.

**How it showed.** A keyless append was overwritten and expired, and its table was unregistered and registered. Three days later its resend brought the row back.

**Cause.** The append's lasting witness stayed under the old table's id, and was erased with that table. Behind that lay the exception itself: a resent keyless append
is byte for byte a new one. Three fixes had each guarded one way through: [a day's notes](keyless-append-lands-twice.md), [a witness for good](BR16-keyless-resend-a-day-later.md)
and [a fence against late sendings](keyless-append-lands-after-404.md).

| Option | Verdict |
| --- | --- |
| Move the witnesses under the UUID in batches | A fourth guard, and a row for each append for ever |
| Require a key unless the body names a snapshot id or a run | Those guards lapse too, and the fence would have to stay for their refusals |
| Require a key, and answer 400 | Senders delete their files at a 400, and 0.5.0 may have landed the same request |
| **Require a key, and answer 422 before anything is read** | Chosen. No sending can land, so nothing needs recording. All three guards are deleted |

**A wrong guess.** The fence seemed to serve only appends. It also covered a standard commit without a key whose snapshot is dated over 7 days ahead, from which no key is derived.
That now gets the 422 of one that is too old, so the rule is whole: files land only under a key that all sendings share.

**Stored rows.** Old witnesses look like Flink's, and go with their table. The fences, at most 4,096 rows, are deleted by the command that raises the format.

**Cost.** Hand-written callers must send a key. Every keyless change reads one note less.

**Tests.** `KeylessAppendsTest`, and `RegisteredGuardsTest.noKeylessResendBringsADeletedFileBackDaysLater`, which was expected to fail.
