# A keyless request that is resent a day later is taken for a new one

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, a keyless append that was resent after 30 hours brought back its deleted rows. A keyless commit that had got 409 landed.
- **Cause:** a key derived from a snapshot's time, and the note of a file, each last a day.
- **Fix:** a keyless commit whose snapshot is over a day old is replayed if it is known to have landed, and otherwise gets 422. An append with no key, snapshot id or run has one of its files recorded for good, so its resend gets 422 at any age.
- **Rejected:** 400 for every such append. It breaks hand-written callers that never resend.
- **Cost:** a tool that back-dates snapshots needs a key. Each such append keeps a row for its table's life. Waybill's clients send none.
- **Test:** `MisjudgedRerunsTest`: `aKeylessCommitThatGot409NeverLands` and `aKeylessAppendThatIsResentADayLaterBringsNoDeletedRowsBack`.
