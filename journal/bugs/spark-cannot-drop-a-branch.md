# Stock Spark cannot drop a branch

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** with no rival, `DROP BRANCH` got 409 for a day: for one of two audit branches, even once it was published, for a branch forked from a snapshot about as old as its `RETAIN`, and for one that reused a dropped twin's name.
- **Cause:** [the fix of late removals](BR19-late-removal-of-a-branch.md) refused every removal that a stale plan would explain. For a newly forked branch, the plain drop is that request.
- **Fix:** that part is undone. The drop lands, and a tag keeps the head for a week. The tags for late requests stay. The old bug is the lesser one: it needs a race, and its commit can be restored.
- **Left:** an expiry or a rename that missed such a branch's first commit still removes the branch. No rule can refuse it and let the plain drop land, since the two requests are the same.
- **Test:** `DroppedBranchesTest.aDropOfOneOfTwoNewBranchesLandsAtOnceAndItsTagKeepsTheFiles` and `StalePlansTest.anAuditBranchOfAnIdleTableCanBeDroppedAtOnce`. They and two tests of renames again assert what they did at f14277df.
  `DroppedBranchesTest.anExpiryKeepsANewBranchOfAnIdleTableThatWasWrittenMeanwhile` is expected to fail.
