# Events, and loads of several tables

## The problem

A pipeline could learn of a commit only by polling each table. Who dropped a column was in the audit log of whichever node got the request, as a
`COMMIT_TABLE` like any other. Two loads could show half of a transaction.

Events must come once, in the log's order, from any node, for a day. At the peak that is 350 million, and the commit path pays for each.

## Where to keep them

`FeedBenchmark` applies 160,000 commands of an append's size in rounds of 16, on 30,000 tables with 50 principals, and then flushes. CPU is the whole
process's for one commit, in three runs after a warm-up. The machine was busy with other work, so only the bytes are exact.

| Place | CPU, µs | Log bytes | Disk bytes | |
| --- | --- | --- | --- | --- |
| Nowhere | 37.3; 43.3; 41.3 | 457 | 560 | |
| **One note for each log entry** | 39.2; 42.2; 39.9 | 495 | 600 | Chosen |
| One note for each event | 41.7; 42.1; 42.9 | 499 | 609 | Each also takes room in the notes' filters on the heap |
| One row for each event | 41.8; 45.6; 45.2 | 499 | 609 | Something must delete them, and a range deletion empties the cache of rows |
| In the key's record | 39.9; 40.8; 40.7 | 496 | 595 | Records sort by when a client minted the key, so it needs an index as well. Expiries have no key |

The differences are small, and what decided was the last column. Two more were reasoned about and not built:

- **Reading the Raft log again.** It costs a commit only its principal. But the log does not say which commands applied, a node that was filled by a copy lacks it, and a day of it is 160 GB.
- **A column family of its own.** It would be the tidiest, but earlier releases cannot open such a store, so it would raise the store's format and complicate copies during an upgrade.

Notes already lapse after a day, go as whole files, and are in checkpoints, backups, the archive and the replicas' hashes. So the ledger gained one edit and nothing else.
Blocks have consecutive numbers, not log indexes. A reader then needs no scan, and a missing number *is* the proof that a cursor is too old.

An event holds its table's name and UUID. A table id would be shorter, but its rows may be renamed or erased within the day.
Each snapshot's `i` row also gains its principal's name, which the table above leaves out. So does it the owner's work of making the event. No end-to-end run compared commits with and without events.

## Gaps that had to be closed

- **The end of an upgrade.** A command that is built at cluster format 1 has no event, and could land after format 2 and the first cursor. It now requires that the format has not risen, and is rebuilt otherwise.
- **A restore** uses the blocks' numbers again, so a cursor names its cluster.
- **All disks going back** does so under the same cluster id. A cursor therefore holds its block's time too.
- **Grants** are read after the events, so a long wait cannot show what came after a revocation.
- **A filter on a hidden name** would have shown that a readable table was renamed to it. The filter is applied again after names are hidden.

## Delivery

One thread on each node looks at the feed's head every 10 ms while anyone waits. A signal from the thread that applies the log would save 5 ms on average, but would wake every follower for every entry.

`DeliveryBenchmark` ran beside native appends to 3,000 tables, with everything on 12 cores. Times are from the acknowledgment, as p50 and p99 in ms.

| Run | Load | 3 followers of everything | Followers of one table |
| --- | --- | --- | --- |
| 1 | 4,000 a second offered to cold nodes, which never caught up and carried 3,000 | 14, **68,737** | 30: 8, 1,371 |
| 1 | None | 5, 15 | 30: 5, 15 |
| 1 | None | 10, 25 | 300: 10, 25 |
| 2 | 2,000 a second | 6, 53 | 30: 16, 57 |
| 2 | 2,000 and then 4,000 a second, with up to 4,000 commits waiting | 26, 293 | 300: 29, 566 |
| 2 | None | 5, 14 | 30: 5, 14 |

**A wrong guess.** Followers that were behind gave way to commits like background work, for up to a second before each page of 1,000 events. In run 1 they therefore read more slowly than
commits landed, for as long as the overload lasted. Their work follows the commits that land, so putting it off saves nothing. They are now bounded only by sharing one core.
Run 2 has that fix, but also a gentler start, so it does not show the fix alone.

100 ms holds at half the peak. At the peak these cores are saturated, and commits themselves took a second. It remains to be measured on separate machines.

## Tracing a dropped column

A search of a busy day's events takes minutes, and finds nothing after that day. So a table keeps its own last changes in rows, which only the commits that make such a change write.
One ring would let a job that sets a property with each commit push a schema change out within minutes, so columns have their own.

Changes are found by comparing two versions. A request's own updates only say "add this schema and make it current".

## Several tables at one position

Asking each table's owner would need locks, or a second round to see that nothing moved, which a hot table never allows. Every node has all rows, so the node that gets the call
reads names, versions and the cursor from one frozen view, starting from its cached versions. Writing a metadata file makes a new version, so this load cannot promise one.
