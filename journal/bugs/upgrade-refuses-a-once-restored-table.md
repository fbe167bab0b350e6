# An upgrade refuses a table that a restored 6335daf served

- **Found by** the tester `v2-return`, a model, on real processes. It came with [the fix of BR59](BR59-first-load-expires-history.md).
- **Showed:** in a cluster that 6335daf had restored, a table had a whole head and an older snapshot without its data file. After the upgrade its loads got 422 and its commits 503. The manual spoke only of refs.
- **Cause:** the upgrade has each such table searched once, and a search now stops at any broken snapshot.
- **Fix:** if the earlier release passed the table in this same epoch, whole refs are enough. The node logs how many older snapshots are broken, and expires none.
- **Cost:** the table goes on naming the lost file, as it did before the upgrade, and a read of that snapshot fails. A restore, takeover or undrop still refuses it.
- **Test:** `TableChecksTest.aRestoredTableThatAnEarlierReleaseServedIsStillServedAfterTheUpgrade`.
