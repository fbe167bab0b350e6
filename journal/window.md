# The window, second build

## The problem

A standard reply and its metadata file hold every snapshot. At 60 commits a second a table closed to stock clients after ten hours,
and the only remedy lost history. set-aside/window.md tells of the first build, at 40147dd, and of the traps that it found. This one kept its
core: the window's start is fixed in the head row, and small lists sit beside the whole ones. It differs as follows.

## On the node

| Question | First build | Now | Why |
| --- | --- | --- | --- |
| When replies say `gc.enabled=false` | Above N snapshots | Whenever the table has a window | An expiry that left N-1 snapshots, then two appends, then its own refresh: Iceberg deletes the one that slid out. That could recur at each crossing. Now it can happen only when the window is set |
| The whole lists in memory | Grew with each commit | Left to the rows again above 4,096 entries | A day on one owner is 500 MB, and each 16th commit copies the list of chunks. A hot queue is never empty, so the queued versions shed too |
| A cold table's weight | | Without the guess for unread history | 120 bytes for each of 5 million would not fit in the cache |
| Cherry-picks behind the window | An index, with rows of its own | A scan of the hidden rows, outside the lock | No format, and it covers history from before the upgrade. A write-audit-publish id costs a read of every hidden row. An index is the answer if such tables appear |
| PyIceberg's expiry | Allowed | 400 | It removes the window's own snapshots. That cuts the hidden ones off from main, and by Iceberg's rule empties the log before the hole |
| A stock Flink upsert on format 3 | Failed once a snapshot was hidden | Holds all history, within the 20,000 that any sink may | At a commit a minute that is two weeks. Without the cap a hot table would lose its window, even if its sink uses our client, which the catalog cannot tell |
| Spark's streams | Held nothing | Hold for a day | The catalog replays a repeated epoch anyway, but the sink then need not send it |
| The least age | 10 s | 0, and 10 s by default | Tests need no waits |

**A stock expiry that straddles the setting of a window** compares a whole history with a window, and deletes the difference. One that
removes something is refused for good. One that finds nothing sends a commit with no updates, which this build refused for an hour. That left gaps,
and [a placeholder snapshot](placeholder-snapshot.md) has replaced it.

**A registered window** gets its owner's `gc.enabled` back. Keeping `false` was considered. The catalog's own deletions already spare
what two tables share, and an engine's clean-up of a copy already destroys the original's newer files, so it would have bought little for a
setting that nobody chose. A register over the table that has the rest is refused.

**Trino's `remove_orphan_files`** ignores `gc.enabled`. This build held that nothing in a reply could stop it, which was wrong: the placeholder does.

## In the Java client

The first build decided before each update which snapshots to fetch, and needed special cases for validators, `manageSnapshots` and
transactions. A second reading found four faults among them. Now the metadata's private index by id is replaced with one that fetches a page at a miss,
so every walk through ancestors is complete whoever makes it. Two guesses about Iceberg were wrong, and tests caught both: the first call of
`snapshots()` replaces that index, and the builder checks refs against its copy of the list, not of the index. Iceberg also looks
up each new snapshot id twice to see that it is free, which would have been two requests for each commit.

A worker's copy of the metadata has no history, and fails whoever walks through it. Spark's expiry reads the same file, so it
is told by its class's name, and gets a whole one.

## What still costs a whole list

- An expiry searches all statistics entries: the catalog's before it takes the table's lock, and a client's under it. Setting a new snapshot's statistics no longer does.
- Removing a recent snapshot, or replacing its statistics, reads all that stays before it.
- A look at the sinks, once in N commits, lists every stream that the table has ever had.
- A restored table's search reads every snapshot's list, and loads wait for it. `waybill table accept` ends that.
- Spark's `TIMESTAMP AS OF` reads the whole log, since Iceberg loops over `history()`.

## Checked

The simulation ran 150 seeds with a window of 1 or 3 on every table, under the same checks and a new one that each reply is a true
window of its version. Its one failure, in the first 20, was the intended refusal of an expiry in a transaction. That showed that our own client would have been refused there too.

