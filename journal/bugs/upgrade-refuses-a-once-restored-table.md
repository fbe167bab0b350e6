# An upgrade refuses a table that a restored 6335daf served

- **Open,** rank 3.
- **Found by** the tester `v2-return`, a model, on real processes. It came with [the fix of BR59](BR59-first-load-expires-history.md).
- **Showed:** in a cluster that 6335daf had restored, a table had a whole head and an older snapshot without its data file. After the upgrade its loads got 422 and its commits 503. The manual spoke only of refs.
- **Cause:** the upgrade has each such table searched once, and a search now stops at any broken snapshot.
- **Why it stays:** before that fix, the search expired the snapshot and the history behind it unasked, which is worse. Passing the table would call it checked while it names a lost file.
  A full fix would serve the refs and remember which snapshots are broken. That was not built. `waybill table accept` ends the refusal.
- **Test:** `TableChecksTest.aRestoredTableThatAnEarlierReleaseServedIsStillServedAfterTheUpgrade`, expected to fail.
