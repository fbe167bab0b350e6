# A 409 or 400 has a client delete a file that is in use

- **Found by** models, before 60f72f1d.
- **Showed:** a request gets 409 though a later one adds its file, or another branch has it. A failed validation gets 400 though a day-old snapshot has its file.
- **Cause:** Iceberg's library retries only after a 409, and only a read of all history would find an old snapshot's file. See [the design](../refusals-and-live-files.md).
- **Open,** rank 2.
- **Suggested fix, untried:** answer 422 in place of 400 once the notes no longer cover the history, which leaves orphans. A 422 in place of the 409 would fail every raced cherry-pick, so `CleanUpStatusTest` still requires that 409 in two cases.
- **Test:** `CleanUpStatusTest.aFileThatALateRequestAdds`, `UnseenLossesTest.aRefusalInvitesNoCleanUpOfAnotherBranchsFile` and `ValidatedCommitsTest.aConflictInvitesNoCleanUpOfAFileThatOnlyAnOldSnapshotHas`.
