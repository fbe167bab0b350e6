# A backup's hold cancelled a purge for good

- **Found by** the lead, a model, in the fix for [a copy's purge](O2-purge-of-a-copy-breaks-a-backup.md).
- **Showed:** a purged table's files stayed after the hold had ended, if a table in its directories had ever lost a snapshot.
- **Cause:** the purge was skipped, and the table's rows were erased all the same.
- **Fix:** the table waits, with its rows, until no hold lasts. A table that waits so does not stop a copy's expiry from deleting.
- **Test:** `SparedFilesTest.aPurgeSparesWhatItsNeighbourNamedInTheNewestBackup`.

## Nightly backups

They leave no time without a hold, so the purge was given up after 30 days, and the files stayed.

- **Fix:** the purge runs all the same, and notes since when no table has named each file (`Reprieves`). It runs again once every backup that is held
  is younger, and deletes those. A commit that takes such a file up removes its note, since a later backup may have it.
- **Test:** `FilesOfABackupTest`: `aPurgeThatWaitsEndsThoughABackupIsSavedEveryNight`, `aPurgeSparesAFileThatANeighbourTookUpLaterAndHadInABackup`.
- **Cost:** such a purge reads its table twice or more, a backup apart, and keeps a row for each file meanwhile. A register that names one gets 422.
- **Rejected:** comparing the set of spared files across a backup. It would miss a file that a neighbour gained and lost in between.

All of this has since been removed: the catalog [purges only directories that were never shared](../purging-unshared-directories.md).
