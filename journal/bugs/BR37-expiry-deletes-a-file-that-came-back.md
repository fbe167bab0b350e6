# BR37: a stock expiry deleted a live file that had been added again

**Found by** a model that tested 60f72f1d with stock Java 1.12, and with PyIceberg and Trino.

**How it showed.** A file was added, deleted and added again. An expiry by age then deleted it from storage, and scans failed.

**Cause.** If only main's ancestors expire, the library deletes every file that they removed. The catalog steered it to its other clean-up
only on format 3, for deletion vectors, and for the oldest snapshot that stayed.

**Fix.** The same rule now covers every file (`SparedSnapshot`, `LiveRemovals`). When the library sends an expiry, the catalog reads what the expiring snapshots
mark as deleted. It looks for those files in the oldest snapshot that stays and in the heads, and for data files also among later removals. On a match, or in doubt,
it keeps one snapshot back. Manifests decide, so tables that an earlier release wrote or that were registered need no step. Before 1.10, the tag `waybill-head` already did this job.
[An anchor](../the-anchor.md) was built first, and did more harm than good.

The first version of the search gave up on any table that keeps hundreds of overwrites, and would have kept a snapshot back at every other expiry there.
So a data file is cleared without a search if its note, which lasts a day, ends with its removal.

**Tests.** `ReaddedFilesTest`. Its plain cases in three formats and its registered table failed without the fix. Both scripts hold, and the file is taken back in both.

**A file that came back between an expiry's commit and its deletions** was lost too. The commit now notes the data files that it frees, and they get 422 for an hour (`DoomedFiles`).
`aFileThatAnExpiryIsAboutToDeleteDoesNotComeBack` failed before. That costs a note for each file, up to 100,000, and the wait applies even if the engine skips its clean-up. A slower or larger expiry is not covered.

**Still open.**

- An expiry in a transaction deletes before the catalog hears of it (`anExpiryInATransactionKeepsIt`).
- An expiry that overlaps another can still take such a file, as for vectors ([BR38](BR38-overtaken-expiry.md)).
- By reading: a delete file that came back and was removed again is missed if only snapshots between the oldest and the head have it.

**Cost.** A stock expiry's commit reads manifests on every format. That was not measured. Where a snapshot is kept back, the table gets the tag `waybill-head`,
and that snapshot's files stay until a later expiry. If it is the last to go, the dead files that it removed become orphans. A large table pays this
even if no file came back, and so does Spark's procedure, whose request looks the same. Nothing new is stored.
