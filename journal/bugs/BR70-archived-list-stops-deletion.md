# BR70: one archived list stops all deletion

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.** A table was registered with an old manifest list in an archive tier. Another, managed table still had its erased file after 200 s, despite `beside-unreadable.enabled`.
Without the archived list it went after 88 s. `table garbage` got a 503 that named no table.

**Cause.** `HistoryWalk.read` takes only a `Refusal` for an unreadable file. A `StorageException` ends each survey, so the table stays in `Footprint.unknown`, for which every deletion waits.

**Fix.** The survey goes on past a [refused](../refused-files.md) file, and notes the table as unreadable for now. `beside-unreadable.enabled` then works, the catalog's own garbage goes,
and a dry run has the node log the table and the file. The note goes at the first survey after a thaw.

**Cost.** Without that setting, other tables' collection and purges still wait, since the list may name their files.

**Test.** `StalledDeletionTest.anArchivedListHoldsUpNoOtherTable`, `deletionWaitsForAnotherTablesArchivedListToThaw` and `anArchivedListKeepsOnlyItsOwnFilesAndOnlyUntilItIsThawed`.
