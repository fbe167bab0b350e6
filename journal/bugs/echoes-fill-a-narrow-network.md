# Echoes fill a very narrow network

- **Found by** the tester `t2-record`, a model, at f14277df. It came with [the fix of partial cuts](../partial-cuts.md), which is kept since the bug that it ended stopped the cluster.
- **Showed:** with all traffic between three nodes held to 150 kB/s for 25 s, 9 to 41% of 18 slow writers' appends failed, in seven spells. On 60f72f1d it was 0 to 2%, and at 600 kB/s none.
- **Cause,** from reading: six echoes of 10 kB each way take 120 kB/s. After a failure the next comes in 100 ms, on a new connection, so congestion adds echoes.
- **Fix:** an echo is as large as the largest message since the last, or as all of them up to 2 kB. One in 30 s has 10 kB, and one a second while the peer reports a cut, where it was ten.
- **Rejected:** taking a large call's success for an echo. It speaks for one direction only.
- **Cost:** a link that carries no large message shows a wrong MTU after up to 30 s, where it was 1 s.
- **Test:** `PartialCutTest.anIdleNodeLeavesANarrowLinkFree`. It measures the cause, and does not narrow a link.

## No margin

`anIdleNodeLeavesANarrowLinkFree` later failed twice, with 603 and 604 KB against its limit of 600. We first blamed a busy machine, but the second time was on a quiet one.
A count of frames showed that an idle follower sent 7.6 KB a second, and over half of that was still surveys. Its start took 97 KB and each round of full echoes 40 KB, so the test passed only if the second such round fell after its end.
A node that has no doubts now surveys every 300 ms, where it did every 200. The test is unchanged.
