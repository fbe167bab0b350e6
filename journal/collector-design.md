# One collector: a chain of differences, and no index of files

**Nothing on this page is built.** It is a decision, and an order of work.

## The problem

The catalog's expiry deletes only lists and manifests that the catalog wrote. Every data file that it expires stays for ever,
erased rows included, and Spark's clean-up no longer sees those snapshots. A managed table needs the catalog to delete each
file in the table's own, [never shared](purging-unshared-directories.md) directories that nothing has reached for an hour.

Today three rules decide what goes: `Purge` walks a dropped table, `Expiry` gives the catalog's files a `Garbage` row if
history is one line, and `Draft` does so for metadata files. A review proposed an exact row for each file, which would also
replace the `Census`. Its cost to a commit had not been measured.

## The options

| | How it knows that a file is unused |
| --- | --- |
| Index | A lasting row for each file names the snapshots that added and removed it, as `FileGuard`'s notes do for a day |
| Child | An expired snapshot has the file and its child does not. No branch's head or tag has it, and no note says that it came back |
| Full | It reads every expired and every kept snapshot, and subtracts. This is how Iceberg's reachability is defined |
| Chain | The same subtraction, but each snapshot stands only for what it has beyond one later snapshot, and those differences are remembered |

## What the index costs a commit

A throwaway program drove `Store` at 8b251bd5 with the benchmarks' append, and for each file a key and a value as
`FileGuard` writes them, as a note or as a row. It loaded 3 million files into 30,000 tables first. These are
**measured**, in three alternating runs on a busy machine with a 4 GiB heap. Times are CPU times.

| For one commit | Notes, as today | Rows |
| --- | --- | --- |
| Bytes of the command: no file; 1; 1,000 (compressed) | 1,422; 1,455; 14,637 | The same |
| Bytes a file on disk | 20 | 21 |
| Look-ups of a new file that reach RocksDB | 2.6% | All |
| Look-ups, 1 file | 1.7, 1.9, 2.3 µs | 7.4, 4.3, 5.9 µs |
| Look-ups, 1,000 files | 1.3, 1.4, 1.2 ms | 3.5, 3.1, 3.5 ms |
| The whole process, 1,000 files | 5.8, 6.0, 5.5 ms | 10.2, 8.3, 10.1 ms |

The whole process's time at one file, 28 to 53 µs, was too noisy to tell the two apart.

**We guessed wrong that the commit's cost would decide.** It is 2 to 6 µs a file, and the 43 bytes that the review quoted
came from a benchmark with random keys and values. But every filter fitted in the cache here. By **arithmetic**, five days of the peak at one
file a commit leave 1.7 billion files, or at least 36 GB on each node. Their 2.2 GB of filters would share a cache of 256 MiB with
all tables' rows, so most added files would wait for the disk. That size was not run.

## What the others read

Iceberg 1.12.0 wrote histories of 1,500 snapshots in memory, and a second throwaway program ran each rule over them with
the newest 600 kept. Taking those as five days, it looked daily and every six hours. It compared each answer with the Full rule's.

- **Usual** is near the peak's mix: 6.5% overwrites, 1.3% compactions and the rest merging appends, one file each. 86% of its
  snapshots list all of their parent's manifests.
- **Odd** adds 1% each of cherry-picks, rollbacks and removed paths that are added again, and 0.5% of tags. It has three seeds.
- **Churn** is 90% overwrites.

These are **counted** GETs for each expired snapshot, daily / six-hourly, at about 6.5 KB each.

| Rule | Usual | Odd | Churn | Needed files taken, in Odd's three runs, daily |
| --- | --- | --- | --- | --- |
| Child, without heads or notes | 2.0 / 2.1 | 2.0-2.1 / 2.1 | 2.1 / 2.4 | 127, 316, 327 |
| Child | 2.3 / 3.7 | 4.5-6.3 / 12-19 | 2.3 / 3.1 | **5, 2, 2**, and it missed 16, 14 and 22 |
| Full | 12 / 43 | 12-13 / 44-46 | 12 / 43 | The reference |
| Chain, along children only and remembering nothing | 5.6 / 18 | 6.9-7.6 / 23-27 | 12 / 42 | None |
| Chain, along children only | 2.3 / 3.5 | 4.4-5.9 / 12-19 | 4.1 / 4.7 | None |
| **Chain** | 2.0 / 3.2 | 2.2-3.1 / 3.7-5.0 | 4.3 / 5.0 | None, and it missed none |

Child fails because a note lasts a day and a retention five: a path that came back, and was removed again, is in kept
snapshots that no head and no note shows. A first Chain followed only children, and so read every tag and every dead end
whole at each look. Nothing in the argument below needs a child, and dropping that rule removed the cost.

Chain's figures assume that a commit records whether it kept its parent's manifests and files. Without that, each snapshot costs
up to two more GETs, once. The histories have no delete files, no second long-lived branch and at most a few hundred live files.
The time to parse what is read was not measured.

## Side by side

This table is **reasoning and arithmetic**, for the peak with five days' retention. Lines are guesses.

