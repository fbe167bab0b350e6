# When all nodes restart

**Aim.** Commits land 5 s after all nodes are started again under load, and at the offered rate after 20 s. With [the cache that `waybill train` makes](#waybill-train), the first commit lands after 4 to 7 s and the offered rate is back after 7 to 10.
**So the first aim is met only at best.** Without the cache the first commit takes 7 to 9 s. [Three runs of the whole scenario](overload-runs.md#on-the-finished-code) on a busier machine were slower, and had the offered rate back after 15 s.

The next three sections are from before that command. The figures below are from `testing/overload.py`'s rig: three nodes with one core each, their compilers on other cores, slow blobs, and 360 commits a second, which is 40% of the warm capacity.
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

**Why it was not shipped then.** A cache suits one build of the JDK and one set of jars, so it has to be trained where it is installed, under a load with storage, forwarding and a log. JDK 25 writes it only when the JVM ends in order.
A node that trained itself would thus have none after an upgrade or a first crash, which is when it needs one. What would do is a command that runs a local cluster under a built-in load for a minute, and that the container's build calls.
The package had no load generator.

`overload.py` asks for more than the aim: 90% of the *warm* capacity from 5 s on, and the usual p99 at 15 s. No row comes near that.

## waybill train

It starts a scratch cluster of three nodes, puts it under a load from both Java clients, kills all nodes, and records one of them through its restart and 10,000 commits, as follower and as leader. That takes a minute on ten cores.

These are six restarts in turn of one cluster on the same rig, at 300 commits a second, on a machine whose other cores were busy. Times are seconds from the start of the JVMs.

| | With the cache | Without |
| --- | --- | --- |
| A node listens | 1.8; 1.5; 1.7 | 3.1; 3.4; 3.1 |
| There is a leader | 2.8; 2.7; 2.8 | 3.5; 3.8; 3.4 |
| The log is applied again | 3.5; 3.6; 4.0 | 6.6; 6.8; 6.0 |
| The first commit is in the second that ends at | 5; 5; 7 | 9; 9; 8 |
| The first second with 300 commits ends at | 7; 8; 10 | 13; 17; 11 |
| Commits in the first 12 s | 3,174; 3,093; 1,557 | 543; 409; 980 |

Both columns have one more change: `serve` no longer reads the options of every other command. In a log of class loading, with the cache, that had taken about 0.7 s of the 2.0 before a node listened.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When it is made | In the image's build, and as a step of an installation. In a checkout, when somebody asks | In each build, which would take a minute more. In the package, whose cache would suit only the packager's build of the JDK. By a node or its service, which would run three more nodes beside a live one |
| How long | A number of commits | 30 s, which gave 1,900 commits on a busy machine |
| Which methods keep a profile | Those that reach a fifth of the compiler's thresholds | We did not compare other values |
| Machine code in the cache | None | The JVM's adapters, which are for the processor that built the image |
| A stale cache | The JVM ignored one for a changed jar, one for another size of pointers, and half of one. It goes by a jar's size and time, so the package also names the cache by the contents of our jars | |
| The class path | Sorted by the launcher | The JVM's wildcard, whose order is the file system's |

**A mistake on the way.** The scratch nodes first inherited `WAYBILL_*` variables, which override a node's file. On an operator's machine those could have named the real warehouse. `InstallTest` sets some, and failed on the admin's secret before the command landed.

**What is left.** About a second passes between listening and a leader, mostly for the first read of a mark and for surveys that are 500 ms apart. We left the disk guard alone. Then comes the log, and a first commit that fetches its table's files.
The load has no TLS. Local clusters do not use the cache. No image has been built with the new step.

[A later page](power-cut.md) profiles a secured restart, in which this cache gained far less.
