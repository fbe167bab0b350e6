# BR53: wrong clocks expire keys early

**Open,** rank 3.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** The ledger's time jumps for good if most voters' clocks are ahead, and storage's is too or storage has none. If all voters' clocks are behind and are then put right,
a key that was decided meanwhile loses that much of its day. Retries then get 422. No commit lands twice.

**Cause.** Such clocks read exactly as right ones do after a downtime or a suspension, when keys must expire.

**Suggested fix, not tried.** Keep each key's record for a day of the cluster's running time as well, and let an operator take a jump back. Clocks that are all ahead may have no automatic fix.

**Test.** `WrongClocksTest.clocksThatAreAllAheadAlongWithStoragesMoveNothingForGood` and `clocksThatAreAllAheadMoveNothingForGoodThoughStorageHasNone`, and `LedgerClockTest.clocksThatAreAllBehindAreKnownToLag`.

[Each case has a twin](L6-storage-shares-a-wrong-clock.md#why-the-four-open-cases-have-no-fix) with the same readings, in which the other answer is right.