| | Index | Child | Full | Chain |
| --- | --- | --- | --- | --- |
| Branches, tags, rollbacks | By `Ancestry`, which may say "unknown" | Reads every head | Right | Right, and asks no ancestry |
| Cherry-picks, paths that return | Right if every kind of commit writes its events | Wrong after a day | Right | Right |
| A Puffin file with several vectors | Needs a count for each path, since the guard knows vectors | Needs a rule | Right, by path | Right, by path |
| A register, or an upgrade from 6335daf | Must read all history first, and find what old nodes committed meanwhile | Nothing | Nothing | Nothing: a missing difference is computed |
| A bug in the commit path's bookkeeping | Deletes data | Deletes data | Harmless | Deletes only a path that came back |
| GETs a second, daily / six-hourly | Some, since a hash is no path | 9,000 / 15,000 | 49,000 / 174,000 | 8,000 / 13,000 |
| On each node | 36 GB or more, and 2.6 times that with manifests | Nothing | Nothing | 43 GB with manifests: 2.6 hashes a snapshot, only ever scanned |
| Lines out; in | 1,550; 1,150 | 550; 450 | 550; 350 | 550; 500 |

All four also need a row for each expired snapshot until it is collected. Backups, tables that can be undropped and other tables' files
are the same for all: `BackupHolds`, `Dropped` and `Footprint` decide them, as today.

## The choice

**Chain.** The index is cheap enough for a commit at the size that was run. It loses because it would be a second truth
beside the manifests, which every commit, every register and every old node must keep exact, and whose errors delete data.
Chain's rows are a cache. The census therefore stays, and the collector removes little more code than it adds.

Give each snapshot of a set an *heir*: a child that is in the set, or else the set's next snapshot in the order of landing.
Its *difference* is the manifests that it lists and the heir does not, and their live paths, less those of the manifests that only the heir lists.
The newest has no heir, and its difference is all that it reaches. Heirs are always later, so by induction **the
differences of a set add up to exactly what the set reaches.** One look at a table does this:

1. The *due* snapshots are those that expired over an hour ago, and before the backups' horizon. All others are *kept*.
2. The candidates are the due snapshots' lists and statistics and their differences, with heirs among all. They are read from storage,
   oldest first and up to a bound on memory. Snapshots past the bound count as kept.
3. It strikes out what the kept snapshots name, with heirs among the kept. Only the newest is read whole.
4. It locks the rest through the log, strikes out what has landed since step 3, asks `Footprint` again, and deletes.
5. It deletes the due snapshots' rows.

A purge is a look with nothing kept. A look reads the newest snapshot whole, so that part follows the table's size and not the change.
Hourly looks cost Usual 10 GETs a snapshot. So look when the due snapshots outnumber the head's manifests, and at least daily.
An erased row's file then goes within the retention, a day and an hour, and up to 25 hours more under a backup's hold.

### Invariants

- A file goes only if no kept snapshot reaches it at a position of the log at which it is already locked.
- A commit rests on the lock of every path that it names and its parent does not. `Snapshots` does so for added files, manifests and
  lists. Check it for the files that an `OrphanedSnapshot` carries over from an expired base.
- A remembered difference names its heir, by a serial that is never used again, and counts only while that heir is kept.
- A kept snapshot that cannot be read ends the look, and encrypted tables are never collected. A due one that cannot be read only leaves files.
- Data files go before manifests, manifests before lists and lists before rows, so a look that was killed can run again.
- Paths are compared in canonical form, without a vector's offset. Two paths with one hash can only keep a file.
- An old node that expires a snapshot writes no row for it. It strands files, which is safe. But that snapshot's hour is then unknown
  to a look that shares its files, so a table can be managed only once `ClusterFormat` says that no such node is left.

### Rows

| Key, under the table | Holds | Written by |
| --- | --- | --- |
| Time of expiry, serial | The snapshot's id, parent, list and statistics files | `Draft.removeSnapshots`, through which every expiry passes, in a managed table |
| Serial, part | The heir's serial, and the difference as 8-byte hashes | A look, in the background |
| In the snapshot's own row of `Lineage` | Two flags: it keeps all its parent's manifests; all its files | The commit, from `Delta`. Unset means unknown |

The collector replaces `Purge`, `FileWalk`, the `RETIRED` rows with `Expiry.collectGarbage`, and `Deleter`'s two ways.
In a table that is not managed it takes only the catalog's own files, as released. Metadata files need a time and no
reachability, so they keep their `Garbage` rows, and rows that 6335daf wrote drain the same way.

## What deleting costs, under every option

Usual leaves 3.5 files for each expired snapshot, counting its list. At the peak that is 14,000 deletions a second, and `DeletionLocks` sends one request
for each. It needs `DeleteObjects`, which 40147dd has.

**Locks on single files will not do at that rate.** Each is a row for 25 hours, and each commit's paths are looked up among them on every node.
`SparseRows` answers that from the heap only while they are few. **Measured** with a 13 GiB heap: no look-up reached RocksDB at 200,000
locks, and every one did at 250,000. With 4 GiB every one did at 100,000. The peak would pass that within a minute, and so pay the index's price after all. A large purge can do so today.

The candidate remedy is to condemn by a new version of the table, which writes an event into the note that `FileGuard` reads for each added file anyway. The
table's head then orders it against commits. Manifests would need such notes too, and another table that enters the directory must
rest on the directory's lock, as only a register does today. This is not tried.

## Steps

Each can land by itself, and the first five delete nothing new.

1. Write the difference of two snapshots and the sum over a chain, with no rows. Test by properties that it equals the
   simulation's `Reachability` for any subset of a history, with delete files and shared Puffin files.
2. Write the rows of expired snapshots, behind `waybill.managed`.
3. Add the look as a dry run. Have the simulation require, under faults and restores, that it lists exactly the unreached files.
4. Remember differences, and add the two flags. Run the simulation with and without them, and count GETs in a test.
5. Delete in batches, and mend the locks.
6. Let it delete in managed tables, under `DeletionChecker`.
7. Move purges and the catalog's own files to it, and remove the old code.

Files that no commit ever named need a listing of storage, and are a separate piece of work.
