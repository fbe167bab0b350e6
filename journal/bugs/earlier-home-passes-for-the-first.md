# A location that was once the cluster's first passed for its first

- **Found by** a tester, a model, who changed the nodes' first location and then restored a staging copy with no option.
- **Showed:** in one run `warehouse` went from `lake` to `new, lake`, and the copy mapped `new` and shared `lake`. The restore halted the running cluster, and the copy lacked the last acknowledged append. In another the cluster had moved from `old` to `new`, and the copy was restored in `old`. It took a further warehouse with no wait, and fourteen keys got 200 from both clusters.
- **Cause:** marks and claims stay in a home that the cluster has left, and nothing said which home was the last.
- **The same mistake elsewhere,** by reading: such a copy could use a mirror's login to change its source, a promotion called a cluster fenced through a home that it had left, and a cluster that was gone back to halted its successor without seeing whether it ran.
- **Fix:** [the home's moves are counted](../claims.md#a-home-that-moves), and all of these go by the last.
- **Tests:** `CopyBesideLiveTest.aLocationThatIsNoLongerTheLiveClustersFirstDoesNotPassForItWhateverTheBackupSays`, `LocationClaimTest.aRestoreInAHomeThatTheClusterHasLeftInheritsNothing` and the four after it, `PromotionTest.aHomeThatTheClusterHasLeftIsNoFence`, `MirrorsTest.aRestoreInAHomeThatTheClusterHasLeftIsACopy`, `HomeNoteTest` and `FirstLocationsTest`.
- **Cost:** a restore that leaves out the last home needs `--old-cluster-stopped`. One from a cluster whose nodes had two homes needs both, and `--adopt` for each further warehouse.
