# Upkeep without Spark

## The problem

A managed table was expired but never compacted. A team had to host, schedule and watch a Spark job, and four minutes without it took a Trino query from 0.2 s to 36 s. The job also stayed on one table, and showed no progress.

**The roofline.** At 60 files a second, a round of 90 s has 5,400 files of a few KiB. Each costs one GET of about 35 ms, so 32 at once take 6 s. The bytes cost nothing beside that. A large file is bound by the CPU that decodes and encodes its rows.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where it runs | A process of its own, whose Parquet, ORC and Hadoop are not on a node's class path in the package | In the nodes, where one large row group could cost an election |
| How `up` stays light | An idle process, started once the cluster is ready and not waited for. It asks for a ranking at most 1% of the time. `demo`, `bench` and the tests start none | Starting it when a table asks. A detached cluster has no process that could |
| Where leases live | In the memory of the table's owner. Only pauses, the last run and an erasure are in the log | In the log, at a write every 3 s for each table. Every commit is validated, so a lost lease only wastes work |
| How tables share it | One round for each lease, with the longest overdue first | A visit that lasts until the table is done, as in the job |
| How a commit is validated | It compares each input's deletes as they were read with those of the newest snapshot, and the catalog validates from there | From the plan's snapshot, minutes and thousands of snapshots earlier. That can only refuse, and cannot carry a delete over |
| Equality deletes | One map for a group, from each key to its highest sequence number | Iceberg's `DeleteFilter`, which builds a set of all keys again for each data file |
| Where a new file is written | To a nameless local file, which is read back, compared by a checksum for each input, and then uploaded | Straight to storage. A managed table's keys cannot delete, so a faulty file would stay, with its rows |
| Memory on a large table | A sample of whole partitions, drawn anew each time | The first 50,000 files, among which those that can never be merged would hide all others |
| Erasure | A request with a sequence number, whose stages are read from the table's rows | A limit on the age of deletes. A later deletion vector takes over an earlier one's rows, so a delete has no age |

[Yielding](yielding.md) has its own entry.

## Measured

All on a shared machine with a load of 50 to 215, on slow storage, so the times are noisy. Upkeep had four threads and the Spark job `local[4]`. Both include the JVM's start.

| Backlog | Upkeep: wall / CPU | The Spark job |
| --- | --- | --- |
| 300 small files, two runs | 7 s / 15 s, and 16 s / 14 s | 23 s / 50 s, and 49 s / 47 s |
| 5,000 small files, one run | 14 s / 37 s | 56 s / 92 s |
| 104 files of 322 MB in all, one run | 26 s / 50 s | 31 s / 78 s |

An idle process holds 146 MB.

**[The soak](../docs/internals/testing.md#the-soak) did not pass.** [A later entry](minor-rounds.md) has the causes. Its one whole run took 16 minutes, with `soak.nap-seconds=40`, at a load of 50 to 100. Spark and Trino then read the model's 290,407 rows, after four kills.

| Figure | Minutes 8 to 12 | Minutes 12 to 16 |
| --- | --- | --- |
| Commits' p99 | 261 ms | 227 ms |
| A selective Trino query | 9.9 s | 8.5 s |
| Live files | 7,014 | 6,210 |
| Storage | 319 MB | **442 MB** |

- Storage only grew, because the soak's cluster kept restore points for the default hour. It now keeps them for a minute, but no run has yet shown flat storage.
- Seven of nine stock statements landed, and all four through our client. The two that failed were Spark's MERGEs of 114 s and 122 s, which could no longer find their first snapshot, as happens to a statement longer than the window of 90 s. The five stock ones of under a minute all landed, which is too few to show 19 in 20.
- The query is flat but slow, beside thousands of small files. They reached 15,600 after the owner's first kill, when upkeep did not commit for four minutes.
- With `soak.history=200000`, the first two statements failed. The table's newest snapshots were dated over a minute ahead, so the window had only 200, and Trino found the snapshot log unsorted. The likely cause is `LongHistories`: its snapshots follow a real one of today, so each is moved to a millisecond after its parent.

## What went wrong

- **Reading a file back cannot see a misreading.** A tester, a model, imported a column of unsigned 32-bit numbers. Iceberg's reader gave 3,000,000,000 as a negative number, and upkeep stored that for good.
  Parquet columns must now have a type from a list that is known to be read exactly. Bytes that are not UTF-8 are the same kind of fault: the reader replaces them, so a file that shows U+FFFD is read again as bytes.
- One such file first failed its whole group, in every round. A try now collects all faulty files, and the group goes again without them.
- An erasure first said "gone" while its file lay outside the table's directories, where the catalog deletes nothing. Its own test found that. It now names the directory.
- It said so too while a live manifest had the removed file as a deleted entry, with its bounds, which for a small file are its rows. A tester found an address there on an idle table. Upkeep now rewrites those manifests first.
- Adding new files to a waiting round raised the sequence number of all its outputs. An erasure from between would then have taken a file with carried deletes for clean. Rereading the code found that.
- A visit gave up after 20 minutes whatever the table's `yield-ms`, so a long one could have kept it from ever committing.
- Iceberg lets a rewrite add a delete file only in place of another. A late delete file that also names files which stay is therefore split, and then removed.

## What is left

- Upkeep does not sort, and a merge of sorted files is not sorted.
- A killed process leaves its uploaded files as orphans, which may hold erased rows until `waybill.managed.orphan-age-ms` has passed.
