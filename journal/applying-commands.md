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
| And reads in parallel, 16 MiB (chosen) | | 56,000 | 59,000 |
| And reads in parallel, 8 MiB | | | 63,000 |

`perf` put about 40% of the thread in the memtable's skip list, waiting for memory, and most of the rest in three gets
a command. JNI and decoding, which we had suspected, were small.

- **`WriteBehind`** writes a batch while the next is decided. A get looks through the batch in flight, and anything else
  waits for it. A verdict no longer waits for the write either.
- **`ReadAhead`** fetches what a batch of 48 or more will read, on many threads. It also overlaps the disk reads of old keys.
- **Small write buffers** keep the skip list nearer the processor. 8 MiB gained little more and doubles the flushes.
- **No write-ahead log.** The Raft log is one, and atomic flush keeps the families at one position.

A first measurement of `WriteBehind` was too kind: the benchmark built the next batch off the clock while the writer
worked. It now builds the whole log first.

The writer thread is the limit now, at about 2 µs a row. Batches grow by themselves when a node falls behind, so the
figures for large ones are those that count. Beyond this, either a commit writes fewer rows, or one batch is inserted by
several threads, which needs flushes to be scheduled by hand so that none splits a batch. We tried neither.
