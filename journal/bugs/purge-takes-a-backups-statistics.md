# A purge took statistics that a backup named

- **Found by:** the tester `t5-operator`, a model, on real nodes.
- **Showed:** a neighbour replaced its statistics after a backup. 14 hours later a purge deleted the old file.
- **Cause:** a purge waited for the next backup only if a neighbour had lost a snapshot or had its UUID.
- **Fix:** that test is removed. Any neighbour makes it wait.
- **Test:** `SparedFilesTest.aPurgeSparesStatisticsThatANeighbourHadInABackup`, which failed without the fix.
- **Cost:** more purges end a backup later.
