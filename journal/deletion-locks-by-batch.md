# Deletion locks: two rows for a batch, and one for an area

## The problem

A deleter locked each file by a row that stayed for 25 hours, and each commit rested on the rows of its files. The peak frees 14,000 files a second, which would be 1.3 billion
rows. [collector-design.md](collector-design.md#what-deleting-costs-under-every-option) measured that 250,000 already send every look-up to RocksDB.

The rows could not simply go sooner. A command that found no lock may reach the log hours later, after a lock has come and gone.

## The options

These are **reasoning and arithmetic**. Only the last was built.

| Option | Why not |
| --- | --- |
| Condemn files in the file guard's notes, by a new version | Still 1.2 billion notes a day. Another table's commit needs a second rule |
| One lock for each table | A table that moves into another's directory between a commit's check and its build escapes both tables' locks |
| Lock the table's directory, and have commits rest on every directory above their files | Sound, but four more conditions for each file with hashed prefixes |
| A fixed number of stripes | A commit of 1,000 files in hashed prefixes would nearly always be stale |
| Give commands a deadline, and outwait it | A new kind of condition in the ledger, and safety that rests on waiting |
| **Lock a batch, and enter it in the row of each of its areas** | Chosen |

## The rule

A path's *area* is a function of the path alone: its directory, less Iceberg's partitions and hashed prefixes. A poor guess there costs rows or rebuilt commits, and never a file.

1. Taking a lock changes the row of each of its areas, to a value that it never had. Commits rest on those rows, so one that was built before the lock cannot land after it, however late it comes.
2. A commit that is built later reads the area's batches. It gets 503 if it names a file of one that had not ended when the commit began.
3. Of batches that ended earlier, it has learnt from storage, where it checks its files. So a batch is forgotten after 15 minutes, and a commit that is over 10 minutes old gets 503.
4. Only a deletion without an answer, or an abandoned batch, leaves a row for each file, as before.

At the peak that is about 100 MB of hashes on each node, and 16 bytes a file through the log. A commit has two conditions for its locks, where it had one for each file, manifest and list.

Nodes of 6335daf read none of this. Keeping both ways to lock would have kept the old code, so deletions wait for cluster format 2. Until then commits still rest on single files' rows, for old nodes' deletions.

The fault tests of the old locks pass unchanged.

## What the simulation showed

`SimulatedDeletionRacesTest`, 600 seeds: 77,189 deletions, 1,624 more that reached storage late, and 428 kills. Of the commits that brought back an earlier file, 10,574 landed, 3,181 met a
lock and 248 a barred name. No table lacked a file. It finds each of four planted flaws: no conditions, batches without files, batches forgotten at their end, and no rows for unanswered deletions.
Fifteen seeds missed the last, so a deletion that is on its way now counts as a loss.

The general simulation passed 300 seeds with `MANAGED,REFS,BACKUPS,DELETES`, and 400 with `NAMES` and `REGISTERS` too.

## What it does on real nodes

**Measured** with three nodes of three carrier threads each, and the blob service at 25 ms and 150 ms, on twelve cores of a machine whose other cores and disk were very busy. Thirty tables had
all their snapshots expired at once, while 100 appends a second went to the same tables. The data files did not exist, so storage had less to do than a real one. Each row is one run, and no append failed.
Rates are over the half seconds in which any collector sent a request.

| Each table's snapshots | Parsers at once | Files | A second | Append p50 and p99 before | During |
| --- | --- | --- | --- | --- | --- |
| 30 of 1,000 files | 256 | 901,905 | 69,000 | 50, 152 ms | 64, 435 ms |
| The same | 3 | 901,980 | 59,000 | 52, 147 | 63, 334 |
| The same | 1, as now | 901,980 | 41,000 | 55, 152 | 57, 327 |
| The same | 1 | 901,951 | 61,000 | 61, 153 | 75, 525 |
| 800 of one file | 1 | 72,960 | 5,300 | 55, 185 | 54, 167 |

So the locks carry three times the peak. We guessed that the tail came from parsing on every carrier thread, and limited that to a quarter of them. **These runs do not show that it helps,** since the last was the worst.
There the slow appends came in the first seconds of a sweep, and waited in every stage, which points to the node's cores and cold code. Each batch also has the commits in flight in its areas built again, which by
arithmetic is about 1% of those in the window. The budget counts requests, so nothing holds large snapshots to the peak's rate: counting files too is the next thing to try.

**The peak's own shape, of small snapshots, reached only 5,300 files a second.** It is bound by reads and not by locks: 2.8 requests and about 0.9 ms of CPU for each expired snapshot, on cold JVMs.
That would be 11,000 requests a second and 3.6 cores at the peak, within the default budget of three nodes. This run had ten tables on a node, which fell due in different sweeps, so it
shows no ceiling. A soak at the peak has yet to.
