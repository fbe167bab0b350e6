# A commit in three rows

## The problem

Every node stores every commit, so this cost does not fall as nodes are added. A commit of the peak's mix made 12.9 writes to each store, and the aim was 7.
Beside its key, its event and its file's note, an append wrote seven rows: the snapshot, where it landed, the head, the ref, an entry in each log, and the mark that the table had changed.
Once the metadata log was full it deleted an entry too, and an expiry later deleted three more rows.

## The roofline

A snapshot must be found in order and by its id, and one row of a sorted store gives only one of those. With the head that is three rows, and six writes in all.
Its expiry deletes two rows and leaves a note. So a table that expires as much as it adds needs nine writes for a commit, where it needed 14.

## Options

| Option | Verdict |
| --- | --- |
| One row for each version, with its snapshot and both log entries | The three have different lifetimes. Trimming the metadata log would rewrite an old row at each commit, and a scan of the snapshot log would pass every snapshot of other branches |
| The snapshot in the row of its id, and only ids in order | Two rows. But reading a history would take a read for each snapshot, and a cold load is to take one or two |
| Recent history stays in the Raft log, with a row for many commits | Backups, the archive, a takeover and a standby would all need the log and Iceberg's rules. Applying and storing were only 4% of the CPU. Not built |
| **The head holds `main` and the logs' newest entries, which become a row every 16 versions** | Chosen. A log loses only its oldest entries, so the head's first ordinal hides them and no page is rewritten |
| Convert old tables | Not needed. A register still gives each log entry a row, so earlier releases' rows are an ordinary case. The code that serves only them is the head without its inline part |
| Let the store skip a put that changes nothing, for the mark of a change | The janitor would still delete the mark twice a minute. It now leaves it for a minute after a change, and commits require it. They rely on it for only half of that time, so the condition should never fail |

## What each change gained

One stock append, as the mean of 64 on a table whose metadata log is full. Bytes include the keys.

| | Before | After |
| --- | --- | --- |
| Head | 232 | 486 |
| Snapshot | 799 | 460 |
| Where it landed | 54 | 55 |
| Ref | 62 | |
| Snapshot log; metadata log | 86; 230 | 17; 25 |
| The whole command | 1,705 | 1,257 |
| Writes, with the key and the event | 11 | 6.2 |

The first column was taken with the mark of a change already gone, and only its count of writes includes that.

`StoreBenchmark#costOfACommit` applied two million commands of each shape to 30,000 tables, in batches of 32 with a heap of 3 GB. The three shapes ran at the same time on a very busy machine, three times.
CPU is the whole process's, with flushes, compactions and the making of the commands. The shapes are imitations, and the first lacks the metadata log's deletions.

| Shape | µs for a commit | Rows on disk, MB | Reads of RocksDB for a commit |
| --- | --- | --- | --- |
| Seven rows | 65; 56; 48 | 700 | 0.10 |
| Three rows | 58; 51; 44 | 552 | 0.31 |
| And abbreviated names | 53; 46; 40 | 404 | 0.31 |

So each change saves about a tenth of the store's CPU. The prototype's gain, from 40 to 23 µs, had two rows and kept ids only on the heap.

## Two reads that always missed

An append asked RocksDB whether its new id had landed, and whether it was [barred](bugs/G9-history-becomes-a-cycle.md). Those were 0.5% and 1.0% of the nodes' CPU, since a miss looks into every file's filter.
The first is now answered by a history of up to 4,096 snapshots that is in memory. For the second the head has 64 bits, which an expiry sets anew from one scan. The two are now 0.1% together, and the scan 0.06%.

I first let the history answer every look-up of an id. But a draft that is out of date would then not find a snapshot that a newer note names, and could fail where it now only loses its race. So only the question about a request's own id uses it.

## The whole mix

**A commit of the peak's mix makes 8.2 writes where it made 12.8, so the aim of 7 is missed.** By arithmetic, most of the 2.2 beyond an append's six are the three that each expired snapshot takes, and the notes of commits with several files.

**The nodes' CPU did not measurably fall:** 4.23, 4.06 and 3.97 ms for a commit, against 4.17, 4.03 and 4.09 without this page's changes ([the runs](a-mark-for-each-round.md#the-nodes-cpu)). The profiles had suggested 2 to 3%, which is about those runs' noise.
Their stores were two minutes old and had hardly compacted. The gain that is shown is in what every added node pays, and in disk.

## For a standby, and for cold loads

- **Going back a version.** Each command still carries all of its version's rows, and nothing is derived when it is applied. So a standby that keeps the former value of each key that a command touches can undo it exactly, pages included.
- **A cold load** read 19 rows and ranges, and now reads 16. Seven are the table's own. The head says whether there are other refs, and holds the whole of a short log. It writes nothing, unless the version has no metadata file.
  One or two reads is missed. What is left needs no new format: a table's rows are neighbours, so one iterator could seek to each kind, and the other nine are about its name and the cluster.

## What went wrong

- I took the store for a third of a commit's cost. It was 4%, and [the log's wake-ups](a-mark-for-each-round.md) 26%.
- Heads doubled in size, and pushed tables' names out of the cache that both shared. At 30,000 tables and a heap of 3 GB, each node then read RocksDB 0.66 times for a commit, against 0.11. Tables' rows now have a cache of their own, which made that 0.31. The rest is heads, and should go with a heap of 8 GB.

## Checks

`PackedVersionsTest` makes random changes across an upgrade, and after each compares the owner's memory with what a new node reads, pages both logs in both directions, and looks for rows that hold nothing.
The upgrade tests open each earlier release's data, and commit past a page.

Once, a cluster of 0.5.0 was upgraded node by node under `bench --uri`, at 100 commits a second of the peak's mix on 51 tables for 170 s. Format 4 came into force after 119 s. No promise broke, and the replicas' hashes agreed.
On the overloaded machine 431 operations gave up, 413 of them in the first 65 s, when the old nodes had fallen behind from the start. The run says nothing about speed.
