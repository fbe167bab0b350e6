# BR59: a restored table's first load expires history

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.**

- The first load of a restored table expires each snapshot that lacks a file, and the whole ones behind it. Bringing the file back a minute later does not undo that.
- A table that comes back still names statistics files that are gone.
- A backup on its node's file system shares table files with the node, so damage to one is damage to both.

**Cause.** The search mends a table unasked, and does not look for statistics. A backup is a RocksDB checkpoint, which is made of hard links.

**Fix.** A table is refused while any snapshot lacks a file. `table accept`, or `accept-loss=true` on a register, lets the search expire such snapshots.
The search removes lost statistics unasked, since they can be computed again. A save copies each file that has a second link, and is refused if that would fill the node's disk.

| Option for broken snapshots | Verdict |
| --- | --- |
| Serve them until `table accept` | Loads would name missing files |
| Ask only if a whole snapshot would go too | A bucket that is still being copied looks like an engine's expiry |
| Let a second accept mean "as it is" | Built first. A resent accept would then serve missing files |
| **Refuse until the files are back or the loss is accepted** | Chosen |

The first build only appended a byte to the row of an unchecked table. Conditions compare prefixes, so an accept on a node that lagged served the table as it was.
Seed 40 of the simulation found that. A takeover between the refusal and the accept had the same effect. These rows now have a prefix of their own.

**Cost.** After a restore, each table whose snapshots an engine has expired since the restore point waits for `table accept`, and is searched twice. A save on the node's file system writes the whole store once.
A node of 60f72f1d still expires unasked during a rolling upgrade.

**Test.** `UnsoundFilesTest.aLoadBeforeARestoredTablesFilesAreBackCostsNoWholeSnapshot`, `aTableThatComesBackNamesNoLostStatistics` and `aRegisteredTableNamesNoLostStatistics`,
`BackupsTest.damageToTheNodesFilesLeavesItsBackupWhole`, and `BrokenSnapshotsTest`. That class required the unasked expiry, and now accepts first, as the simulation's clients do.
