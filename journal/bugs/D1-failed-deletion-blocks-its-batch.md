# One file that storage would not delete blocked commits of others

- **Found by** the tester `t-deletion`, a model. It was new with the marks for deletion.
- **Showed:** a new table at a purged location got 503 for a file name for as long as another file's DELETE failed.
- **Cause:** any failure kept all of a batch's marks, and each sweep renewed them.
- **Fix:** only the marks of deletions that are not known to be over stay.
- **Test:** `DeletionRacesTest.aDeletionThatFailsKeepsOnlyItsOwnFileLocked`.
