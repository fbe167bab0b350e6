# Unregister and register land a commit that had failed

- **Found by** the tester `v-restore`, a model, on real processes. 60f72f1d has it too. It is BR25 by another route.
- **Showed:** append three times, pause storage, send a rollback to the first snapshot, kill the node a second later, and resume storage. A load shows that the rollback did not land.
  Drop the table without a purge: the rollback's resend gets 404. A register of the newest file in the folder then got 200, and the table had lost two of its three files.
- **Cause:** `Drops` writes no file if the head has a whole one, so the failed commit's file stays the newest. It has every head, so `Predecessors` passes it.
- **Fix:** [a table's last file outnumbers the others, and a register refuses one past it](../lossy-registers.md#files-that-were-never-the-table).
- **Test:** `LastFileTest.aRollbackThatFailedDoesNotLandByADropAndARegister` and `theLastFileOutnumbersThoseOfFailedAndUndoneCommits`.
