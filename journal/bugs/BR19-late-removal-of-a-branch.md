# Stock Java's removal of a branch discards a commit that it never saw

- **Found by** models, before 60f72f1d, by reading.
- **Showed:** in process, an expiry planned to remove an aged branch, which then got a commit and a longer retention. Sent 30 hours later, the expiry removed it, and no ref kept the commit.
- **Cause:** the library asserts nothing about a ref that it removes, and the catalog doubts such a plan only for a day.
- **Fix:** every removal that a plan from the last day would explain gets 409, a newly forked branch's too. That a branch was ever in doubt is now kept for good, and its later removal lands with a tag that keeps the head for a week.
  So does a removal beside the start of another branch, which may be a late rename.
- **Rejected:** a tag for every unasserted removal, since no stale plan explains the others and each `DROP BRANCH` would leave one. A 409 for good, since stock Spark could then never simply drop such a branch.
- **Cost:** for a day, stock Java cannot drop an unpublished branch that was forked beside another, or from a snapshot past its `max-ref-age-ms`, unless it tags the head first. Each such branch's name keeps a row.
- **Left:** a request that is over a day late still removes the branch, and someone must notice within the week. It has the same bytes as a deliberate drop.
- **Test:** `UnseenLossesTest.anExpiryThatArrivesADayLateKeepsTheCommitThatItMissed`, and in `DroppedBranchesTest`, `anExpiryKeepsANewBranchOfAnIdleTableThatWasWrittenMeanwhile` and `aRenameThatArrivesADayLateKeepsTheCommitThatItMissed`.
