# Syncs that wait behind a flush

**Problem.** With 350 million keys, the ledger's p99 should be within 10% of an empty store's. It was about 3 ms slower, with
the same p50 and CPU ([key-records.md](key-records.md#the-p99-with-the-keys)). The current figures are in
[figures-from-the-manual.md](figures-from-the-manual.md#keys-at-scale).

All runs are on 32-vCPU machines that ran nothing else, on hosts with other tenants. Three nodes share one disk.

## Profile

A throw-away build timed every command, log sync, apply and checkpoint. We laid those over the collector's pauses and the
flushes in RocksDB's own log. `LogBenchmark` ran at 5,800 commands a second on 8 cores for 30 timed seconds, with a
checkpoint every 160 MiB so that each run had one.

With the keys, 56 to 60% of the slowest hundredth of commands overlapped a slow log sync, and 22 to 33% a collection. Of the
commands over 10 ms outside collections, 60 to 72% fell during a flush of the Raft log's own 32 MiB buffer. The store's
flushes had 6 to 10%, and checkpoints 3% at most. RocksDB starts the write-back of a file as fast as it can fill it, and a
sync of a few kilobytes then queues behind megabytes.

## Options

The settings took turns, three runs each. Percentiles are over the commands of all three nodes, in ms.

| Setting | Keys | p99 | p99.9 | Commands over 10 ms during the log's flushes |
| --- | --- | --- | --- | --- |
| Before | None | 13.7, 8.8, 8.1 | 39, 29, 29 | 163, 409, 312 |
| Before | 350 million | 10.2, 10.8, 9.5 | 32, 43, 37 | 725, 901, 830 |
| Log buffers of 8 MiB | 350 million | 9.2, 10.1, 8.7 | 15, 19, 17 | 358, 615, 505 |
| **Pacing**: pieces of 256 KiB, each after the last is written | 350 million | 8.6, 8.2, 8.2 | 14, 20, 15 | 33, 12, 49 |
| Both | 350 million | 9.0, 8.1, 8.2 | 19, 13, 13 | 49, 26, 3 |
| Both, and row blocks of 16 KiB | 350 million | 8.2, 8.0, 8.2 | 15, 15, 16 | 13, 27, 54 |
| The same | None | 8.3, 7.4, 7.8 | 15, 12, 14 | 165, 107, 161 |

We kept pacing alone, as `BackgroundWrites`. Smaller buffers add nothing to it, and make four times as many files. What is
left of the tail is about a third collections and a third syncs. In a later set with no probes, the slower follower's p99 was
7.9, 8.3 and 7.6 ms when empty, and 8.2, 7.8 and 8.4 ms with the keys.

Rate limits, direct I/O and other shapes of compaction were tried earlier. Their figures were lost, so we claim nothing
about them.

## Costs

| Measure | Before | With all three changes |
| --- | --- | --- |
| Most commands a second, on 16 cores for 22 s | 53,600, 60,000, 60,400 | 53,800, 57,900, 60,800 |
| Write stalls in RocksDB's logs meanwhile | 0 | 0 |

Block size was measured apart, with 2 million commands on one store in memory-backed files.

| | 4 KiB | 16 KiB |
| --- | --- | --- |
| Rows on disk, MB | 701, 704, 703 | 567, 565, 567 |
| CPU for a command, µs | 49, 47, 51 | 45, 46, 48 |
| First row of a random table, p50 in µs | 40, 36, 37 | 54, 39, 44 |

Large blocks save a fifth of the disk on these made-up rows, but a cold read takes 18% longer, the cache holds a quarter as
many blocks, and the p99 is the same. They stay at 4 KiB.

Pacing waits for the disk once for each piece, so a disk with slow writes will flush more slowly. We did not measure one.

## The whole system shows no gain

`peak.json --scale 0.5`, no fault, 40 timed seconds, at `4aa207d` with and without pacing. Every run carried 2,000 commits a
second, gave none up and broke no promise. "Withheld" is the time that the vCPUs waited for the host. In the first set it
covers a pair of runs, one with keys and one without.

| Set | Pacing | Keys | p99 of all commits, ms | Of our client's streaming appends | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| 1 | No | None | 152, 82, 85 | 93, 33, 36 | 406, 14, 23 |
| 1 | No | 350 million | 88, 83, 84 | 40, 34, 36 | |
| 1 | Yes | None | 82, 85, 95 | 32, 35, 44 | 16, 126, 181 |
| 1 | Yes | 350 million | 82, 92, 103 | 33, 42, 70 | |
| 2 | No | 350 million | 102, 150, 321 | 60, 79, 189 | 211, 387, 770 |
| 2 | Yes | 350 million | 88, 91, 93 | 49, 40, 40 | 4, 156, 68 |

In the first set pacing looks worse, so we ran the second, in which it looks far better. Both mostly follow the host, though
the 49 ms does not. In the three pairs that the host left alone, two of them without pacing, the keys moved either p99 by about
2% at most. A tail of 10 ms in the ledger hardly shows in one of 80. We did not run the full-rate peak in this comparison.

## Wrong guesses

- **That the keys made the tail.** An empty store had the same stalls, with a p99.9 of 29 ms or more. With the keys two to four times
  as many commands met one, which was enough to reach the p99. We do not know why they were more.
- **That the disk was still busy with the 21 GB just loaded.** The difference was as large seven and fourteen minutes after the load.
- **That the buffer's size was the trouble.** A quarter of the size halved the p99.9, but left most of the slow commands.
