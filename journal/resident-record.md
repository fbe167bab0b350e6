# Keeping each table ready on its owner

## The problem

A commit of the peak's mix took 3.2 to 4.2 ms of the nodes' CPU, against a floor of about 0.7. Two rounds of tuning had found a flat profile.
Counting showed why: a commit with its 2.7 loads made 138 ledger reads and allocated 680 KB or more, because each request found its table again from rows.
The aim was half the CPU, 20 reads and 200 KB.

## Counting first

`CommitCostTest` serves one request at a time on a node in memory, and states its reads, edits and storage requests exactly. Allocation repeats to within 4 KB, since
tests run with only the C1 compiler, and has a ceiling 10% above. It includes the ledger and storage in memory, and leaves out HTTP, signing, the log and the other nodes.
The test's own append follows a load that asks for no file, so it writes no metadata file.

The twelve rules that were added since 0.5.0 had cost almost nothing: between 2 reads fewer and 3 more. Of a stock append's 76 reads, 21 were of snapshots' lineage, 18 of the same two rows of inherited
properties, 13 of guards' rows that did not exist, and 4 of the head.

## What each change gained

Ledger reads, and then KB allocated. Edits and storage requests did not change.

| Request | 0.5.0 | Before | Stamps and recent snapshots | Fewer copies | Directory's row; `main` from rows |
| --- | --- | --- | --- | --- | --- |
| Our append | 48; 233 | 46; 228 | 15; 221 | 15; 175 | 14; 177 |
| Our load | 12; 23 | 12; 24 | 2; 21 | 2; 21 | 2; 21 |
| Stock append | 76; 399 | 76; 390 | 18; 347 | 18; 288 | 17; 290 |
| Stock load | 12; 14 | 12; 14 | 2; 9 | 2; 11 | 2; 11 |
| Row delta | 75; 499 | 75; 493 | 23; 447 | 23; 372 | 21; 369 |
| Overwrite | 71; 489 | 74; 487 | 22; 442 | 22; 355 | 21; 353 |
| Expiry | 46; 219 | 46; 215 | 17; 191 | 17; 191 | 17; 194 |
| Wide: our append | 48; 342 | 46; 341 | 15; 327 | 15; 248 | 14; 246 |
| Wide: stock append | 76; 467 | 76; 456 | 18; 415 | 18; 330 | 17; 330 |
| Wide: stock load | 12; 14 | 12; 14 | 2; 9 | 2; 9 | 2; 11 |
| Managed: our append | 50; 234 | 48; 230 | 15; 215 | 15; 173 | 14; 175 |
| Managed: stock append | 100; 412 | 102; 408 | 18; 349 | 18; 291 | 17; 289 |
| Managed: stock load | 16; 19 | 16; 20 | 2; 9 | 2; 9 | 2; 9 |
| Cold: our append | 65; 339 | 63; 338 | 55; 335 | 55; 274 | 45; 272 |
| Cold: stock append | 95; 523 | 97; 519 | 71; 502 | 71; 417 | 52; 397 |
| Cold: stock load | 21; 90 | 23; 94 | 19; 92 | 19; 97 | 19; 96 |

- **Stamps and recent snapshots** landed together. By the rows that are no longer read, a stock append's 58 divide into 18 for the recent snapshots and the draft's refs, 18 for inherited
  properties, 13 for the guards' quiet rows, 5 for the name and the cluster's rows, and 4 for the head.
- **Fewer copies.** `InputStream.readNBytes` takes 16 KB for the shortest file, and a stock commit called it four times. A new manifest was parsed and inflated again just after it was written. Its header,
  which holds the table's schema, was copied four times. `JsonNode.toString` makes new buffers on each thread, and each request has its own.
- The head is read once after each commit, by whichever request comes next. Here that is the load.

## The roofline

The reads that are left in an append, and why:

| Reads | Of | Why it stays |
| --- | --- | --- |
| 1 | The key's record | It is new each time |
| 5 | Deletion locks: two areas and three files | The files are new. `SparseRows` answers most from the heap |
| 2 | Notes: the new file's, and the table's doomed files | Every commit changes their family |
| 1 | Whether the new snapshot's id is barred | It is new each time, and reaches RocksDB |
| 4 | The census's note and its snapshot, before the lock and under it | A note lapses without a new stamp |
| 1 | The name, as a condition | It could come from `Naming` |

