# When all nodes restart

**Aim.** Commits land 5 s after all nodes are started again under load, and at the offered rate after 20 s. **The first is missed.** On an idle machine, commits land from about 10 s on, and at the offered 313 a second from 15 s.
On a busy one they land after 11 to 15 s where it took over 20, and the offered rate is back after 30 to 35 s, which is no sooner than before. A trained AOT cache makes that 7.7 s and 15 s, but nothing ships one.

The figures below are from `testing/overload.py`'s rig: three nodes with one core each, their compilers on other cores, slow blobs, and 360 commits a second, which is 40% of the warm capacity.
The machine's other cores were busy, and **each figure is one restart.** The one run on an idle machine landed 0, 1, 253, 438 and 577 commits a second in its first windows of 5 s. 71 gave up, and the usual p99 was back after 40 s.

## Where the 20 s went

| From the kill | What happened |
| --- | --- |
| 0 to 4.3 s | The JVM started and opened the ledger |
| To 5.5 s | It read its mark, heard from the other voters, and began to listen |
| To 6 s | The election |
| **To 16.5 s** | It applied the log again from the store's last flush, and refused up to 950 requests a second on the same core |
| To 20 s | All that had waited for the log ran at once on cold code, and the starved leader was deposed |
| To 30 s | Cold code landed less than was offered |

We had expected the election, the marks and the epochs' waits to matter. Together they took under 2 s. The store has no log of its own and flushed only at 64 MB, so a node had up to that much to apply again.

## Bounding the replay

| Option | Verdict |
| --- | --- |
| **Flush every 10 s, once 16 MB have gathered** | Kept. It changes no format and no rule |
| The same at 6 MB | Tried first, and all runs below but one have it. The replay took 1 to 3 s. But the store was then flushed every 11 s, and every 90 s all three nodes compacted at once, for 1.6 CPU-seconds each on a store of 75 MB |
| RocksDB's own log, unsynced | Not built. It would replay in native code and cost no compaction. But checkpoints would gain a kind of file, and the position by which expired records are erased would no longer be one that is on disk |
| More files in the first level, to make up for smaller ones | Not built. Every scan would pay for them |
| Compactions at a low CPU priority | Not tried. A full node would starve them until its writes stalled |

A busy node flushes somewhat more often than before, and one with a few hundred commits a second four times as often. We did not measure what that costs the peak.

## What is left is the JVM

In the first 12 s after that change, the main thread had 30% of a node's CPU without its compilers. Loading classes had 19% on all threads, linking lambdas 6%, the command line's parser 5% and the replay 5%.
The one optimizing compiler was busy for over a minute. Until it reaches a method, that runs in code which counts for it and is two to three times as slow.

| Options | First commit, s | Commits a second at 15 s | At 20 s | 360 a second from, s | Commits in 35 s |
| --- | --- | --- | --- | --- | --- |
| The defaults, before | Over 20 | 0 | 79 | 30 | 3,700 |
| The defaults, under a profiler | 11.2 | 117 | 176 | 30 | 5,500 |
| The defaults as shipped, at 340 a second, while the machine was so busy that the run is void | 10 to 15 | 89 | 141 | 35 | 3,700 |
| **An AOT cache, trained for 40 s under this load** | **7.7** | **474** | **467** | **15** | **10,200** |
| The same without its profiles | 7.8 | 166 | 306 | 27.5 | 7,400 |
| The cache and C1 alone | 8.9 | 430 | 427 | 12.5 | 9,900 |
| The cache and four compiler threads, under a profiler | 9.6 | 179 | 324 | 22.5 | 8,100 |

So the cache's classes save 3.5 s, and its profiles save 12 s more, since they let a method skip the code that counts. [An earlier trial](cold-start.md#options-when-all-nodes-restart) found no gain,
with two cores a node that the compilers shared.

**Why it is not shipped.** A cache suits one build of the JDK and one set of jars, so it has to be trained where it is installed, under a load with storage, forwarding and a log. JDK 25 writes it only when the JVM ends in order.
A node that trained itself would thus have none after an upgrade or a first crash, which is when it needs one. What would do is a command that runs a local cluster under a built-in load for a minute, and that the container's build calls.
The package has no load generator today.

`overload.py` asks for more than the aim: 90% of the *warm* capacity from 5 s on, and the usual p99 at 15 s. No row comes near that.
