# The peak on one machine

**Problem.** Three nodes, the blob service and 1,200 workers must carry 4,000 commits and 4,000 loads a second on 32 vCPUs,
with an append p99 of 50 ms. The first version held the rate on a fast host, and not on an ordinary one.

All runs below are single runs of `peak.json` with no keys, 40 or 45 s long unless they have a fault, on a machine that ran
nothing else. Its host had other tenants, and like runs differ by half. [docs/reference/benchmarks.md](../docs/reference/benchmarks.md) has the
final figures.

## Where the CPU goes

The profile is flat, and about a quarter of it is waking threads and writing to sockets. A request does some 30 µs of work
on a thread and then moves on, perhaps 35 times for one append. Once the vCPUs are 80% busy, each move waits for a core.
That also makes CPU figures elastic: the nodes use 13 cores at the peak, and 16 for 11,300 plain appends a second.

| Share of the nodes' CPU, at half the peak on a busy machine | At `3bf7bf7` | After the changes below |
| --- | --- | --- |
| The catalog's code and its scheduler | 40% | 35% |
| Event loops: clients, storage, and at first forwarding | 29% | 25% |
| Raft, the store, and later forwarding | 20% | 31% |
| Compilers and the collector | 7% | 7% |
| In all | 8.1 cores | 6.3 cores |

## Attempts

| Attempt | Commits/s | Native p50 / p99, ms | Kept |
| --- | --- | --- | --- |
| `3bf7bf7`, twice | 2,131 and 3,590 | seconds | |
| Huge pages and a heap of fixed size | 3,516 | seconds | Huge pages |
| Also 6 request threads and 3 event loops a node, not 32 and 8; twice | 4,051 and 4,021 | 252 / 1,704 and 175 / 726 | Yes |
| The same with ZGC; with the parallel collector; with 3 threads and 2 loops | 3,447; 3,366; 3,570 | seconds | No |
| `5d56a29`: paced Raft rounds, forwarding in frames, lazy history, fewer copies | 4,008 | 28 / 86 | Yes |
| The same with 4 threads in each generator process, not 8 | 3,746 | 775 / 4,448 | No |
| `9e7e8ce` | 4,009 | 36 / 148 | |
| Also 4 request threads, 2 event loops and 6 collector threads a node | 4,006 | 23 / 98 | Yes |
| ZGC in the generator; ZGC everywhere | 4,017; 4,139 | 55 / 226; 74 / 442 | No |

Earlier, building manifest codecs once cut an append's CPU in the catalog from about 1,200 to 450 µs, and a cache of small
rows cut RocksDB's gets from 12.9% of a node to 5.4%.

**Copies.** Allocation was 250 KB an operation, 72% of it byte arrays. A hot table's reply was copied seven times on its way,
and Jackson made new buffers for each virtual thread. We removed two of those copies and two on the way to storage, and pooled the buffers. The gain was
within the noise, and reading a file "into one array" brought a bug: an inflater reports one byte available even when it has
none, so PyIceberg's empty manifest list was refused. A review caught it, and we went back to the plain read.

## Wrong guesses

- **That thread counts did not matter.** We had tried sizing the nodes for 8 cores on a host that had room, seen nothing, and
  dropped it. On a full machine it was the largest single gain.
- **That a low pause goal gives short pauses.** At 25 ms, G1 missed the goal, shrank the young generation, and paused as long
  five times as often. At 100 ms, a node with a backlog paused for 220 ms and took its peers for dead. Nodes now have 50.
- **That a larger heap is free.** Letting it grow to 8 GB made pauses rare, but first touches of memory took 11% of a
  saturated node's CPU.

## A node that comes back

We expected the leader's death to be the hard part. Its return was worse: it took a third of the tables at once, with cold
caches and uncompiled code, and the p99 was 2.8 s with our client and 11 s with stock ones. Two steps, each measured once
over 120 s with the leader down for 30:

| | Native append p99 | Stock | Most in flight after the return |
| --- | --- | --- | --- |
| Its share grows from 2% to a third in 48 s | 727 ms | 806 ms | 2,163 |
| It grows only while the compilers are under half a core | 226 ms | 461 ms | 1,510 |

The second run also had twice the generator threads, so not all of that gain belongs to the rule.

## Why 50 ms is still missed

The generator's own collections stop it for 30 to 60 ms every two seconds, and each node's for 15 to 20 ms about as often.
An append crosses four or five such processes. With a median of 23 ms that leaves no room, and ZGC costs more CPU than the
machine has.

## The whole peak, old and new

With 350 million keys and the leader killed. The last two commits alternated on one machine.

| Commit | Gave up | Commit p50, ms | Steady append p99: our client; stock | Load p50 | Gap | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| `f0c0a52`, a fast host | 0 | 19 | 74; 135 | | 335 | |
| `010dc35`, three runs on a slower one | 0, 0, 64,411 | 37, 38, 6,164 | 186; 902 and 253; 1,394 and 21,823; never | | 460, 490, 1,398 | about a tenth in the last |
| `a020d24` | 3,011 | 622 | 16,687; never | 210 | 626 | 1,001 |
| `da02261` | 3 | 60 | 2,134; 3,348 | 8.8 | 678 | 26 |
| `a020d24` | 0 | 64 | 1,055; 8,278 | 14.8 | 615 | 44 |
| `da02261` | 0 | 40 | 374; 650 | 6.2 | 375 | 5 |
| `a020d24` | 0 | 44 | 283; 1,502 | 10.6 | 526 | 6 |
| `da02261` | 0 | 47 | 2,169; 3,480 | 7.2 | 556 | 18 |

The loads' median fell by a third or more, as [intended](waiting-for-storage.md). The p99s follow the host more than the commit. In like
pairs the worst stock group is better, since its writers no longer queue for their own ten connections, and our client's is worse, since
it now shares the backlog with them. That tail is mostly from the time with two nodes.

We guessed that four request threads were too few for a node that has taken over half as many tables again. Six were no better. These
runs alternated at `da02261`, with no keys, 43 timed seconds, and the leader down for 20.

| Threads | Steady append p99: our client; stock | Gap, ms | CPU that the host withheld, s |
| --- | --- | --- | --- |
| 4, kept | 7,877; 7,283 and 74; 135 and 938; 1,405 | 331, 705, 717 | 145, 2, 72 |
| 6 | 97; 236 and 327; 528 and 724; 995 | 1,600, 720, 1,011 | 7, 6, 4 |

## Not tried

- Running virtual threads on the event loops would remove most hand-offs. It needs the JDK's internals, and one huge table
  would then hold up every connection on its loop.

Two other ideas from this list were built later: see [waiting-for-storage.md](waiting-for-storage.md).

## An open question

On three separate machines, with a recording proxy, the cluster recovered from a frozen leader more slowly at `010dc35` than
at `5d56a29`: 2,039 commits a second for 18 s, against 3,635, and eighty times the 429s ([outside-check.md](outside-check.md)).
The proxy had grown heavier too, and each is one run. Between the two commits came the longer patience with a lagging node,
the hold on a compiling node's weight, a lower pause goal and a heap that stays small. We have not bisected them.
