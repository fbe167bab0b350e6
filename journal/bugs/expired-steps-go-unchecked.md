# Steps that a transaction's own expiry removed went unchecked

- **Found by** the tester `t5-expiry`, a model, with stock Iceberg 1.12. Fixed by `survivor`, a model. Commit 73756149 brought the first four, and no release has them.
- **Showed,** each with 200:
  1. A retried [append, rewrite of its manifest, expiry] kept the lost attempt's sequence numbers and row ids, so an earlier equality delete removed its rows.
  2. A rerun of [add a, compact a, expiry] passed the file guard and doubled rows.
  3. With a cold cache, [compaction, append, expiry] dropped an equality delete that still applied.
  4. A plain delete in an expired step counted as a compaction, so its file could not be added again for a day.
- **Cause:** `Survivor` judged all steps by the last one's manifests. Those do not show a file that came and went, or a removal whose entry a merge has dropped.
  And nothing checked the numbers of the files that the expired steps had added.
- **Fix:** that commit is undone for all but appends. A snapshot that answers for expired steps gets 409 unless it and they are all appends, and each added file has its step's sequence number.
- **Test:** `ExpiringTransactionsTest.anExpiredStepCannotAddACompactedFileForTheNextToCompactAgain`. The check of sequence numbers has none: a stock retry of two merging appends did not set it off.
- **Cost:** sound transactions with other steps are refused, as in the last release. Their expiry has deleted files by then, so main is unreadable unless a tag kept its head (`aMixOfExpiredStepsLands`).
- **Replaced** by one rule for all steps: see [expiry-in-a-transaction.md](../expiry-in-a-transaction.md), which also fixed the first two of these. The third is Iceberg's own.
- **Open then,** also in the last release:
  - [append, expiry] on a table that is due a census gets 503, and main is unreadable: `ExpiringTransactionsTest.anAppendLandsOnATableThatWasJustRegistered`. The survivor's own list could stand in for the census.
  - [compaction that drops a needed delete file, expiry] lands from a warm cache, and names a deleted manifest: `ExpiringRepairsTest.aCompactionThatExpiresItsParentKeepsADeleteFileThatStillApplies`. A manifest written from the cache would do.
  - While `waybill-head` is away after a `REPLACE` without rows, Iceberg 1.9's expiry in a transaction can delete a live file: `HeadTagTest.anExpiryInTheTransactionThatBringsMainBackHasASecondRef`.
