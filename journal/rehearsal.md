# Rehearsing for a hot table

## The problem

[The soak from nothing](minor-rounds.md#measured) failed with a p99 of 8 s, when the killed owner came back and took the table. We ran it again on six cores, of which the host took 40%, and read the nodes' slow commits.

| Event | Commits over 400 ms | The slowest | Where the time went |
| --- | --- | --- | --- |
| The owner's kill | About 540 | 5.2 s | The next owner had never served a commit. Its first ones spent 1.3 to 1.5 s before the table's lock, and the backlog then drained at about 100 a second |
| Its return | About 250 | 1.8 s | The same, with up to 0.8 s before the lock |

The cause is cold code, and not the table's state. A table's builds run one at a time, and at about 8 ms each that leaves little over 60 a second. In the runs below, a new cluster's first owner was 4 to 6 s behind for 25 s.
We had relied on a returning node's [small first weight](cold-start.md#what-was-left) to warm it. That works with thousands of tables. One table comes whole, and until then the node has served nothing.

| Option | Verdict |
| --- | --- |
| Leave a hot table where it is after a return | No. Owners follow from the weights alone, which clients and the balancer share. And the next kill would meet the cold node |
| Send the next owner a share of the table's commits | No. Two owners undo each other's queues |
| [The JVM's ahead-of-time cache](restart.md) | It helps beside this, where an operator has made it. It holds no compiled code |
| **Run commits on a catalog in memory** | Chosen. It was [rejected for every start](cold-start.md#what-was-left), so it runs only on a node that may get a hot table, in the background, and only until it has had 1,000 commits, real or not |

It has since been made to run [at every restart](power-cut.md) too.

The scratch catalog has its own ledger, storage and caches, so it can change no answer. It runs the append endpoint and loads. A standard commit's own checks, HTTP and the S3 client stay as cold as they were.

## Measured

One table with 60 appends a second on slow storage, for 105 s after the warm-up, with a follower and then the leader killed for 8 s. The first kill hit the owner in both runs.
The same build ran with and without the rehearsal, side by side and once, each with its generator on three cores.

| | Without | With |
| --- | --- | --- |
| p99, ms | 1,886 | 594 |
| The slowest, ms | 2,251 | 1,086 |
| The gap at the owner's kill, ms | 1,642 | 502 |

On those full cores the returning node had rehearsed 715 commits when real ones took over.

## The soak

**A run of 22 minutes from nothing failed, on its files.** It had six cores of its own on a busy machine, and three kills each of upkeep and the owner. No commit took over 705 ms.

| Halves | Commits' p99, ms | Query, s | Live files | Objects | Storage, MB |
| --- | --- | --- | --- | --- | --- |
| Minutes 8 to 15 | 205 | 2.4 | 2,279 | 61,876 | 174 |
| Minutes 15 to 22 | 212 | 3.2 | **5,014** | 65,659 | 194 |

All 27 stock statements landed, and all 13 through our client. Spark and Trino read the model's 396,163 rows.

The files rose to 9,437 in one spell of five minutes without a full round, and then fell to 1,246. By upkeep's log, these came in a row:

- The owner's kill and its return each began 90 s in which the new owner waits out statements that it has not seen begin.
- Two statements then ended with no turn. We take it that the new owner had yet to learn that each Spark begins with a load, and so saw no gap.
- The third did bring a turn, as it seems, and upkeep was killed in that very second. The turn counted all the same, so its successor waited another 90 s.

A turn in which its worker dies now begins neither the spacing nor the patience anew. The other two remain, so a change of owner can still cost three to four minutes of full rounds.

**The run of 30 minutes from nothing then passed,** at `ab6e7f5c`, on six cores of which the host took 5%. It ran once. [The benchmarks](../docs/reference/benchmarks.md#managed-tables) have its halves, with a p99 of 244 and 241 ms.

| The owner's kill and return | Commits over 400 ms | The slowest, ms |
| --- | --- | --- |
| First | 28 | 774 |
| Second | 15 | 1,828 |
| Third | 111 | 1,548 |
| Fourth | 11 | 593 |

All but two of those came at the returns, so a returning node is still not quite warm. The fix for a turn in which upkeep dies need not be why this run passed: nothing shows that a kill met a turn in it.

**Storage passed by where its humps fell.** Nothing was deleted from about 550 to 940 s, and little until 1,110 s, so it rose from 169 to 383 MB and then fell to 202. The same began at 1,400 s, and reached 348 MB.
Had only the second half had such a spell, the run could have failed. The run of 22 minutes stayed under 245 MB. The nodes' logs at the test's level showed no warning, and **we did not find the cause.**
Both spells span a kill of the owner, but began minutes before it. A long look of the collector's that the kill then threw away would fit.
