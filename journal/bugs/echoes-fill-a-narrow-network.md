# Echoes fill a very narrow network

**Open,** rank 3.

- **Found by** the tester `t2-record`, a model, at f14277df. It came with [the fix of partial cuts](../partial-cuts.md), which is kept since the bug that it ended stopped the cluster.
- **Showed:** with all traffic between three nodes held to 150 kB/s for 25 s, 9 to 41% of 18 slow writers' appends failed, in seven spells. On 60f72f1d it was 0 to 2%, and at 600 kB/s none.
- **Cause,** from reading: six echoes of 10 kB each way take 120 kB/s. After a failure the next comes in 100 ms, on a new connection, so congestion adds echoes.
- **Suggested fix, not tried:** back off after failures, and take a large call that has lately succeeded in place of an echo.
- **Test:** `PartialCutTest.anIdleNodeLeavesANarrowLinkFree` is expected to fail. It measures the cause, and does not narrow a link.
