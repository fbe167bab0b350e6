# After a promotion, rows that a job had moved were in neither table

- **Found by** a tester, a model, who read it in the manual.
- **Showed:** the insert's file was late, and the delete from the other table had all of its own.
- **Cause:** nothing tied commits to different tables, but for drops and renames.
- **Fix:** a commit that may remove rows rests on its principal's earlier changes.
- **Tests:** `StandbyTest.aRemovalOfRowsIsGivenUpWithTheCommitThatMovedThem`, which fails without it, `PrecedenceTest` and `RegionTest`.
- **Cost:** [up to a fifth more commits are given up](../standby-and-its-files.md#removals-of-rows), and far more if a shared principal's file never comes.
- **A second fix,** for a move by two principals, or between two warehouses without authentication: a removal also rests on everyone's changes of the last minute. `StandbyTest.aMoveBetweenWarehousesWithoutPrincipalsIsGivenUpWhole` failed without it. It costs a table with removals up to a minute more.
- **Open:** such a move whose copy is older than that. [No rule closes it](../standby-and-its-files.md#no-rule-can-tell) without giving up every team's removals since. `StandbyTest.soIsOneWhoseCopyHasLongLackedItsFile` is expected to fail.
