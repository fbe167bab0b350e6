# Strict, turns, rebase and both, on the same traffic

`workloads/hot-stock.json`: one table, 40 stock writers with four retry policies, open loop, 30 timed seconds. "No turns"
is a build whose `Turns.beforeLoad` returns at once. Four clusters ran side by side on 8 vCPUs each, generator included,
at `d81a99d`.

| 61 offered a second, two runs | Commits/s | Gave up | Requests a commit | p99 ms |
| --- | --- | --- | --- | --- |
| Strict alone | 2.5, 2.7 | 96%, 87% | 8.1, 10.5 | never |
| Turns | 2.4, 3.1 | 96%, 94% | 7.6, 8.7 | never |
| Rebase | 62, 61 | 0 | 1.0 | 824, 159 |
| Both | 62, 61 | 0 | 1.0 | 627, 157 |

Only rebase carries this load. The strict rows are a retry storm: operations overlap and persist for 30 s, so about 1,800
race at once and use up the cores. The slow first runs of the last two rows shared the machine with two such storms, but
so did the fast second ones, and we have no explanation beyond the host.

| 21 offered a second, one run | Commits/s | Gave up | Requests a commit | p99 ms |
| --- | --- | --- | --- | --- |
| Strict alone | 21 | 0 | 3.0 | 17,070 |
| Turns, at `d81a99d` | 9.2 | 19% | 16.5 | never |
| Turns, at `ab3cd77` | 21 | 0 | 1.8 | 4,061 |

We expected turns to help at once. They first did harm, under a load in which one worker has several operations under
way. After the fix (see [turns.md](turns.md)) they cut the p99 to a quarter. The 61/s strict rows were not run again.

These runs also found that `hot-native-1000.json` collapsed to 153 commits/s, with the cluster on 6 of its 8
vCPUs. The cause was a lock convoy in the table's owner. With that fixed, and 16 vCPUs, it holds 1,010/s at a p99 of 33 ms.
