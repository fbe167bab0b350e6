# After a register, an expired run landed twice

- **Found by** the tester `t4-turns`, a model. The fixer, a model too, found the last three rows by reading, and showed them in tests only.

| Showed | Cause | Fix | Test in `RegisteredRunsTest` |
| --- | --- | --- | --- |
| 16 newer tags or branches had outlived their parents | Only the newest 16 such snapshots inherited anything | Main and the other branches come first. What the rest descend from is refused | `anIdleBranchsLastRunThoughManyNewerTagsHaveOutlivedTheirParents`, `anOldTagsRunIsRefusedOnABranchThatStartsThere` |
| An earlier register had inherited the run | Only latest landings were read, and none led back to it | `InheritedRuns` also takes the original's unplaced numbers | `aRunThatAnEarlierRegisterInheritedFromATableThatIsNowErased`, `alsoIfThatKnewOnlyItsNumber` |
| The register dropped the oldest snapshot for its missing list | Its child did not count as having outlived its parent | It does | `aRunBehindASnapshotThatTheRegisterDropsForItsMissingList` |
| The file showed the run on another branch | That landing passed for its only one | A record is whole only if the original's had no other | `aBranchsExpiredRunIsRefusedThoughTheFileShowsItOnAnotherBranch` |
| The inherited run then landed in a history of its own | A run above all latest landings got a whole record, though it was unplaced | `Runs.record` asks the unplaced numbers too | `andItStaysRefusedOnceItHasLandedInAHistoryOfItsOwn` |

- **Cost:** an unplaced number gets 422 on every branch with expired history, also one that lacks it. If the rest lie on over 16 lines
  of the original, that is each writer's every number so far. A commit of a run reads two more rows. Nothing new is stored.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). The highest numbers now outlive the table, under its UUID.
