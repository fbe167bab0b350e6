# Reads from memory, and writes in piles

**Problem.** The nodes' CPU has to halve. The work that was set aside had cut a commit's reads of RocksDB from 17 to 1
([set-aside/reads-from-memory.md](set-aside/reads-from-memory.md)), and made writes cheaper
([set-aside/cheap-rounds.md](set-aside/cheap-rounds.md)). We ported both. Counting by caller then showed that the fixes since
0.1.0 had raised the 17 to 51, and that the port left 21. Two more parts brought that to 3. The nodes' CPU fell by 5.5%.

## What each part gains

| Reads of RocksDB for a commit and the loads beside it, over three nodes | Before | Piles, filters and row cache | And the sparse index and note cache |
| --- | --- | --- | --- |
| Absent notes | 15.9 | 0.03 | 0.03 |
| Absent keys | 4.0 | 0.01 | 0.02 |
| Absent rows, of which deletion locks were about 9 after the port | 20.0 | 11.5 | 2.4 |
| Empty scans, nearly all for former names | 5.5 | 5.5 | 0.2 |
| Notes that exist, mostly a table's list of censuses | 3.4 | 3.4 | 0.3 |
| Rows that exist, and the rest | 2.5 | 0.3 | 0.2 |
| All | 51.4 | 20.7 | 3.1 |

That is the peak's mix at `--scale 0.04`, about 5,000 commits in one run each, with a counter patched into `Database`. A further
run of the last column gave 6.8, on a machine so overloaded that it held 24 elections and kept reading cold tables.

`StoreBenchmark#costOfACommit` with `-Dbatch=16 -Dcommands=500000` has the applying side. The four builds ran at the same time on a busy machine, three times.

| Build | CPU for a command, µs | A batch's p50, µs | Its p99, ms | Absent note, p50, µs |
| --- | --- | --- | --- | --- |
| Before (`e594ddbf`) | 58, 59, 60 | 658 to 762 | 8 | 7.5 to 8.5 |
| Flat batches and piles (`525621c2`) | 47, 49, 49 | 123 to 131 | 16 to 17 | 8.4 to 9.2 |
| And filters and the row cache (`e886dc2c`) | 46, 47, 48 | 106 to 111 | 19 to 20 | 0.7 to 0.9 |
| And the sparse index and note cache (`9c3611a0`) | 47, 49, 52 | 143 to 153 | 16 to 18 | 0.8 to 1.0 |

The last step costs about 2 µs here, since this benchmark has no locks, names or censuses to gain on. The p99 doubled: at full speed,
one batch in 64 waits for the pile before it. At the peak a pile is a quarter of a second's work, so we expect no such wait there.

The whole system ran `e594ddbf`, and the same with all four parts, in turn on an otherwise idle machine with 32 vCPUs. The workload was the peak's
mix at `--scale 0.4 --rehearse 15`, for 40 s with 15 s of warm-up, no fault, no existing keys, and storage at 25 ms (150 at the p99). No promise broke.

| | Before | After |
| --- | --- | --- |
| The nodes' CPU for a commit, ms | 7.36, 7.17, 7.22 | 6.82, 6.84, 6.56 |
| Commit p50, ms | 280, 274, 271 | 280, 274, 273 |
| Commit p99, ms | 999, 963, 927 | 962, 953, 965 |
| Load p50, ms | 4.2, 4.0, 4.1 | 3.8, 3.8, 3.4 |

Those stores were a minute old. We did not run one with a day's notes, whose filters' size is arithmetic ([keys-at-scale.md](../docs/internals/keys-at-scale.md#caches-and-filters)).

## The sparse index

Deletion locks and former names have the same shape: few rows under one tag, and a search for another key each time, so a cache of
absences never hits. `SparseRows` keeps all the keys of such a tag in a tree, and finds those tags by counting fruitless reads.

| Option | Why not |
| --- | --- |
| Skip a load's second scan of former names, or give each name a counter | The first weakens a check. The second is a new row that older nodes would not write |
| Cache empty ranges | Each write must then find the ranges that it falls in, and the locks are not helped |
| A Bloom filter for each tag | It cannot answer a scan or forget a row. It would hold 50 times as many locks, so take it if a day's locks outgrow the tree |
| A concurrent skip list with no lock | A scan could pass a new row's place before it is added, and an old one's after it is removed, and see an empty range that never was |

A cluster that deletes over about 150,000 paths a day, with an 8 GiB heap, loses the index of locks and pays those nine reads again.
What remains is under tables' own rows: one read for each new snapshot's id in `MissingParents`, and about one for expiry.

## What the port changed

- **The caches belong to the open database** (`ReadCache`), so no install or restore has to remember to clear them.
- **They share a sixteenth of the heap.** The set-aside sizes took an eighth, and the node's budgets already added up to 96% of it.
- **Rings grow with use.** They were allocated whole, up to 512 MB, and again after every erased table.
- **Filters learn a space's bounds from its files' metadata,** so that opening reads no block that might be damaged.

## Planted bugs

A wrong absence lets a key land twice, so `ModelTest` now runs through restarts, installs, restores and key loads. We planted ten bugs.

| Bug | Seeds that failed, of 5 |
| --- | --- |
| Filters ignore what the store held at opening, or only its last period; records of refused keys bypass them | 5 each |
| A deleted range leaves the row cache, or a pile's filter, in force | 5 each |
| The note cache misses writes; a row that grows too large keeps its old value; a scan's bound is one short | 5 each |
| The sparse index misses new rows | 4 |
| A scan skips the pile that is being written | **0**, since the writer is too quick. `WriteBehindTest` now holds it with a latch, and catches this |

## Wrong guesses

- **That the port would leave one read.** It left 21, because the commit path had gained checks that it never knew.
- **That a put at a scan's first key is in its range.** Not if the range is empty. Our tidying of `Batch` had that bug, and `ModelTest` found it at once.
