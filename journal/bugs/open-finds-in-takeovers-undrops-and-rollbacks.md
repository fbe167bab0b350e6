# A missed revocation, a blocked undrop and an unsearched rollback

All three were found by the tester `t5-purges`, a model, on real processes. A model wrote the tests too. All have been fixed since.

## A takeover misses the revocation of a grant that the restored cluster has lowered

- **Showed:** while both clusters ran, the restored one lowered a grant from admin to write, and the old one then revoked it. After the takeover its holder could write.
- **Cause:** both write notice number 1, which the restored cluster has already counted.
- **[Fixed since](../access-in-doubt.md).** `RevocationsTest.aTakeoverRemovesALoweredGrantOfWhichTheOldClusterTookMore`.

## An archived head blocks an undrop if an older snapshot has lost its list

- **Showed:** each undrop got 503, naming main's list. A table that was dropped with a purge is then purged after its day.
- **Cause:** `HistoryMender.mend` has something to expire, and calls `hasItsCurrentSnapshot`, which throws at the archived list.
- **Fixed since** by [one search](../tables-that-come-back.md). `BrokenSnapshotsTest.anArchivedHeadKeepsNoTableWithABrokenSnapshotFromBeingUndropped`.

## A rollback after a restore, to a snapshot that is dated ahead, is not searched

- **Showed:** a writer's clock was 8 hours ahead, and a manifest was lost. The load got 422 before a rollback ten minutes after the restore, and 200 after it, with the manifest still gone.
- **Cause:** `RestoredTables.mayBeFromBefore` takes `loggedAtMillis`, which the rollback moves, for the time of landing.
- **Fixed since** by [one search](../tables-that-come-back.md). `RestoredHeadsTest.mainCannotBeRolledBackToASnapshotThatLacksAManifest`.
