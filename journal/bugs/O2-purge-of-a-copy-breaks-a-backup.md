# A purge deleted files that the newest backup named

- **Found by** the tester `t-deletion`, a model.
- **Showed:** a copy was dropped with a purge, and a backup saved. The original then expired a list that the two shared, and the purge deleted it.
- **Cause:** a backup held back only purges of tables that were dropped after it. An earlier one spared what its neighbours named at the time of the purge.
- **Fix:** while a backup's hold lasts, a purge deletes nothing if a table that shares its directories or its UUID has ever lost a snapshot.
  Waiting instead would not do: with nightly backups there is always a hold.
- **Test:** `SparedFilesTest.aPurgeSparesWhatItsNeighbourNamedInTheNewestBackup`.
- **Cost:** such a table's files stay, and the node logs it.

All of this has since been removed: the catalog [purges only directories that were never shared](../purging-unshared-directories.md).
