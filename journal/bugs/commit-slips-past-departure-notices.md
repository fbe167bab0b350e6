# A commit during an unregister was not covered by its notices

- **Found by** the tester `t4-files`, a model.
- **Showed:** the commit added another table's file. After a restore, that table's purge deleted it.
- **Cause:** the directories were read once, before the notices were written.
- **Fix:** the last version is made only if the notices cover every directory that it rests on, undecided commits included.
- **Test:** `DepartedTablesTest.theNoticesCoverACommitThatLandsWhileTheyAreWritten`, `aTablesDirectoriesIncludeThoseOfACommitThatIsStillUndecided`.
- **Cost:** such an unregister gets 503, and its next try notes the new directory.
