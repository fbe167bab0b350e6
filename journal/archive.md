# The archive

Backups were manual, so an hourly one risked 14 million commits at the peak. The aim is to lose at most a second with every
disk, and to serve again in five minutes. [The manual](../docs/archive.md) says what was built, and has the figures.

## Choices

The options below were weighed by reasoning, and only the chosen ones were built.

**Keeping the archive true.**

| Option | Outcome |
| --- | --- |
| A pointer to the end, rewritten with each segment | A late write moves it back, and a versioned bucket gains five versions a second |
| Numbered segments with conditional writes | Not every store or FileIO has them |
| A lease for one shipper | A paused shipper outlives it |
| Names that determine the bytes | Chosen. A name holds the term and index before and at its end, so segments form a tree. A restore walks back from the highest term, which passes over duplicates and over a history that all disks forgot |

No segment is written before the checkpoint or segment that it follows. So "shipped" means "restorable", with no second state to track.
The price is that drops and expiries wait while a cluster's first checkpoint is uploaded.

**Telling the other nodes.** A row in the log would itself need shipping, and keep an idle cluster busy. Polling storage costs a listing for each wait.
The shipper sends a message, which earlier releases ignore. Its absence makes a follower stand in, and that covers a leader of an earlier release too.

**Which cluster to restore.** "The newest" is wrong in the very case that matters: nodes that restart on empty disks may begin a new, empty cluster.
So it is the one that nothing has replaced, and several are a refusal. For the same reason only a replaced cluster's folder is pruned, and a drill ships nothing.

**When to fence.** Fencing at the start would halt the old cluster for a restore that then meets damage. So the restore replays, fences, and replays what came meanwhile.

**Deletions and earlier times.** A restore point needs the files that were live then, so `BackupHolds.horizon` trails by the retention. A row for each
checkpoint would do the same with more parts. Nothing is deleted within an hour anyway, so a local cluster's hour changes no deletion.

**The checkpoint interval.** An append takes 433 bytes of log, and a million replayed in 14 s. A GiB is then ten minutes of the peak and 35 s of replay.
Followers copied 1.2 GB in 4 s. By arithmetic a day's 21 GB of keys takes 42 s to download at an assumed 500 MB/s and 72 s to copy, which makes
about 150 s with the replay. Rows, notes and listing a day's 430,000 segments come on top.

## What went wrong

- The first wait for the archive was inside a table's hand-over, where an expiry could hold other commits up for 500 ms. Reading `Lender` showed it. The reply now carries a flag outwards.
- The first `faults disaster`, at 3,000 a second, lost nothing. It had acknowledged only 63,695 of 120,000 appends in time, and probably none near the end. A run with none in its last second now fails.
- The profiled run, at 0.4 of the peak on 12 cores, was overloaded, and 76 operations gave up. It has no twin without the archive.
- Two of the three runs with the archive were slower than their twins, by far more than the profile explains. The machine was short of CPU in one. It needs a quiet machine.

## What is left

- **Every restore still searches for missing files.** A client can learn of an expiry from a load or a key's lookup before it is archived, and engines delete
  old metadata files after ordinary commits. Both need a rule before the search can go.
- **No older mechanism is removed.** Backups, restores to an earlier time and clusters without an archive still need `Revocations`, `EarlyKeys` and `Departures`.
- **A new leader's first checkpoint is whole,** since each node's files differ. One that stays with a node would save 21 GB at each such change.
- **Every checkpoint within the retention is kept.** What compaction makes that cost in a day at the peak is unmeasured.
- **The list of tables is a guess** for commits that were never archived. Listing each table's metadata directory for newer files would make it nearly exact.
- **A restored cluster is unprotected until its takeover ends,** which takes 30 s or more.
- **The standby in another region** is not begun. `Chain` already finds what can be restored from names alone. A standby must stop at a gap instead of refusing,
  map the bucket's name, and serve each table at its newest version whose files have all arrived.
- **Untested:** a history that forks after all disks go back, and revocations and the catalog's deletions during `faults disaster`.
