# A purge takes statistics that a backup names

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** a neighbour replaced its statistics after a backup. 14 hours later a purge deleted the old file.
- **Cause:** a purge waits for the next backup only if a neighbour has lost a snapshot or has its UUID.
- **Failed:** any neighbour made it wait. The tester `t5-purges`, a model, then showed that a purge which waits forgets what it has spared, and deletes the data of a neighbour that was
  dropped without a purge meanwhile. That is worse than lost statistics, so the fix was undone. Purges that wait for the older reasons have that bug too.
- **Fix:** the catalog [purges only directories that were never shared](../purging-unshared-directories.md), and no purge waits.
- **Test:** `SparedFilesTest.aPurgeSparesStatisticsThatANeighbourHadInABackup` and `aPurgeBesideABackupSparesADroppedNeighbourThatHasLostASnapshot`.
