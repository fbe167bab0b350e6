# A 409 or 400 has a client delete a file that is in use

- **Found by** models, before 60f72f1d.
- **Showed:** a request gets 409 though a later one adds its file, or another branch has it. A failed validation gets 400 though a day-old snapshot has its file.
- **Cause:** Iceberg's library retries only after a 409, and only a read of all history would find an old snapshot's file. See [the design](../refusals-and-live-files.md).
- **Fix:** a conflict follows the rule of the other refusals, and becomes 422 if any snapshot added or removed one of its files in the last day. It is also compared
  with the censuses of up to eight branches (`OtherBranches`). Only a cherry-pick is exempt, since its sender wrote no file.
  On a table over a day old, a failed validation gets 400 only if storage dates each of its files within 12 hours, so that any snapshot with one has left a note.
- **Test:** `UnseenLossesTest.aRefusalInvitesNoCleanUpOfAnotherBranchsFile` and `ValidatedCommitsTest.aConflictInvitesNoCleanUpOfAFileThatOnlyAnOldSnapshotHas`, both expected failures before.
  Five tests in `CleanUpStatusTest`, `RerunsTest` and `FileGuardLimitsTest` had required the 409, and now require 422.
- **Cost,** not timed: a raced commit that moves a file or brings one back must be run again by its caller. A day's first conflict waits for other branches' censuses.
  A failed validation on an old table takes a listing for each file, and gets 422 if storage cannot list or it has over 10,000.
- **Rejected:** 422 for every failed validation on an old table, which would take `ValidationException` from nearly every MERGE. Dating the files of each 409 too
  would add a listing for each file to the hottest path, and refuse every raced import of old files.
- **Open:** a 409 for a day-old file that no branch's head has (`aFileThatOnlyATagHasHadForOverADayInAConflict`). A census of all history would close it, and was not tried.

## A late request has no fix

Request A gets 409, and request B then adds the same file (`aFileThatALateRequestAdds`). Either B is another job's, and A's sender deletes the file, or B is that sender's own rerun.
A rerun has a new key and a new snapshot id, so the bytes are the same. To refuse B is to refuse every such rerun. To withhold A's 409 is to withhold them all, since B has yet to be sent.
