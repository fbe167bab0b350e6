# A drop while the ledger's time lags lost its day of grace

- **Found by** the tester `t-late2`, a model. It was new with storage's clock as a witness.
- **Showed:** after two days down, storage and one voter came back with clocks that had stood still. A table was dropped with a purge, the voter's clock was
  put right, and the files were deleted 28 s after the drop.
- **Cause:** those two clocks hold the ledger's time back, and a drop is dated by that time. So are backups' holds, garbage, deletion marks, key records
  and the notes that guard against reruns: each would have lapsed at the jump.
- **Fix:** the clock keeps the latest time that enough witnesses show (`Ledger.possibleLagMillis`). While that is over 5 minutes ahead, the janitor rests and
  changes get 503, unless the client's own clock agrees with the ledger. A drop and a hold then count from the later time.
- **Test:** `LaggingTimeTest` (six of its cases failed first), `RefereeTest`, `LedgerClockTest.aBareMajorityThatAClockHoldsBackKnowsThatItMayLag`.
- **Cost:** the same readings come from a ledger that is right: a majority of clocks ahead, or a voter and storage ahead in a bare majority after a start.
  Changes that carry no time of their own, such as a stock client's drop, get 503 then too, and a keyed drop is purged late.
- **Rejected:** refusing every change while in doubt, which would stop those right clusters altogether.
- **Left:** clocks that are all behind, and are then put right, look exactly like machines that were suspended, after which a purge is rightly due.
  Drops are covered since [no jump counts towards a grace](../ledger-time.md#every-jump-is-distrusted). Keys are not.
