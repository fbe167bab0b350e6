# Moving old history off the nodes

## The problem

Each commit left 319 bytes of rows on every node for good: 110 GB a day at the peak. The target was 20. The snapshot is only
the obvious row. Listing every writer of a `t` row found nine kinds that grow with commits: the snapshot, its log entry, two
kinds of statistics, where it landed, its origin, the manifests that it retired, its runs, and its write-audit-publish id.
Forks, writers' names and foreign directories also keep a row each, but grow with those things and stay in the ledger.

Lists are easy to move, since they are read in order. The hard part is the lookup of something that is *not* there: each
standard commit asks whether its snapshot id has landed, and each Flink commit whether its run has. That must not reach storage.

## Options for the lookups

Only the last was built. The others' figures are estimates.

| Option | Why not |
| --- | --- |
| Forget old ids and runs, as expiry does | A sink that restores from an old savepoint under a window relies on its run's record |
| A Bloom filter for each file | 5,000 filters a day on a hot table, all probed by each commit and all in the heap |
| Keep each key, and move only its value | Exact and simplest, but two 8-byte random keys are already over 20 bytes on disk |
| Buckets of hashes, many to a row | About 6 bytes a key, but each seal rewrites a thousand rows |
| A stub row for each id: 5 bytes of hash, and a volume's number | Chosen. One filtered read for a new id. A row whose stub is taken just stays in the ledger |

## The rules that keep it safe

- **A volume holds the ledger's own keys and values.** So the code above reads a sealed row as it did before, and a new kind costs a line.
- **Sealing is a version of the table.** The first idea was a command beside the commits, since it changes nothing visible. But a
  queued commit that deletes a row would then land after the seal, and the row would live on in the volume.
- **The ledger is read first, and wins.** Rows only move one way, so a reader needs no snapshot across both. A tag copies its
  snapshot back and leaves the volume's in place; marking that one dead would have opened a gap for readers.
- **Deleting sets a bit.** Rewriting a volume for each removal would make one request for scattered snapshots enormous.
- **No failure deletes a file.** A volume is named by its checksum, so a second try writes the same file.

## Numbers

docs/concepts/history.md has the runs. Sealing a backlog took about 190 volumes in each sweep on one table, or 100 times a hot table's rate.
Appends to that table were no slower than those to a new one beside it: the median ratio of their p99s was 1.07.

I guessed 8 bytes for a stub. It was 11, because LZ4 does nothing for hashes and leaves RocksDB's per-row bytes. Four million
synthetic stubs of one table, in one file:

| Blocks | Bytes a stub |
| --- | --- |
| LZ4 | 11.5 |
| LZ4, a restart every 64 keys | 11.2 |
| LZ4HC | 11.0 |
| Zstandard | 8.7 |

Zstandard everywhere would cost CPU at each flush, so it starts at a store's fourth level. A store scaled down to have one
held two thirds of the stubs there, at 10.3 bytes each overall. A stream's commit therefore costs 17 to 22 bytes.

## The heap

A list that only grows stayed in memory, and an unread one was weighed as if it had been read, so a table of 5 million
snapshots would have been evicted at each use. A list is now weighed when it is read, and one of over 8,192 entries that no
file has needed for ten minutes is dropped again. Tagging an old snapshot used to read the whole list to find it.

The janitor also wrote a whole metadata file for each changed table every three minutes, which is quadratic. It now waits an
hour from 2,000 snapshots and a day from 20,000, and stops at a million.

## Not done

- No run had 30,000 tables. Each keeps 1,024 to 2,048 snapshots in the ledger, which would be 10 to 20 GB in all.
- The speed of expiring millions of sealed snapshots, and of a stock load that must read a thousand volumes, is not measured.
- Statistics that a registered table brought, or that are computed late, stay in the ledger.
- Volumes that the old cluster wrote after a backup are never deleted by the restored one.
