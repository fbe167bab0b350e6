# How fast one replica applies commands

Every node applies every command, so this rate caps the cluster however many nodes prepare commits. Ten times the user's
peak is 40,000 a second. We guessed 50,000 for a plain loop, and measured 22,000.

The command: 2 conditions, 6 puts (one of 800 bytes), a note and a key, on 30,000 tables chosen evenly. All runs are
`StoreBenchmark` on a busy 32-core machine, once each, and vary by about a fifth.

| Version | Batch 64 | 256 | 1,024 |
| --- | --- | --- | --- |
| One thread, 64 MiB write buffers | 22,000 | | 30,000 |
| One thread, 16 MiB | 24,000 | | 34,000 |
| Writes on a second thread, 16 MiB | | 40,000 | 30,000 |
| And reads in parallel, 64 MiB | 30,000 | 39,000 | 49,000 |
| And reads in parallel, 16 MiB | | 56,000 | 59,000 |
| And reads in parallel, 8 MiB | | | 63,000 |

`perf` put about 40% of the thread in the memtable's skip list, waiting for memory, and most of the rest in three gets
a command. JNI and decoding, which we had suspected, were small.

- **`WriteBehind`** writes a batch while the next is decided. A get looks through the batch in flight, and anything else
  waits for it. A verdict no longer waits for the write either. It has since come to write piles of batches, and no read
  waits for it ([reads-from-memory.md](reads-from-memory.md)).
- **`ReadAhead`** fetches what a large batch will read, on many threads. It also overlaps the disk reads of old keys.
- **Small write buffers** keep the skip list nearer the processor. We later went back on that, as below.
- **No write-ahead log.** The Raft log is one, and atomic flush keeps the families at one position.

A first measurement of `WriteBehind` was too kind: the benchmark built the next batch off the clock while the writer
worked. It now builds the whole log first.

## Small write buffers were a loss

Those runs were too short to compact much. On six nodes, compaction and flushes were 17% of the CPU. So we read a real
log: a commit is 1.45 commands and 1.5 KB, with seven puts, a note and a key. `StoreBenchmark#costOfACommit` applies ten
million of that shape in batches of 32. Each flush touches every table, so each compaction rewrites a whole level.

| CPU for one commit, µs | Writer | Flush | Compaction | All | Bytes compacted | Write stalls | First row of a table |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 MiB buffers | 10 | 4 | 32 | 54 | 3,044 | 72 or more | 48 µs |
| 64 MiB, and a small first level for notes (chosen) | 16 | 4 | 21 | 50 | 2,068 | 0 | 47 µs |
| The same, with universal compaction for rows | 17 | 4 | 14 | 44 | 1,326 | 2 | 70 µs |

We had hoped to halve the total. Larger buffers give most of the gain back in the skip list. Three saturated nodes settled
it: 60,000 commands a second on 12.8 cores with 16 MiB, 64,000 on 11.3 with 32, and 66,000 on 10.6 with 64. Universal
compaction is cheaper still, but slows a cold table's scans, and can need the rows' whole size again in free disk.

Reading ahead now starts at 256 commands. At 48, ordinary batches woke the whole common pool to read cached rows.

## What is left

The writer thread is the limit. It takes 33 µs a commit at 5,800 a second and at most 15 when saturated, because large
sorted batches find the skip list in the cache, so a profile at low load understates the ceiling. Several threads could
insert one batch, but a flush might then cut it in two, and replaying half a batch is wrong. Half of a commit's bytes are
its snapshot's JSON, which a shared dictionary should shrink. We tried neither.
