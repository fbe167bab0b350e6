# Making the generator send unlike commits

## The problem

Every commit of the generator added one file without statistics to a flat table of format 2, as one principal, in one namespace.
Two rounds of tuning were measured on that alone. A cost that only another kind of commit has could not be seen.

## Choices

- **Optional fields.** A table set has `format`, `nested` and `namespaces`, and a group `files`, `statistics` and `principal`. The new operations
  come last in their enum and nothing new is drawn at random, so an old file has its old schedule.
- **Files are still named by their operation.** The nth file has the operation's number plus n times 2^53. The check works out a commit's files
  from its group, so the event files keep their format. Listing them in the event would have cost 4 KB for a commit of 500.
- **All files of a commit lie in one partition,** since the check's rules on conflicts go by one partition for each change. So a commit
  that spans partitions is still not measured.
- **Deletion vectors are real,** and replace the one that their file has. A placeholder would mislead as soon as the catalog reads one.
  The replaced vector is logged after its data file, and the check treats it as a removed file.
- **The stock stand-in's own append was not extended.** Iceberg's library builds every other kind, which costs the generator more CPU but needs no
  second proof that both send the same.
- **Lists, creates and drops are plain REST requests,** as old retries are. They lose replies and send late duplicates like commits, so a duplicate
  of a create can arrive after its table's drop. A listing is judged only on tables whose state was known before it began and unchanged when it ended.
- **Principals turn on authentication and the audit log, but not TLS,** which the local cluster does not have. It could not find its leader or admit a fourth
  node under authentication, because it asked without a token. It now asks as admin.

## What each kind costs

Three nodes, 10 tables of 30 columns and 20 snapshots, six workers with `--one-each`, 40 operations a second offered (2 for 500 files), and 9 s counted after 4.
Each figure is from one run, summed over the nodes, for one commit with its loads. The machine's load was over 300, so no times are given.
The nodes were 0.6.0 before the resident record. No run broke a promise, and nobody gave up.

| Kind | Client | Commits | Ledger reads | Writes | Forwards | MB allocated | HEAD | GET | PUT | DELETE |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Append of one file | ours | 325 | 50 | 8.9 | 0 | 0.87 | 1.0 | 1.3 | 5.7 | 2.9 |
| | stock | 281 | 106 | 9.9 | 2.6 | 1.29 | 1.0 | 3.4 | 5.1 | 2.9 |
| The same as the cluster's first run | ours | 215 | 54 | 8.9 | 0 | 1.15 | 1.0 | 1.9 | 6.2 | 2.8 |
| | stock | 114 | 113 | 10.1 | 2.7 | 2.11 | 1.0 | 5.6 | 6.6 | 3.0 |
| With statistics | ours | 299 | 53 | 9.0 | 0 | 1.05 | 1.0 | 1.4 | 5.8 | 2.8 |
| | stock | 225 | 109 | 10.1 | 2.7 | 1.50 | 1.0 | 3.8 | 5.4 | 2.8 |
| 120 nested columns, with statistics | ours | 304 | 50 | 8.9 | 0 | 1.25 | 1.0 | 1.3 | 5.7 | 2.8 |
| | stock | 217 | 104 | 10.0 | 2.6 | 1.53 | 1.0 | 3.9 | 5.4 | 2.9 |
| Append on format 3 | ours | 314 | 54 | 8.9 | 0 | 0.91 | 1.0 | 1.3 | 5.7 | 2.8 |
| | stock | 237 | 110 | 10.1 | 2.7 | 1.41 | 1.0 | 3.7 | 5.3 | 2.9 |
| Position deletes | ours | 207 | 114 | 9.0 | 0 | 1.37 | 1.0 | 4.0 | 4.4 | 2.9 |
| | stock, 1.17 tries | 152 | 128 | 10.4 | 3.1 | 1.76 | 1.0 | 5.0 | 6.8 | 4.0 |
| Deletion vector | ours | 198 | 117 | 9.5 | 0 | 1.51 | 1.0 | 4.5 | 4.7 | 3.0 |
| | stock, 1.17 tries | 159 | 135 | 10.9 | 3.0 | 1.85 | 1.0 | 5.3 | 6.8 | 4.1 |
| Upsert | ours | 211 | 116 | 10.0 | 0 | 1.52 | 2.0 | 4.9 | 4.6 | 2.9 |
| | stock, 1.28 tries | 150 | 135 | 12.0 | 3.0 | 2.06 | 2.1 | 6.5 | 7.2 | 4.4 |
| 500 files with statistics | ours | 14 | 1,492 | 474 | 0 | 39 | 468 | 30 | 16 | 4.9 |
| | stock | 15 | 1,623 | 510 | 2.8 | 21 | 506 | 30 | 14 | 5.2 |

At these low rates few commits share a mark, and the nodes' idle work is divided among few commits. So PUTs, DELETEs and allocation are higher than at the peak,
and the last two rows' GETs and PUTs say little. The two plain runs show how far allocation moves with the compiler and the rate: differences
under a third mean nothing. With 14 commits, one that straddles the window's edge moves a figure by 7%, which is why ours shows fewer than 500 HEADs.

**The worst gap is the commit of many files.** Each file costs about three ledger reads, one write on every node and one HEAD, and 40 to 80 KB of allocation.
The note and the HEAD keep promises, but one read would do. Our client's commit allocated nearly twice what a stock one did, though the
catalog then also parses the files' JSON and writes their manifest. Neither was profiled.

Next comes any row delta through our client, with its load: 2.3 times the reads of its append, and three more GETs. Statistics, nested types and format 3 add no read, write or request.

Four later runs appended through our client to 1,000 new tables of one namespace, on a fresh cluster each, with about 145 commits counted:

| For each append | Ledger reads | Writes | Forwards | MB allocated | PUT |
| --- | --- | --- | --- | --- | --- |
| Alone | 134 | 14.2 | 0 | 2.1 | 11.7 |
| As a principal with `write` | 45 | 11.7 | 0 | 2.1 | 10.8 |
| With one listing | 37 | 11.5 | 0 | 2.2 | 11.8 |
| With one create | 132 | 21.7 | 0.7 | 2.7 | 15.8 |

These say little. The plain run read three times as much as two that did more, perhaps because background work on the new tables fell into its window.
A listing of 1,000 names plainly does not count a read for each. Drops were run and checked, but not counted alone.

## What went wrong

The first run of `unlike-commits.json` shared eight busy cores with a test suite, and collapsed: 475 operations gave up, most of them stock deletes and upserts.
No promise was broken. It also listed 24 deletes that failed with Iceberg's "Snapshot is not an ancestor", from all kinds of client. The likely cause is that they were
over 10 s late, so that the workload's own expiries had removed their base. That was not traced. At `--scale 0.3`, after a rehearsal, nobody gave up and nothing failed.
