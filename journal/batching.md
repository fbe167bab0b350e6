# Fewer wake-ups for a busy node

**Problem.** Two 8-core nodes would carry the peak if a commit were [a quarter cheaper](peak-through-a-death.md#the-roofline). We had called the profile
[flat](where-the-cpu-goes.md), and by method it is. By cause it is not. On separate machines at the whole peak, the kernel had 32% of the nodes' CPU. Sleeping and waking alone
(`epoll_wait`, futex waits, signals) had 14%. A commit and its load change thread some thirty times, by our reading of the code, and nearly each time woke a thread
for that one message. The requests' work needs under two cores, and was spread over eight carriers that were mostly asleep.

## The options

Runs differ by more than any one of these gains. So one build switched all three nodes between eight settings every second, and each met the same host.
That was 0.7 of the peak with slow blobs, on one 32-core machine, from `ed105c9`. Each row is the median of 11 to 13 seconds, whose standard deviation was 0.2 to 0.4 cores.
The cores are those of Java threads, without the compiler and the collector. The build was a throwaway, and measured no latency by setting.

| Carriers | A loop polls at most every | Rounds of the log | Nodes' cores | Gain |
| --- | --- | --- | --- | --- |
| 8, as on an 8-core machine | | 5 ms | 11.67 | |
| 3 | | 5 ms | 10.73 | 8% |
| 8 | 1 ms | 5 ms | 11.25 | 4% |
| 8 | 2 ms | 5 ms | 10.80 | 7% |
| 8 | 4 ms | 5 ms | 10.41 | 11% |
| 8 | 2 ms | 10 ms | 10.35 | 11%, so 4 for the rounds |
| 3 | 2 ms | 5 ms | 9.82 | 16% |
| 3 | 4 ms | 10 ms | 9.04 | 23% |

The gains add up. Each had been tried alone and dropped: [pacing and longer rounds](set-aside/commit-path-roofline.md#tried-and-not-kept) for their latency, and a fixed
smaller number of [carriers](peak-through-a-death.md#what-each-change-gained) because a survivor did worse with it. Both reasons are against fixed settings.

## What was chosen

`BatchingPolicy` pays for each only when it helps. A node is *busy* from 1,000 requests a second for its own tables. Any other does none of this.

- **A busy node keeps as few carriers as hold their queue at four threads each,** and at least two. All return after 10 ms in which nothing has started, since long tasks may hold the few.
- **If its machine is also short of CPU, it pauses.** The pause grows from nothing at 55% of the machine's CPU to its longest at 80%. The loops for clients, storage and forwarding poll once in a pause,
  and the log's rounds grow by one. The threads of the log and of elections are not paced, unless one also carries forwarded requests, as in a large cluster.
- **It goes by the machine and not the process,** because on separate machines a third of a commit's cost is the network's, outside the node.
- **The longest pause is a sixth of a request to storage, and 4 ms at most.** With fast blobs and a closed loop of writers, we expected a fixed pause to cost more throughput than it saves. We did not run that.

`9f1c1ea` and the build with these and the small changes below, in turn on one 32-core machine, one pair each. Times are in ms.

| | CPU for a commit and its load | Commit p50; load p99 |
| --- | --- | --- |
| 0.7 of the peak, slow blobs, 8 carriers | 4.30, then 3.19 | 2,020; 1,215, then 170; 55. **The host took 7% in the first,** which never caught up. The switching build averaged 4.02 |
| 0.4 of the peak, slow blobs, a local cluster's 4 carriers | 4.88, then 4.49 | 153; 35, then 154; 36 |
| Our client's appends, fast blobs, 384 under way | 1.62, then 1.50, without loads | 37, then 35. It landed 9,647 a second, then 10,152 |

On separate machines, one run of `556c7e3` took 2.50 ms where two earlier ones took 2.74 and 2.81, **on other processors, so that shows little.** Its pause was about 1 ms
before the first fault, and 2.5 to 3.9 ms at 75 to 95% of the CPU. In the survivors' profile `epoll_wait` fell from 3.6% to 1.1, while futex waits, which now include the pauses, rose from 2.6 to 3.3.
**A survivor gains less than the table above,** since a full machine's threads slept less to begin with. So the quarter is not shown where it was wanted.

The price is latency under a shortage. A forwarded load passes a paced loop six times, and waits about half a pause at each.

## Small changes

Each by its share of two survivors' profile at the peak, in one run before and one after.

| Change | % before and after |
| --- | --- |
| A request to storage is written into one buffer, without Netty's headers and encoder | 4.3, 3.3 |
| A signature is built in one piece, and an empty body is not hashed | 1.7, 1.4 |
| A ref's snapshot id is read without Jackson | 0.6, 0.2 |
| A summary's keys are searched without streams | 0.5, 0.1 |
| Inherited properties are found without streams or a copy of the namespace | 0.6, 0.2 |
| **Taken back:** RocksDB pins the filters of its newest files (`d8a3f25`) | 3.8, 3.7 |
| **Taken back:** an empty tag of `SparseRows` is read without its lock (the same commit) | 0.7, 0.7. Much of it is the search of the tree that holds every table's name |

## What is left

A survivor at the peak, after these changes. Rows overlap.

| | % of its CPU | Why it stays |
| --- | --- | --- |
| The kernel | 25 | A write and a read for each message, and the wake-ups that are left |
| Reads of RocksDB | 3.7 | Half is the two look-ups of a new snapshot's id. A filter of all rows on the heap would have to be rebuilt by a scan, at each start and every few hours, and a wrong "absent" lands a commit twice. Not built |
| First touches of the heap, by the collector | 3 | It ends once the old generation has been used. Touching it at the start would delay a restart |
| The JVM's stub for calls through an interface | 4 | No caller has 0.1% |
| Streams | 8, on one machine | No call has 0.2%. Loops in place of hundreds might save half |

**None of the 4.8 requests to storage is needless.** There are 2.5 PUTs, for a manifest, a list and a metadata file, less those that a stock writer brings. About 1.1 GETs read a stock writer's list and manifests,
and one HEAD checks a data file. The rest, about 0.2, we take for hedges.

We tried no further options of the JVM. Compact headers are on, and [an AOT cache](cold-start.md) has lost twice. A cold start is as slow as it was.
