# BR59: a restored table's first load expires history

**Open,** rank 2.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.**

- The first load of a restored table expires each snapshot that lacks a file, and the whole ones behind it. Bringing the file back a minute later does not undo that.
- A table that comes back still names statistics files that are gone.
- A backup on its node's file system shares table files with the node, so damage to one is damage to both.

**Cause.** The search mends a table unasked, and does not look for statistics. A backup is a RocksDB checkpoint, which is made of hard links.

**Suggested fix, not tried.** Serve the table, but expire its broken snapshots only on `table accept`. Have the search remove lost statistics. Copy a backup's files.
`BrokenSnapshotsTest` requires the unasked expiry, and would have to accept first.

**Test.** `UnsoundFilesTest.aLoadBeforeARestoredTablesFilesAreBackCostsNoWholeSnapshot` and `aTableThatComesBackNamesNoLostStatistics`, and `BackupsTest.damageToTheNodesFilesLeavesItsBackupWhole`.
