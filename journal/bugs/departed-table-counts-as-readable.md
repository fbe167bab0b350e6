# A table that had left counted as readable, and the collector deleted its live file

- **Found by** the tester `v2-storage`, a model, on two catalogs. It showed in two runs of two. It came with [the second survey](expired-list-stays-unreadable.md), and was never released.
- **Showed:** an old snapshot of `b` had a manifest outside the warehouse, which named a file of the managed table `a`. `b` was unregistered. Its new catalog rolled back to that snapshot,
  appended and expired it. About a minute later the first catalog deleted the file.
- **Cause:** a survey took a list that is gone for one that names nothing. The rows of a table that has left stand still, so the snapshots that inherited the list's files are not among them.
- **Fix:** `Footprints.surveyAgain` leaves the note as it is if any list or manifest is gone. A first survey had the same mistake, for a registered table that was dropped without a purge
  before it had been read. It now notes such a table as unreadable if a file is gone.
- **Test:** `VanishedListsTest`, for an unregister, a drop, and a drop before the first survey.
- **Cost:** an unreadable table that retains a snapshot with a missing file holds deletions back until that snapshot expires.
  If a registered table is unregistered in the day before an upgrade that surveys it, and has lost a list by then, deletions stop for good.
- **Other option:** never lift the note of a dropped table. That needs a condition against a drop during the survey, and misses a table that has its name again after a restore.
  It would also stop all deletion for good after a denial that ends an hour after the unregister.
- **Unchanged:** a table that was dropped without a purge holds nothing back once it is erased, 25 hours later. Only an unregister says that it lives on.
