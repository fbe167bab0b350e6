# A mark for each round

## The problem

Raft's threads took 26% of the nodes' CPU at a fifth of the peak, and applying and storing commands only 4%. We had expected the reverse, and had begun with [the rows](three-rows.md).
The log's cost goes by wake-ups and not by commands: at 1,000 commands a second the three ledgers' threads slept and woke 13,800 times a second.

Three timers ran unaware of each other. A node sent its commands every 1 to 3 ms, the leader appended a round every 5 ms, and it asked for marks every 10 ms.
Since [every commit waits for marks](bugs/BR43-every-disk-goes-back.md), every second round was sent, synced and answered only to wait for the same mark.

## The roofline

A round needs about 19 wake-ups on three nodes, of which 12 are the three syncs. Its marks need 15, the notice of its commit 6, and the nodes' commands 5. At 66 rounds a second that is 3,000.
Reads need three for each question, and each node asks 190 times a second: 1,700. Heartbeats and chores are 700. So the floor for these pauses is about 5,400.

## What each change gained

`LogBenchmark` with `-DmarkMillis=30`, at 1,000 commands and 2,000 reads a second, once each on a very busy machine. Sleeps are the voluntary context switches of all three nodes over 10 s,
without the compilers and the benchmark's own thread. Two runs of the first row agreed to within 1%, while their CPU differed by a fifth. Each row includes those above it.

| Change | Sleeps a second | A follower's commit, p50 in ms | Its read |
| --- | --- | --- | --- |
| Before | 13,796 | 43.6 | 3.3 |
| While commits wait for marks, a round every 15 ms, marked at once. The marks' own spacing is gone | 9,860 | 44.1 | 3.3 |
| The leader marks for itself without a message, takes an answer where it arrives, and waits for storage without a timer's thread | 9,124 | 43.5 | 3.3 |
| Covered marks are deleted once a second, in one request | 8,946 | 43.4 | 3.3 |
| A node sends commands every 5 ms however few they are, and each chore sleeps on its own thread. The chores' part is 320 | 6,910 | 46.1 | 3.3 |
| A read asks only the voters whose answers sufficed last time | 6,585 | 47.5 | 3.4 |

The benchmark's marks are in memory, so it understates the deletions, each of which was a signed request, and cannot show that a mark is now written with no thread of its own.

- **The first row costs no latency.** A command waited 2.5 ms for its round and then 5 for a mark. It now waits 7.5 for both. With fast storage the pause is as long as a write, and at least 2 ms as before.
- **The fourth costs 2.5 ms,** and only below about 500 commands a second for each node, since a busier one already paused so long. The last row's 1.4 ms is probably the machine: that change does not touch commands.
- A voter that freezes while a reader relies on it costs that one read 10 ms. Every 64th question goes to all, so that the quickest are found again.

After these, questions for read indexes were about half of the log's messages. So the longest pause for reads and for a node's commands became a quarter of a write to storage, up to 8 ms, where it was a fifth and 5.
That is a plain trade: with slow blobs a read waits about 1.5 ms longer, beside the 33 ms that its first manifest then takes. A lone reader and storage of under 12 ms pause as before.

## The nodes' CPU

**The log's changes together save a tenth of the nodes' CPU,** and add about 4 ms to a commit and 1 ms to a load at the median. [The rows' changes](three-rows.md) show no gain here.

The method and the rule for void runs are [those of the resident record](resident-record.md#method), with five cores for the nodes: 1,008 commits a second with slow blobs, on an otherwise idle machine with 32 AMD EPYC cores.
The builds are `c899ff5e`, and the same with the log's commits (`49257ea3`, `7037b915`), the rows' (`059c03c3`, `baf64267`, `c899ff5e`) or both reverted. The first two builds below ran side by side, in turn with the last two.
Cells list the three runs in order. None was void, nobody gave up and no promise broke. In the first the machine's CPUs waited 68 to 140 s for their host, and in the others under 6 s.

| Build has | CPU for a commit, ms | Commit p50 | Append p99 | Load p50 | Load p99 | Storage requests | Writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Neither | 4.17; 4.03; 4.09 | 239; 202; 203 | 783; 635; 606 | 9.1; 6.9; 7.1 | 133; 80; 76 | 5.61 | 12.8 |
| The log's | 3.79; 3.63; 3.67 | 235; 205; 208 | 817; 587; 618 | 9.8; 7.9; 8.1 | 180; 76; 75 | 5.27 | 12.9 |
| The rows' | 4.23; 4.06; 3.97 | 238; 206; 200 | 734; 618; 605 | 10.4; 7.5; 6.6 | 116; 73; 73 | 5.62 | 8.2 |
| Both | 3.86; 3.68; 3.54 | 223; 210; 206 | 669; 646; 644 | 9.8; 8.8; 8.0 | 99; 79; 78 | 5.26 | 8.2 |

With both, the append p99 was 11 and 38 ms above that of the build with neither in the two quiet runs, and 114 below it in the first. Three runs cannot tell that from chance.

The aim was to bring the ledger and tables' state, about 37% of the CPU, to 40% of their cost. They are at about three quarters. The log's cost goes by time and not by commits, so these changes save less for each commit at the whole peak, which was not run.
What is left is a system call and a wake-up for each of some 2,000 messages a second, three syncs for each round, and general code of which no part has 0.5%.

## Not built

| Option | Why not |
| --- | --- |
| Send commands just before the next round, timed by the last append | It would save 900 sleeps and 5 ms. But a parcel that misses by a little waits a whole round, and the pause differs between nodes that are short of CPU |
| [Append and send on one thread](set-aside/cheap-rounds.md) | At 66 rounds it saves 300 sleeps, and needs a new order of locks inside JRaft |
| A leader's question rides on its answer to a follower's | It saves a sixth of the reads' messages, and needs a second protocol beside that of 0.5.0 |
| Marks from only a majority | The slower of two writes is much slower than the second of three |
