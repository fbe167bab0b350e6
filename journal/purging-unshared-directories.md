# A purge deletes only where nobody else has been

## The problem

A purge [used to read all that its neighbours named](deleting-files.md), and deleted the rest. That is a proof that no
other table needs a file, and the proof kept failing: it had to cover backups, dropped tables and lists that could not
be read, and its premises changed while the purge waited. Each repair bred the next bug.

| Repair | What it broke |
| --- | --- |
| Delete nothing while a backup is held, if a neighbour has lost a snapshot | [With nightly backups the purge never ran](bugs/O2-backup-cancels-a-purge.md) |
| Note since when each file was unnamed, and run again after the next backup | The second run had forgotten a neighbour that was erased meanwhile, and deleted its data |
| Make every neighbour cause that wait | [The same bug, more often](bugs/purge-takes-a-backups-statistics.md), so it was undone, and a backup's statistics could still be lost |

## Options

| Option | Outcome |
| --- | --- |
| Remember what each run has spared | A row for each file, and a fourth repair of the same proof. Not built |
| Spare a directory only while another table is entered in it | Safe for backups, since no table is erased while a held backup has it. But a table that was dropped without a purge, to be registered elsewhere, would lose its files to a later purge beside it. Not built |
| Spare a directory that was ever shared | Chosen |

The index of directories already knew who is where. It forgot a table when that was erased, so now the erasure leaves a
marker in each directory that was shared. A purge asks the index before each batch of 500 files, and again once the
batch is locked. It is decided once, and reads no file of another table.

**A wrong guess** was to reuse the marker of unregistered tables. That one also stops expiry from deleting in a metadata
directory, so a table that was registered over itself would have kept its old lists for ever
(`SparedFilesTest.expiryStillDeletesForATableThatWasRegisteredOverItself`). The new marker has an id of its own, which only purges heed.

## Upgrades

6335daf left no marker for a neighbour that it erased, unless that had been unregistered and shared a file. It would
itself have purged beside such a neighbour, so nothing more is deleted than before. The exception is a purge that it had
postponed, whose neighbour may be gone by now. Its row says so, and such a purge now deletes nothing. The rows that it
kept for single files are ignored. Its nodes read the new marker as a table without rows, and at most spare more.

## What it costs

- A job that purges a table and creates it again at one chosen location frees nothing. The first design rejected this rule for that reason.
- A table with one file directly in a namespace's directory, or in the warehouse's, shares every directory below it.
- A table that was registered within 25 hours of its own drop or departure shares its directories with its earlier self.

All three leave only garbage, and the node logs the directories. No special case wins them back.
