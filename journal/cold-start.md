# A cold node

**Problem.** A new cluster needed 45 s under the peak to reach its rate, and a restarted node spent five cores for 20 s. In a profile of three
nodes at a fifth of the peak, taken 85 s after their start, the compilers still had 28% of the CPU. The aim was a node that serves at once.
**That is missed.** A new local cluster needs about half as long or less. A restarted node needs 12 to 16 s where it needed 20, and its first 8 s are little better.

## Where a start goes

One node, killed under load and profiled for its first 18 s on a busy machine. It had the lower limits for inlining already.

| | Share of its CPU |
| --- | --- |
| The interpreter, with the loading and linking that it starts | 30% |
| Code from C1, which is slow while it counts for C2 | 18% |
| Code from C2, and native methods with their system calls | 22% |
| C2; C1 | 17%; 5% |
| The collector and the rest of the JVM | 8% |

The main thread took 1.7 s of the 59 to open the ledger and listen. No method of ours stood out.

## Options, on one node

A cluster of one node, which saw 8 cores and had 4 compiler threads and 8 GB, shared 12 cores with the generator and the blob service. It had
the peak's mix at 480 commits a second with slow blobs. Every 26 s it was killed, and came back with the next options, into the backlog. Each row is one
start, and rows that differ by less than 4 s or 15 CPU-seconds may well be alike.

| Options | Mean commit under 220 ms from | Compilers in 24 s, CPU-s | All else, CPU-s | Pauses, s |
| --- | --- | --- | --- | --- |
| As before | 20 s | 46, and still at 2.5 cores | 89 | 1.8 |
| **Less inlining:** depth 7, 100 bytes when hot, 1,000 when compiled | 12 s | 24 | 76 | 0.5 |
| That, and 12 compiler threads | 12 s | 26 | 80 | 0.9 |
| Less inlining, and C1 sooner (60 calls, whatever its queue) | 16 s | 26 | 96 | 1.3 |
| Those two, with 6 compiler threads | 20 s | 31 | 92 | 2.0 |
| Those two, with 12 | 16 s | 26 | 82 | 1.3 |
| The last, and **a heap at its full size,** a tenth to a quarter of it young | 12 s | 24 | 68 | 0.5 |
| The same without that heap, with an AOT cache and its profiles | 20 s | 29 | 90 | 1.7 |
| C1 alone, and sooner | 20 s | 6 | 116 | 2.0 |

An earlier series had 800 commits a second and 42 s for each start. That was too much, since no start worked off its backlog, but all then landed about 1,000 a second:

| Options | Compilers in 40 s, CPU-s | All else in the last 8 s, cores |
| --- | --- | --- |
| As before | 53, and still at a core | 3.2 |
| **Less inlining** | 29, nearly all in 20 s | 3.1 |
| Still less: depth 4, 50 and 500 bytes | 24 | 3.5 |
| Less inlining, and both trap limits at 0 | 29 | 3.6 |
| An AOT cache | 53 | 3.1 |
| C1 alone | 4 | 4.4 |

We feared that less inlining would cost CPU once warm. In a pair of two-minute starts at 480 a second, both with the full heap, a commit took 4.4 to 5.2 ms in the second
minute with the JVM's limits, and 2.9 to 4.4 with ours. The machine's other load varied, so we claim only that ours is no slower. The compilers took 61 and 33 CPU-seconds.
Both nodes had their usual latency from 16 s on. So with cores to spare, less inlining saves CPU and little time.

## What was chosen, on three nodes

Less inlining, a heap that starts at its full size, and four compiler threads for each node of a local cluster on 32 cores. It had two, which is one for C2.
These runs are a new cluster at 0.6 of the peak's rates (2,400 commits a second) on 3,000 tables, with no rehearsal, in turn on a quiet 32-core machine.
The generator was cold too, and got the first two changes as well, so the gain is not the nodes' alone. No run broke a promise.

