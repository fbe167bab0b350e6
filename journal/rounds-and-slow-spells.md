# Longer rounds, and elections in slow spells

All runs were on a shared 32-vCPU machine whose host withheld CPU. Versions that are compared ran **at the same time** on the same cores, once each. So the figures show a direction, and are not fit for the manual.

## What the ledger costs

Three nodes at 0.2 of the peak with slow blobs used 5.8 cores, 1.1 of them for the compiler. The machine was saturated. Shares are of all samples.

| Part | Share |
| --- | --- |
| The threads of the Raft port, forwarded requests included | 7.2% |
| Writing the log | 1.4% |
| Applying; writing the store; flushing it | 1.1%; 1.2%; 0.4% |
| Callers' reads of rows; of notes | 2.5%; 0.65% |
| `Invariant` and `checkState` | 0.06% |

The profile is flat: a round is some 27 wake-ups on cold caches, and no function stands out. So the lever is the number of rounds. I had suspected the checks, wrongly.
Once the rest of the node had been made cheaper, and before the changes below, Raft's threads were 30% of it.

## Pauses

`LogBenchmark` with `-DmarkMillis=25`, four clusters on twelve cores. Cores are those of the three nodes' log, network and applying threads. 2,300 commands a second is 0.4 of the peak.

| Pause after n items, ms | Cores at 300/s | At 2,300/s | At 5,800/s | A follower's p50 at 2,300/s: command; read |
| --- | --- | --- | --- | --- |
| n, up to 2, as before | 1.11 | 2.25 | 1.92 | 9.8; 2.4 |
| The same, with overlapping parcels, as in both below | 1.04 | 2.19 | 2.01 | 8.7; 2.3 |
| 1 + n/2, up to 5 | 1.08 | 1.62 | 1.61 | 11.3; 4.0 |
| **2n - 1, up to 5** | 1.16 | 1.55 | 1.54 | 13.4; 4.2 |

The benchmark sends far fewer reads at 5,800/s, and the cores were nearly full there. Closed-loop writers on fast storage would feel 4 ms, so the limit is a fifth of the time that a background mark takes, from 2 to 5 ms.
Fast storage therefore gains nothing. The last row ran with a fixed 5 ms, which is what that rule gives at 25 ms.

Not built: [stamps](set-aside/cheap-rounds.md), which would need a second protocol beside that of 6335daf, and `DirectAppend`. Nor a leader's read that asks one follower instead of two. Those are the next steps.

## With a voter out

Only four parcels could be in flight. They left within 8 ms, and the next commands waited for those marks before their own. The limit is now 256 parcels or 4 MB. That alone took the p50 at 2,300/s from 52-55 to 44-45 ms, with marks of 25 ms.
It also raised the log's cores from 1.37 to 1.68, since the old limit had paced the rounds by accident. With the longer pauses it is 49 ms and 1.32.

By reading, each notice of a commit and each question of a read dialled a dead peer anew. And incoming connections took threads in turn, so after a few restarts heartbeats could share one with forwarded requests. Both are changed, and neither gain was measured by itself.

Beside a follower that is frozen for 200 ms in every 400, the p99 at 300/s is 44-46 ms, against 52-63. That is the grace of 10 ms and one mark.

Marks still race a voter that lags by 10 ms. On saturated machines that was 50 to 70 deletions a second, and by inference as many writes. At 840 commits a second that is 0.14 requests a commit. I left it, since a longer grace would cost every commit beside a slow voter.

## Elections

A fixed timeout takes a node's own pause for the others' silence. `ElectionTimeout` follows [the patience that was set aside](set-aside/failover.md#patience-that-grows). A follower learns only from its own pauses, so healthy ones still replace a slow leader.
A pause of over twice the timeout is outlasted once, up to six timeouts, and teaches nothing.

| | Before | After |
| --- | --- | --- |
| Elections in 14 s, with all nodes frozen for 700 ms in every 1,400 | 8 | 0 |
| Commit p50; p99 then, ms | 62-66; 1,170 | 9-13; 750 |
| Gap when the leader is frozen just after that spell, ms | 570-580 | 1,200 |
| Gap when it is frozen or cut off otherwise | 540-620 | 520-670 |
| Gap when it is deaf, 11 times | 500-670 | 550-710 |
| Trials of those 11 that took two terms | 0 | 1, unexplained |
| Elections in `bench` at 0.08 of the peak, two cold clusters starving each other | 10 | 0 |
| Operations that gave up there | 34 | 5 |

Both of those `bench` runs collapsed, with a p50 of seconds, and the generator limited them. They broke no promise, and say nothing about CPU.
A restart of all nodes under load was started for both versions, and ran out of its time before it reported.

A follower that returned after 10 s at 1,500 commands a second caused no election, and no gap over 73 ms. So catching up is unchanged. That is one run, at a quarter of the peak.
