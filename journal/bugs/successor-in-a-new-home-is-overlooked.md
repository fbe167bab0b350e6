# A cluster whose first location was out of sight passed for stopped

- **Found by** a tester, a model, on real processes, before any release had notes of homes.
- **Showed, first:** the followed cluster was restored with `warehouse = new, lake`. The standby saw no problem, and a promotion with no option said "fenced". The successor ran on, five acknowledged appends were missing, and five keys got 200 from both.
- **Showed, second:** staging was restored on copies of both locations, and later again with `lake` shared. That halted the live cluster.
- **Cause:** a successor counted only if it had marks, which lie in its home alone. And a notice counted in any location, though the first restore had left it in a copy that the live cluster never reads.
- **The same mistake elsewhere,** by reading: a fence that was owed left out a successor that the promotion could not see, and only the followed cluster's home was required.
- **Fix:** [one rule for both](../claims.md#what-shows-that-a-cluster-has-run-or-was-replaced). A promotion also fences whoever has claimed an epoch.
- **Tests:** `HomeNoteTest.aNoticeCountsOnlyInAPlaceWhereItsClusterHasLeftANote`, and `PromotionTest.aSuccessorWhoseHomeIsNewIsNamedAndNeverCalledFenced` with the three after it.
- **Cost:** `--old-cluster-stopped` is needed after a restore in the old region that never started, and after a failed promotion whose claim has replicated back there. A restore needs it once if it shares a location with a replaced cluster that got no notice there.