| | Before (`1974db3`) | After |
| --- | --- | --- |
| Commits a second at 10 s | 670; 717; 946 | 1,302; 1,288; 1,576 |
| At 20 s | 1,008; 1,077; 1,105 | 2,401; 1,954; 2,743 |
| At 40 s | 1,694; 1,802; 2,041 | 3,053; 2,645; 2,623 |
| Nodes' CPU for a commit and its load from 15 s on, ms | 9.5; 9.4; 8.6 | 4.6; 5.5; 4.5 |
| Gave up | 1,573; 4,390; 1,758 | 149; 244; 62 |

The options are every JVM's. On a machine with 125 GB, `waybill --version` now takes 100 MB more, for the collector's tables, and 0.54 to 0.74 s where it took 0.55.

## Options, when all nodes restart

**No option beat the defaults and kept the optimizing compiler.** Three nodes had two cores each, which magnifies the cost of compiling. A warm generator kept
300 operations of the peak's mix under way, and all nodes were killed and started with the next options. The figure is the commits that landed until the next kill.
Each is one start, and the two starts with the defaults differ by 18%. The AOT cache was trained for over two minutes, through a flood and a burst.

| Options | In 30 s, with a hot table | Ready after, s | In 25 s, without one |
| --- | --- | --- | --- |
| The defaults | 5,100 | 5.6 | 11,500, and 9,700 as the last start |
| An AOT cache with profiles | 6,800 | 5.4 | 8,900 |
| Nine compiler threads for two | 7,500 | 8.3 | |
| The cache and six compiler threads | | | 10,100 |
| C1 alone; with counters in the last column | 17,900 | 3.3 | 14,200 |
| The cache, without its delays before profiling | 8,600 | 5.2 | |
| The cache and C1 alone | 14,200 | 3.6 | |
| Profiling only while C2's queue is short (`Tier3DelayOn` of 1 with a high `Tier3LoadFeedback`; of 0) | 3,600 | 5.3 | 7,200 |
| That, with C2's thresholds at a fifth | | | 6,700 |
| That delay, with the cache | | | 8,700 |

- **The cache won one series and lost the other,** and the node was ready no sooner. So a longer training did not change our verdict on it.
- **C1 alone is the only large gain,** and its code costs 40% more for as long as the node lives. We want C1 first and C2 when there is time, and found no way to change that
  in a running JVM. We guessed that `Tier3DelayOn` would do it, and it was worse than the defaults in every start.
- With the defaults the compilers took 1.1 to 1.8 of the six cores throughout. In an open loop at 400 commits a second, about 0.3 of its warm capacity, such a cluster
  landed that rate from 25 s after the kill, and operations gave up.
- **A rehearsal before a node says that it is ready** is still not built. When all nodes are down it would spend the same cores on the same compiling, and land nothing meanwhile.

## What was left

| Option | Why not |
| --- | --- |
| An AOT cache (JEPs 483 and 515) | We had expected most from it. It stores classes and profiles but no code, so the compilers do the same work, and the node was no sooner at its speed. Its 95 MB suit one build of the JDK, so each installation would have to train its own. |
| Trap limits at 0, as in [set-aside/taking-over.md](set-aside/taking-over.md) | 16% more CPU at all times in our one start, and 5 to 10% there, to spare a recompilation that less inlining should halve. We did not measure a failover's recompilation again |
| A warm-up on a catalog in memory | Not built. The work is the same tens of CPU-seconds, during which the node would serve nothing, and every test's cluster would pay or need a switch. It would leave Raft and the store cold, and teach the compiler the wrong classes for the ledger. A returning node's small first share of the tables is a warm-up on the right code |
| More than four carrier threads for a local cluster's node | Not timed. Carriers were 36% of a node's CPU in a profile, so four suit a node of some eleven cores, which is more than it gets on a shared machine |
| Another collector | Not tried again. [set-aside/event-loops.md](set-aside/event-loops.md) has ZGC, and in our profiles G1 took under 2% once warm. Compact object headers were on already |

The floor is a JVM that has to compile: about 25 CPU-seconds for that, and as much again in slow code meanwhile. Only compiled code that outlives the process would remove it.
[A later trial](restart.md) did find a large gain from the AOT cache, on nodes whose compilers had other cores.
[A still later one](power-cut.md) found the one thread for C1 starved, and gave the compilers twelve.
