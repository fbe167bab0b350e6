# Echoes fill a very narrow network

- **Found by** the tester `t2-record`, a model, at f14277df. It came with [the fix of partial cuts](../partial-cuts.md), which is kept since the bug that it ended stopped the cluster.
- **Showed:** with all traffic between three nodes held to 150 kB/s for 25 s, 9 to 41% of 18 slow writers' appends failed, in seven spells. On 60f72f1d it was 0 to 2%, and at 600 kB/s none.
- **Cause,** from reading: six echoes of 10 kB each way take 120 kB/s. After a failure the next comes in 100 ms, on a new connection, so congestion adds echoes.
- **Fix:** an echo is as large as the largest message since the last, or as all of them up to 2 kB. One in 30 s has 10 kB, and one a second while the peer reports a cut, where it was ten.
- **Rejected:** taking a large call's success for an echo. It speaks for one direction only.
- **Cost:** a link that carries no large message shows a wrong MTU after up to 30 s, where it was 1 s.
- **Test:** `PartialCutTest.anIdleNodeLeavesANarrowLinkFree`. It measures the cause, and does not narrow a link.