On real Spark, `expire_snapshots` on a paged history landed and deleted nothing. The action compares two metadata objects after its commit, and
the earlier one fetched its pages only then. It is now fetched when the action asks for it. The engine tests that were ported had only short tables, and could not have shown that.

## Measured

The first two runs at 5 million snapshots were both on a machine full of other work. The first had no expiry and 300 samples.
Its ratios of long to new, for p99 and CPU, were 1.02 and 1.01 for a stock append, 1.12 and 0.96 for ours, and 1.24 and 0.94 for our row delta.

In the second, with an expiry running, our append's p99 was 164 ms against 34, or 4.8 times, while the machine's load rose fivefold.
The first commit after a death took 1.25 times as long and 1.7 times the CPU, in four samples. That still needs a quiet machine.

## The expiry under the lock

The expiry was the suspect for the 4.8, and that guess was wrong. The one client met about one expiry in its 750 samples, so the lock could
delay one of them, and the p99 is the eighth slowest. The same code on a machine of its own gave 0.56 to 1.43. The load is the likely cause.

Counts showed a real stall all the same. These are for one expiry of 1,800 snapshots, on RocksDB without a cluster. Times are the thread's CPU on a
loaded machine, the median of five. Each cell has the longest hold of the lock, before and after the change.

| Snapshots | Statistics | Rows scanned | Rows looked up | ms |
| --- | --- | --- | --- | --- |
| 20,000 | 0 | 27,653 → 752 | 10,806 → 1,757 | 49 → 8 |
| 95,000 | 0 | 102,653 → 752 | 10,806 → 1,757 | 101 → 10 |
| 300,000 | 0 | 20,743 → 752 | 10,806 → 2,007 | 50 → 7 |
| 300,000 | 30,000 | 51,909 → 778 | 10,986 → 2,057 | 64 → 10 |
| 1,000,000 | 0 | 20,743 → 752 | 10,806 → 2,007 | 67 → 12 |
| 1,000,000 | 100,000 | 121,909 → 778 | 10,986 → 2,057 | 189 → 14 |

- **The searches moved in front of the lock** (`Mentions`), which leaves three scanned rows for each snapshot removed. They are made on a committed version,
  since a queued one may be replaced by another with other entries. They still read all statistics and up to 100,000 log entries. An index would end that, but
  needs new rows, and would not cover what earlier releases wrote.
- **A version removes 250 snapshots at most,** which accounts for the fewer lookups. Its command has 1,254 edits where it had 9,003, and applies in 1 to 2 ms and not 7 to 10.
  Smaller batches were not tried: each waits for a trip through the log behind the table's commits, so they would limit how fast a busy table can expire.
- **The price** is eight versions and events where there was one. The whole expiry's CPU went from 67-270 ms to 82-232, and rose in most cases.

Ratios of long to new at 5 million snapshots, in three alternating runs of each build on 32 cores with no other work. The host was shared, and it shows.

| | p99 before | p99 after | CPU before | CPU after |
| --- | --- | --- | --- | --- |
| Stock append | 0.93, 1.48, 1.21 | 1.04, 0.79, 1.09 | 1.12, 1.06, 0.91 | 0.99, 1.18, 1.01 |
| Our append | 1.08, 0.56, 1.43 | 1.33, 0.96, 1.10 | 1.09, 0.72, 1.02 | 1.10, 1.14, 1.03 |
| Our row delta | 1.47, 0.87, 1.09 | 0.96, 1.41, 1.08 | 0.95, 0.96, 0.90 | 0.99, 1.73, 0.95 |

The medians meet the aim of 1.2, single runs do not, and the change moved no p99 by more than the noise. Our slowest append to the long table took
88, 44 and 86 ms before, and 49, 32 and 29 after. On the new table it took 29, 82 and 66, then 36, 36 and 21, so that proves little either.

## The collector's look

A look reads rows for every retained snapshot, but never takes the table's lock, and writes its own rows 1,000 at a time at most. `LongHistoryUpkeepTest` stops one
after each of its scans, and an append lands each time. It was left as it is.

What a look at 5 million snapshots does to commits' times is not measured. `WindowBenchmark` was run with a grace of 0, and the collector sent no request to storage,
so no look took place. The backup from which the history is made may hold the files. That was not confirmed.
