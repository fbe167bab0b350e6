# An unreadable idle branch turns main's conflicts into 503

- **Found by** a model that checked 39af1ae8 with PyIceberg. It is a regression of that commit.
- **Steps:** register a table that has a second branch, and have storage deny the node that branch's manifest list. Overwrite main, and then overwrite it from a stale table object.
- **Showed:** the first overwrite lands. The second raises `CommitStateUnknownException`, "Storage failed on" that list. With f14277df, or without the denial, it gets its 409.
- **Cause:** on a table that is registered or over a day old, `OtherBranches.requireNoneHas` needs a census of each branch before a conflict is answered, and storage's error escapes from it.
- **Fix:** if storage refuses that census, a standard commit gets its 409 if storage dates its files within 12 hours, and after the branch's head. The second condition is for
  a registered table, whose files have no notes. Other files, and a strict request to the append endpoint, still get 503.
- **Not taken:** skipping the branch, which would reopen [BR41](BR41-refusal-invites-a-harmful-clean-up.md), or asking for the dates first, which costs a request for each file at each conflict.
- **Test:** `CleanUpStatusTest.whileStorageRefusesAnIdleBranchOnlyNewFilesGetTheirConflict`. The expected failure that it replaces had a storage without dates,
  where nothing tells the loser's file from one of the branch's.