Six of these have keys that nobody has seen before, so about 6 is the floor for these rules, and 1 for a load (its client's claim to a turn). The files and the command of an append
are about 12 KB by estimate, so allocation is still over ten times its floor. No site in the product has more than 3% of it now.

An append of 100 files with statistics for 28 columns makes 212 reads, two for each file, and allocates 4.1 MB. Of that 29% is the body's JSON tree, 18% Iceberg's parser of data files,
17% the request's fingerprint and 10% the file guard. Nothing here helps those.

Reads were 7% of the nodes' CPU, so removing them all could never halve it. Their number was a sign of the general code around them, and that code still runs.

## CPU was not measured

Three alternating runs of the commits before and after were meant to give the nodes' CPU for a commit: a quarter of the peak with slow blobs, and the nodes' threads other than the compilers on five cores.
I gave each run 110 s, without having timed one. Starting the nodes, creating tables and rehearsing took 54 to 71 s, and all six were stopped before their reports. So there is no timing.
By the shares of the profiles, I would expect a gain of 5 to 10%, and not the half that was the aim.

One short run on a shared machine gave counts for the whole mix, with requests going straight to their owners too: a tenth of the peak on 801 tables, for 20 s after 27 s of warming up.
The nodes' counters showed **42 reads and 724 KB for a commit**, with its loads, retries and background work. So both aims are missed. The nodes were still working off a backlog from their start, in which two commits gave up.
The test's kinds of request explain only about half of those reads, and I have not found out where the rest come from.

## Options

| Option | Verdict |
| --- | --- |
| One record that the applier updates | The applier would need Iceberg's rules, and a table's lock on the log's thread. Not built |
| One stamp for each table, carried forward by the owner's own command | The owner must then tell its own changes from others' in the same stripe, between the apply and the verdict, with queued versions behind. Not built |
| Trust the head: take all of a table's rows to be a function of its version | False for censuses, the collector's rows and footprints, and nothing would catch the next exception. Used only for snapshots and refs, which only drafts write |
| **A stamp for each kind of row in a stripe of tables** | Chosen. A commit leaves the guards' kinds alone, so nothing is carried forward, and a stripe's other tables seldom touch them. It takes 0.5 MB for each replica, and two stores for each edit |
| One new stamp after each write | Wrong. Between the write and the stamp a reader could see one row of a command, and then a remembered value from before it. So a family has no stamp during a write |
| Each derivation declares the tags that it reads | A forgotten tag would be a wrong answer. `RememberingLedger` notes the reads itself |
| Remember notes | They lapse by time. Only their absence is remembered |
| Remember all of a table's barred snapshot ids by one scan | It would save the one read that always reaches RocksDB, 0.7% of a profile. Each expiry leaves a tombstone in that range, so the scan may cost more. Not tried |
| Keep the finished reply | A stock load now allocates 9 to 11 KB in all, and rendering was 0.8% of a profile, since history is already kept compressed. Not built |
| Keep the encoded list entries and the manifest's header | Writing lists was 0.7% of that profile and building manifests 1.1%. Not built |

That profile was of three overloaded nodes on a busy machine, before their compilers had finished, so it only ranks.

## What went wrong

- The first slots were chosen by the derivation's identity hash, which would have made the simulation's runs differ. A derivation now has a name.
- The nodes' counters wrap `Rows`, and that wrapper did not pass stamps on. It would have been safe, and have turned all of this off on real nodes while the test still passed. The test now counts through the same wrapper.
- I took the footprint that a commit reads for one of the table's rows. It is in the shared index, whose stamp any table's new directory changes, so that read comes back where partitions are often new.

## Checks

`RememberedReadsTest` and `ResidentStateTest` compare remembered answers with the rows. Each of seven guards was taken out in turn, and one of them failed each time. In the simulation a node may find any stamp gone,
and the rows move on between a stamp and its read. A planted ledger whose stamps miss some changes breaks `FRESH_READS` at the second seed.

## Memory

A table in use takes about 1.5 KB for its quiet rows and four times its last two snapshots' JSON, which count towards `cache.size`. The node's derivations have one slot for each 32 KB of `cache.size`, and
are not counted in it. Ordinary names fill 1% more, and the longest an eighth.
