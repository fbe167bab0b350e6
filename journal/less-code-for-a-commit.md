# Less code between a request and its proposal

## The problem

After [tables were kept ready](resident-record.md), a commit still took 4.3 ms of the nodes' CPU. The aim was to bring keys, lanes, attempts, checks and manifests to a third of their cost. **That was missed: they fell by 30 to 40%.**

In a profile of real nodes at 800 commits a second, these parts had 17% of the samples. No method stood out. What they shared was general machinery: streams over one element, Avro's schemas and
Iceberg's generic records, and guards that were made for every commit though few could fail them.

## What changed

1. **A request is resolved once.** The kinds of its updates, and whether a summary names a run, are found as it is read. The guards for removals, definitions and runs then cost other commits a branch.
   `Attempt.apply` has the one [list of checks](../docs/internals/architecture.md#the-checks) that all kinds of change share. One snapshot that may be rebased no longer asks for a census before the lock, since it has no turn to lose.
2. **Manifests have no generic records.** A schema is arranged once for reading, statistics stay encoded, and an append's JSON goes straight into that form. A short list is encoded without a thread.
3. **An engine's expiry reads each list and manifest once.** Two guards had asked storage for the same files, and one had parsed the whole history to learn that it was a single chain.
4. **Small things:** no wake-up when nobody waits for memory, no regular expression for a client's version, inflaters from a pool, and a name's row from what the node remembers.

The price is about 1,400 more lines, and a reader of data files' JSON that must agree with Iceberg's. `AppendedFilesTest` compares the two field by field.

## What each change gained

Microseconds of CPU in `Catalog.handle`, and then KB allocated, with each change added to those on its left and no other. A throwaway driver sent one request at a time to 150 tables of 30 columns, with the ledger and storage in memory
and counted too. The 100 files have statistics. The five builds ran side by side on a busy machine, and each figure is the mean of two runs. Times differed between the runs by up to 11%, and sizes by under 1%.

| Request | Before | 1. Resolved once | 2. No generic records | 3. Expiry | 4. Small things |
| --- | --- | --- | --- | --- | --- |
| Our append | 930; 239 | 750; 210 | 680; 191 | 690; 191 | 680; 190 |
| Stock append | 1,770; 290 | 1,240; 234 | 1,120; 202 | 1,120; 202 | 1,100; 208 |
| Stock append, rebased | 1,660; 388 | 1,150; 326 | 1,020; 280 | 1,010; 280 | 1,000; 283 |
| Row delta | 1,850; 286 | 1,310; 234 | 1,210; 210 | 1,220; 211 | 1,200; 216 |
| Overwrite | 2,040; 356 | 1,680; 301 | 1,510; 255 | 1,550; 255 | 1,490; 260 |
| An engine's expiry | 2,820; 946 | 2,830; 927 | 2,700; 898 | 2,490; 678 | 2,440; 677 |
| **These, as a mix** | 1,260; 284 | 970; 246 | 880; 221 | 890; 216 | 870; 216 |
| Our append of 100 files | 12,710; 6,162 | 12,030; 5,757 | 8,640; 3,580 | 8,680; 3,583 | 8,400; 3,580 |
| Stock append of 100 files | 5,380; 1,128 | 4,180; 744 | 3,580; 668 | 3,590; 671 | 3,550; 668 |

The mix lost 31% of its time and 24% of its bytes. The third change shows only in expiries. **The fourth shows no gain here,** and costs a stock commit about 5 KB. A try on a quiet machine ran past its time limit, and gave no figures.

In `CommitCostTest`, with the other work that landed meanwhile, our append fell from 177 to 130 KB and a stock append from 290 to 203. On a wide table they fell from 246 to 201 and from 330 to 244, and on a cold one from 272 to 218 and from 397 to 307.
The first change saves an append two ledger reads, and the fourth saves one.

On real nodes, with async-profiler, these parts went from 22,900 samples to 14,000 after the first three changes, and streams' own machinery from 6.5% of all samples to 2.9%. Those are one run each, on a busy
machine, and other parts had changed too: all samples fell from 134,600 to 100,300.

## Where the mix's reads go

`CommitCostTest` explains half of the 34.5 reads that a commit of the peak's mix made at that point. The rest are its 2.7 loads, and background work.

| Share | Of |
| --- | --- |
| 16% | Deletion locks, of files and areas. Most are answered from the heap |
| 14% | Expiry |
| 12% | Whether the cluster is open to all |
| 11% | Censuses |
| 8% | Claims to a turn |
| 7% | Scans for tables' health |
| 6% each | The table's doomed files; the head |
| 3 to 4% each | The file guard; the list of changed tables; the name; the key |

## What was not built

The largest items that are left in these parts are the request's JSON tree (0.7% of the nodes' CPU), inflating (0.4%), deflating the new list (0.4%), and the caches of parents and lanes (0.3% each).

| Idea | Why not |
| --- | --- |
| Parsing requests without a tree | A stored key's fingerprint is of the fields in sorted order, so it needs the whole of each object. The tree and the fingerprint are half of what an append of 100 files allocates, but such an append waits for a HEAD of each file, and past 256 KB our client sends manifests |
| A new list as a copy plus one entry | It needs lists that are not compressed, or a kept prefix of the deflated stream. It would save an estimated 0.3 to 0.5%, and the larger lists would cost more than that to store |
| A manifest's header kept for each table | 7 KB for each table that an owner holds |
| Callbacks in place of waits | Parking and resuming virtual threads is 0.4% of the CPU |
| Skipping deletion locks while none exists | It would lower the count of reads and hardly the CPU, and puts a special case into a guard against lost files |

## One walker

Five walks over a table's files each had a rule for telling a missing file from a damaged or a refused one. They now read through `ManifestWalker`, and get that answer as a value. It saved no lines. The guards of an engine's expiry, censuses,
imported files and gained compactions still have reads of their own.
