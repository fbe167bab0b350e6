# The archive

Backups were manual, so an hourly one risked 14 million commits at the peak. The aim is to lose at most a second with every
disk, and to serve again in five minutes. [The manual](../docs/operating/archive.md) says what was built, and has the figures.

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
- Two of the three runs with the archive were slower than their twins, by far more than the profile explains. The machine was short of CPU in one. 
  Their append p50s were 17, 20 and 25 ms without and 22, 38 and 19 with. Three pairs on a machine of their own, at twice the rate, showed no such difference.
- A restore of 2.6 GB served after 58 and 43 s on a busy machine, which would be far too slow for a day's keys. Followers copied at 60 to 100 MB/s. In a third run the leader's stacks were mostly in allocating
  buffers for the pieces, perhaps from first touching a new heap. On a machine of its own 15 GB took 159 s, so about 130 MB/s. That guess was [right](#a-faster-restore).
- The first run of `faults disaster --rate 20 --stall 170` saw no deletion, because its data files made every directory shared. With that mended and `--seconds 380`, 1,218 removals of tables, 180 revocations and 2,938 deletions held.
- The age that `faults disaster` gives to the earliest lost commit is too low under load: 0 ms for 429 commits. It takes the time before it kills, and its clients note replies late. The count is the better measure.

## An archive that has lost its end

[An outside check](outside-check-of-keys-and-archive.md) deleted the last segment. The restore went through, and undid a confirmed drop. Nothing inside an
archive can show that, since whatever comes last can be lost with the rest.

| Evidence | Outcome |
| --- | --- |
| The voters' marks | They count ticks, which are shipped once in 14 minutes. So they are past the end of every idle cluster's whole archive |
| The time of the last command, added to the marks | It cannot tell a deleted segment from the last 200 ms, which every disaster loses |
| A receipt, written in the background | A drop could be confirmed before its receipt, and then vanish unnoticed |
| A receipt in the warehouse, before any node hears that the piece is stored | Chosen. It costs five PUTs a second, and one more wait for storage in the reply to a drop or an expiry |

Receipts overlap and the next segment does not wait for one, so a slow warehouse does not add to what a disaster loses.

## A restored cluster ships from its start

It used to wait for its takeover, because nothing else told it from a drill. A row that marks a drill would travel on in that drill's backups. So a drill has a
negative cluster id, which reaches every node and no backup. A backup's restore has no `--drill`, so such a drill must turn its archive off. One that forgets
makes a later restore ask which cluster is meant, and loses nothing.

Its first checkpoint was whole at first, and went up while the other nodes copied the store. That hid the upload only because the copy was slow: 2.5 GB took 15 to 22 s to
upload, and now take 9 s to copy. Commits in between would have had no archive.

| Option | Outcome |
| --- | --- |
| Ship segments before the checkpoint | They restore nothing without it, and "shipped" would stop meaning "restorable" |
| Refuse commits until it is stored | It adds the upload to every restore, and makes the archive a condition of serving |
| A link that says "the old cluster at this entry" | The first start expires early keys outside the log. A replay would see a later list of them, and could give other verdicts |
| A manifest that names the old cluster's files | Chosen. It was stored 3 to 4 s after the copying began, and 5 to 6 s before the first commit |

The last had been rejected, since any cluster pruned a replaced one's folder, even one that began empty by accident. Now only a restored cluster does, and only once none of its
checkpoints borrows. Its second checkpoint uploads those files, while the log is shipped as usual.

An upgraded cluster, or one from a backup, has nothing to borrow. Its commits are shipped once the upload ends. Until then nothing irrevocable is confirmed, and a restore
says that the cluster never finished a checkpoint. A successor that had never reached the archive at all was passed over in silence, and is now named from the notices in `replaced/`.

## A history that forks

The first test of all disks going back failed. A node that was alone for 3 s stood in as the shipper, and took the archive's end for entries that it had yet to
apply. It then reported their indexes as covered. New commands got those indexes, were confirmed as archived, and were not in the restore, which brought back the 50 forgotten
ones. A shipper that is ahead of its log now reports only what it has applied, and checks its place again at every step.

Names cannot tell two histories apart within one term. That needs every disk to go back past an election, or to be cloned, with the disk guard overridden. With a shorter log
the new history would report commands as archived that it never shipped. With a longer one it would continue the other's segments. A test of each failed.

| Option | Outcome |
| --- | --- |
| Each segment's name has a hash of the one before | It stops a splice, but a running shipper never learns of its rival, and both go on confirming drops |
| Order pieces by time, not by term | One history's wrong clock would win for good |
| Know a term by its first entry | The log drops that entry |
| A folder for each history, like PostgreSQL's timelines | It still needs a way to notice the fork, and then a way to choose |
| A random claim for each term, as a row and as an object | Chosen. An object without its row is another history's, however much log has been dropped |

The later term wins, as in Raft, so an ordinary rollback still heals by itself. The loser stops rather than raise its term, or two clones would take the archive from each other for ever.
It costs a listing every 2 s, and a row of 17 bytes for each election. A new leader also waits for two listings, a commit and a PUT before it ships.

Machines that go back with their memory hold no election and keep their claim. Renewing claims all the time would catch that, but each renewal is a command, which would keep an idle
cluster shipping. So only the restore guards that case: it refuses pieces of one term whose times disagree with their order.

## Going back past the retention

The pruner keeps more than the collector does. A restore to such a point kept its checks, so its tables got 422, but only after it had fenced a sound cluster.
Pruning exactly would need a checkpoint at every moment. Subtracting the restoring node's own retention would trust a setting that may differ, and refuse the hours before a
standstill, whose files are held. So each receipt carries the cluster's horizon. Every deletion waits for a receipt already. A successor's receipts count too, once it has taken over.

A drill may go further, since it harms nobody, and it can take over. So no new option was needed.

## A sink's way through broken snapshots

A table that came back kept a broken snapshot if a Flink or Kafka Connect sink had to pass it to find its last commit. So loads named missing files.

| Option | Outcome |
| --- | --- |
| Expire it, and trust the run guards | Kafka Connect builds its commits anew, and a register cannot read a broken Flink commit's files |
| Give it an empty list, or give its child another parent | Time travel and incremental reads would miss rows in silence |
| Write the position into a surviving snapshot's summary | A summary holds one Flink job, and each restart is another |
| Refuse the table | Safe, but its rows are whole |
| An empty append with each sink's position, and then the usual expiry | Chosen. Flink makes such commits itself |

The chain still stays where the catalog cannot build on the head, as in an encrypted table. A register leaves it too: the table then lands unchecked, and is mended at its
first load. No real Flink or Kafka Connect was restarted on such a table. The tests walk the summaries as they do.

## A faster restore

Downloading ran at 500 MB/s or more, and the followers' copy at 80. A CPU profile put about three quarters of the copy's time on a follower into allocating three arrays for each piece of 2 MiB.
Each was over half a G1 region, so it got a whole one, which had never been touched. Pieces are now 500,000 bytes, and parsing shares them.

These runs are `faults disaster --rate 500 --seconds 8 --keys 55000000 --slow-blobs`, on 12 cores of a busy machine with one disk. That is 2.5 GB, a fifteenth of a day's 38 GB.
"After" has the borrowed checkpoint too, and the two were not timed apart. Its first run had a profiler.

| Seconds | Before | After |
| --- | --- | --- |
| Downloaded and replayed | 8, 7, 7 | 7, 6, 7 |
| The followers' copy | 31, 40, 27 | About 11, 9.4, 8.6 |
| All serve | 50, 57, 53 | 27, 25, 24 |

By arithmetic a day then takes about 260 s: 70 to download, at most 35 to replay, 143 to copy at 265 MB/s, and 10 to fence and start. That was not run, and it assumes a leader
whose link carries both copies, 4.3 Gbit/s.

The roofline here seems to be memory that the guest has yet to touch, not the disk. `dd` with a sync wrote 1.6 to 2.1 GB/s for 10 GB, and the next 2 GB at 350 MB/s, probably when it ran out of
touched pages. A follower now spends 43% of its time in `write`, 15% in `fsync` and 10% touching its heap. JRaft copies one file at a time, so a copier of our own could overlap the
syncs, for about a fifth. Followers that download from the archive beside the leader would save the whole copy, but each would replay into different files, and the runbook would need a step on every node.

## Listing

A restore listed the whole log twice. By arithmetic a day's 430,000 segments are 860 pages in a row, or 86 s at an assumed 100 ms each. It now lists from the
last checkpoint but one, 32 folders at a time, until a whole batch past the receipt is empty.

## What a day costs

`CheckpointCostBenchmark` applied 31 million appends to 30,000 tables that keep 100 snapshots, and took a checkpoint for each ten minutes of the peak. It was stopped after 13 of them, for lack of disk.

| Checkpoint | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Uploaded, GB | 1.1 | 1.8 | 2.0 | 2.0 | 2.0 | 2.1 | 2.1 | 2.2 | 2.4 | 2.3 | 1.9 | 2.1 | 2.3 |
| The store, GB | 1.1 | 1.9 | 2.2 | 2.3 | 2.5 | 2.8 | 2.9 | 3.2 | 3.4 | 3.7 | 3.8 | 4.0 | 4.4 |

An upload stays at about the size of the rows while the keys grow, which fits compaction rewriting all rows between two checkpoints. So longer histories will cost more.
A day has 144 checkpoints, or about 310 GB, beside 150 GB of log. Keeping one an hour would save about half of that, and make a restore to an earlier time replay for
up to 200 s. That was not worth a second rule in the pruner.

## Why no older mechanism has gone

The archive makes each of these needless for a restore to its end, or nearly so. None can go, since backups, restores to a time, salvage and clusters without an archive remain.

| Mechanism | Who else needs it | At the archive's end |
| --- | --- | --- |
| The search for missing files | Undrops and registers | Still needed. A client can learn of an expiry from a load or a key's lookup before it is archived, and engines delete old metadata files after ordinary commits. Holding those back would put the archive into every commit's latency |
| `Revocations` | A node that is cut off reads the notices too. A restore to a time would give access back | Needless |
| `EarlyKeys` | A restore to a time drops keys that are dated after the restore | Needless |
| `Departures` | A restore to a time brings back a table that another catalog has | Needless for a confirmed unregister |
| `Salvage`, `TermEnds` | A cluster without an archive, or with a stalled one. A surviving disk also holds the last second | Needless |
| `BackupHolds` | Backups before an upgrade. Its horizon is also how the archive's retention holds deletions | In use |
| The takeover | It lets the operator bring files back before deletions begin, and outlasts the old cluster's reads | The restore has already fenced commits |

Skipping one for a restore to the end would add a branch, and remove no code. The reverse was weighed too: a key that is dated ahead waits for both its notice and the archive.
The notice is given up while the warehouse is down, and the archive's wait is not, so neither covers the other.

## Why there is no standby in another region

There is one [now](standby.md).

A restore copes with a replica of the archive: it refuses a gap or a lost end, and its advice leads to the last whole point. `ArchiveTest` tries each subset of three missing segments.
The warehouse's replica is the obstacle.

- **Manifests name files with their bucket, and the catalog cannot map it for engines.** Iceberg's `S3FileIO` can, by `s3.access-points.BUCKET`. Requests for the same were open in
  [Trino](https://github.com/trinodb/trino/issues/28273) and closed as stale in [PyIceberg](https://github.com/apache/iceberg-python/issues/2991). Such engines would go on using the old bucket, and the
  policies of vended keys would name it. Rewriting every manifest is no takeover of five minutes.
- **Nothing fences the old cluster.** It reads `replaced/` in its own bucket. If the regions are only cut off from each other, both clusters confirm commits to one table.
  That needs a witness in a third place, on which every commit would then depend.
- **Receipts, revocations and early keys arrive as late as the archive does.** So the standby could not say what it lacks, and could undo a confirmed revocation.
- **Serving each table at its last whole version breaks transactions,** since one table's files may have arrived and another's not. The safe cut is one position of the log at which all tables are whole.
  Deletions replicate too, so there may be none.

The first can be avoided by a store that has one bucket name in both regions. If it also shows each write at once in both, the ordinary restore is the standby. That was not tried.

## What is left

- **A new leader's first checkpoint is whole,** since each node's files differ. One that stays with a node would save 21 GB at each such change.
- **The list of tables is a guess** for commits that were never archived. Listing each table's metadata directory for newer files would make it nearly exact.
- **Commits during a cluster's first upload are unprotected** after an upgrade, a change of location or the restore of a backup.
