# What a tester found in the first fixes of the guards

- **Found by** the tester `t-deletion`, a model, within half an hour of the fixes for G1 and M11. Five of the seven were new with them.

| Showed | Cause | Fix |
| --- | --- | --- |
| A branch at an old snapshot made main refuse a file that it had deleted | A gain was noted at a snapshot, which main descends from too, and main's older delete had no note | A gain has no place in history. It only makes `OldFiles` look in the branch's manifests |
| Rows doubled after a publish and a partial rollback | The gain was noted at a head that main then left | The same |
| A false 422 with a receipt, across a hole in a registered history | An unknown answer counted as live | The same search decides |
| Making a branch stalled its table for 2 s | 100,000 notes were written under its lock | 20,000 at most. Files past that are not guarded |
| No rollback while storage failed on the head's list | The list was read to find what the branch gains | Without it every file counts as gained |
| Rows doubled after registering a table that PyIceberg had rewritten | Its DELETED entry names the snapshot that added the file | Any such entry in a snapshot's own manifest counts |
| After one commit from a fast clock, a read "as of now" missed later appends | The log took the time of a snapshot that followed its parent | The log takes the node's own time |

- **Tests:** `GainedFilesTest` and `SnapshotLogTest.aFastClockDatesNothingInTheFuture`. The stall has none.
- **Cost:** each commit reads one more note twice. For a day after a gain or a register, it also looks each of its files up once more.

The tester `t-late2`, a model, then found four faults in those fixes.

| Showed | Fix |
| --- | --- |
| A published file's 422 had no receipt, and a table of over 100,000 files refused one that was published and rolled back | A file whose own event shows it in the destination only has that event renewed, so it needs no search |
| A gained file got 409 in a commit that was refused before any search | A conflict is a 422 if one of its files is in doubt |
| One request rolled back and added a day-old file that this brought back, and the rows doubled | Not fixed. `GainedFilesTest.aRequestThatRollsBackCannotAddAFileThatThisBringsBack` is expected to fail |
