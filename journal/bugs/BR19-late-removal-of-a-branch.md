# Stock Java's removal of a branch discards a commit that it never saw

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, an expiry planned to remove an aged branch, which then got a commit and a longer retention. Sent 30 hours later, the expiry removed it, and no ref kept the commit.
- **Cause:** the library asserts nothing about a ref that it removes, and the catalog doubts such a plan only for a day.
- **Fix:** that a branch was ever in doubt is now kept for good, and its later removal lands with a tag that keeps the head for a week.
  So does a removal beside the start of another branch, which may be a late rename.
- **Rejected:** a tag for every unasserted removal, since no stale plan explains the others and each `DROP BRANCH` would leave one. A 409 for good, since stock Spark could then never simply drop such a branch.
  A 409 for a newly forked branch was tried and [undone](spark-cannot-drop-a-branch.md).
- **Cost:** each such branch's name keeps a row.
- **Left:** a request that is over a day late, or that missed a newly forked branch's first commit, still removes the branch, and someone must notice within the week. It has the same bytes as a deliberate drop.
- **Test:** `UnseenLossesTest.anExpiryThatArrivesADayLateKeepsTheCommitThatItMissed`, and in `DroppedBranchesTest`, `anExpiryKeepsTheCommitThatANewBranchOfAnIdleTableGotMeanwhile` and `aRenameThatArrivesADayLateKeepsTheCommitThatItMissed`.
