# An unreadable idle branch turns main's conflicts into 503

- **Found by** a model that checked 39af1ae8 with PyIceberg. It is a regression of that commit, and open.
- **Steps:** register a table that has a second branch, and have storage deny the node that branch's manifest list. Overwrite main, and then overwrite it from a stale table object.
- **Showed:** the first overwrite lands. The second raises `CommitStateUnknownException`, "Storage failed on" that list. With f14277df, or without the denial, it gets its 409.
- **Cause:** on a table that is registered or over a day old, `OtherBranches.requireNoneHas` needs a census of each branch before a conflict is answered, and storage's error escapes from it.
- **Suggested fix:** if storage refuses that census, give the 409 to a commit whose files storage dates within 12 hours, as `RefusalGuard.requireInNoOlderSnapshot` does for a failed validation.
  To skip the branch would reopen [BR41](BR41-refusal-invites-a-harmful-clean-up.md).
- **Test:** `CleanUpGuardLimitsTest.aRacedWriteToMainGetsItsConflictWhileStorageRefusesAnIdleBranch`, an expected failure.
