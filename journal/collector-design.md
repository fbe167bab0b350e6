# One collector: a chain of differences, and no index of files

**The collector is built and deletes in managed tables.** Up to "Steps" this page is the design as it
was chosen. [What is built](#what-is-built) says where the code departs from it, and [What is left](#what-is-left) what it lacks.
Its locks are in [deletion-locks-by-batch.md](deletion-locks-by-batch.md), and files that no commit named in [orphan-files.md](orphan-files.md).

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

## What is built

| Step | State | Where |
| --- | --- | --- |
| 1. Differences | Built | `Differences`, `Root`; `DifferencesTest`, `RandomHistory` |
| 2. The property and the rows | Built. A managed table also keeps a retention | `Managed`, `Uncollected`, `Draft.isCollected` |
| 3. The dry run | Built, with a route and a command | `Look`, `Roots`, `Collector`, `CollectionReport`; the simulation's `CollectionChecker` |
| 4. Remembered differences | Built, without the two flags | `CollectorRows` |
| 5. Batches and locks | Built | `LeanS3FileIO.deleteFiles`, `DeletionLocks`, `Deletions` |
| 6. Deleting | Built, through `DeletionLocks.during` and `BackupHolds.horizon` | `Disposal`; `ManagedTablesTest` |
| 7. Replacing the old code | [In part](#step-7-one-way-to-delete-and-three-ways-to-find) | `Disposal` |

Before the new locks and orphans, it added about 1,400 lines to the product and removed 60. The guess was 500 and 550.

A commit asks whether its table is managed only if it removes snapshots or statistics. Any other commit gains one small object, and no
read, row or condition. An expiry in a table that is not managed reads a few rows more, and writes none more.

### Where it departs from the design

- **The collector dates expiries, not the commit.** A command can land hours after its node read the clock, and a backup from that
  stretch has the snapshot. So rows are keyed by version, and every five minutes the collector writes a *sighting*: this version had
  landed by this time. The hour counts from there.
- **While a table has any row, every expiry writes one,** managed or not. Otherwise switching the property off and on would leave a
  snapshot without its hour, as an old node would. The commit therefore needs no condition on its namespace. The collector abandons
  the rows of a table that is no longer managed, in one command, and a look whose own rows have gone stops.
- **Due snapshots past the bound do not count as kept.** A killed look leaves them half deleted, and a later look with a smaller bound
  would end at them for ever. A look spares only the manifests of the heirs to which it has left files.
- **Rows are read in pages,** retained ones first, and not at one position: 5 million snapshots do not fit in a heap. A chain needs
  only to end, without a circle, at a snapshot that is wholly struck out. So pages, and what lands during a look, are chained on.
- **No flags in `Lineage`.** They would add to every commit, and make the commit path's bookkeeping able to delete a file. Without them
  a snapshot's list is read once more. In a test of 80 appends, the first look read every list, and the second 7 for 5 due snapshots.
- **A look is worthwhile** when the due snapshots are also a quarter as many as the retained ones, since it reads rows for each of those.
- **The first file of a batch goes alone.** Iceberg's bulk interface does not say why it failed, so a plain denial would otherwise bar a
  thousand names for good. A batch that gets no answer is never sent again.

An `OrphanedSnapshot` needs its base to be in the table, so what it carries over is retained, and needs no lock. That is from reading
the code. Where the base's list is gone, the manifests that are *presumed* to be the base's are taken on the writer's word.

## What the simulation showed

These are **counted**. "Focused" is `-Dsimulation.focus=MANAGED,REFS,BACKUPS,DELETES`. A seed replays only on its own commit.

| Code | Seeds | Exact dry runs (after a restore) | Files collected (under faults) | Tables with nothing left | Failed seeds |
| --- | --- | --- | --- | --- | --- |
| Dry run only | 60, focused | 73 (36) | | | 1, see 5 |
| Dry run only | 300, also `RUNS` and `NAMES` | 60 (12) | | | 0 |
| Dry run only | 500, focused | 513 (204) | | | 1: the set-up did not repeat a proposal |
| Deleting | 250, focused | 84 (27) | 4,052 (139) | 111 | 0 |
| Deleting | 700 | 269 (2) | 2,149 (386) | 72 | 1, see 3 |
| In pages | 600, focused | 197 (52) | 8,928 (615) | 246 | 1, see 4 |
| Final | 500, focused | 176 (46) | 8,350 (454) | 224 | 0 |
| Final | 500 | 162 (8) | 2,229 (396) | 68 | 0 |

No run deleted a needed file. Exactness is required only of tables that were always managed, share nothing and lost no file. Of the others
it requires that nothing needed is listed. Its histories fit in one page and are all of format 2, so pages, formats 1 and 3 and shared Puffin
files rest on `ManagedTablesTest` (30 seeds run once) and `DifferencesTest` (60). Four planted faults each failed the former: no second reading
under the locks, no rows while unmanaged, passing over an unreadable kept snapshot, and recalling a difference for another heir.

What it and the tests found:

1. A draft read a snapshot that another node had just expired, and threw. Such a draft cannot land, so it now writes no row.
2. Iceberg's library removes a snapshot's statistics by an update of their own, before the snapshot. So the snapshot's row never had them.
   Statistics now get their own rows, which also collects those that are replaced.
3. A register got a 422 because a manifest *marked as deleted* a file whose deletion was unfinished. Collection makes such entries
   common. Only live entries count now.
4. A dry run listed files that were not yet due, because the table's rows were abandoned while it read them. Deletion already checked for that.
5. After an engine deleted a random twentieth of the unused files and the cluster was restored, a load named a missing manifest.
   The collector could not yet delete. It looks like the search's limit in docs/reference/limits.md, a manifest lost between two whole snapshots, which the
   simulation's engine can cause. A direct test has since shown that limit, and [the search follows merges](tables-that-come-back.md#a-manifest-between-two-whole-snapshots).

## Keeping engines from deleting

One test, `Managed.collects`, switches on the collector, `s3.delete-enabled=false` and keys without `DeleteObject`. A namespace can change it without a new
version, so it is part of a load's ETag. A staged create keeps the right to delete, since no collector comes for a table that never exists.

It does not ask whether the directory is shared, which takes scans that no load should make. So in a shared directory nobody deletes. That is the safe side, and the dry run says so.

**The grace became a property** because no real node could be tested otherwise: a jump of the clocks is a standstill, and counts towards no wait. It is also the right
knob for a table with long queries. `BackupHolds.horizon` used to leave an archive of up to an hour to the grace, and now always subtracts it.

**The retention waits** for stock Flink upserts on format 3. Waiting for every Flink sink would wedge hot append-only tables, and the last commit alone may be an empty checkpoint.
So a sink's row remembers that it has once committed delete files. The catalog cannot tell which client the next start of a job will use, so the owner says so.

**An unreadable table** first made every other give up its due files for good. Now it only puts them off. But an encrypted table is there to stay, and rows would then grow
without end, so `waybill.managed.beside-unreadable.enabled` lets an owner overrule the doubt.

## Step 7: one way to delete, and three ways to find

Looks, orphans, purges and the catalog's own garbage all delete through `Disposal` now: one lock, one recheck, bulk requests, one budget and one count. Reprieves had gone before.
We did not make purges and garbage rows into looks, so **the collector did not remove code, as was hoped.** The reasons are from reading the code, not from a trial:

- 6335daf keeps the catalog's manifests while a tag holds older history, and a registered snapshot's list always. A look would delete those, and an upgrade must not.
- Garbage rows cost no read. Looks at tables that only expire would cost as many GETs as managed ones, and would stop whenever an engine deleted a list, as engines may there.
- A purge also takes files that a manifest only marks as deleted, and what it can read of a damaged manifest. A look takes neither, so a purge would erase less.
- Rows of released versions need their reader anyway.

## What is left

- A look takes 200,000 files at most and reads all kept rows again, which is some 90 times for a day of a hot table. That was not run with millions of snapshots.
- Its memory is bounded by counts (8 looks, 256 open files) and not reserved, and one snapshot's difference is held whole.
- An engine with keys of its own that deletes the lists of snapshots which are not yet due ends every look until they are. If it does so hourly, nothing is collected, and the alert fires.
- Spark's `DROP TABLE ... PURGE` sends a plain drop and deletes by itself, so it strands a managed table's files. Iceberg 1.12 has the Spark option `rest-catalog-purge`, with which
  real Spark sends the purge through both clients. Spark reads it before it has the catalog's settings, so a node cannot set it. To purge at every drop would destroy a table that was dropped
  in order to be registered elsewhere. To show `gc.enabled=false` would make the statement fail, but every engine's expiry too. So the files stay, and the manual names the option.
- A table that was unregistered and registered again counts as shared for good.
- A slow look can remember a difference for a snapshot that another has just collected. That row stays until the table goes.
