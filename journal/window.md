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
removes something is refused for good. One that finds nothing sends a commit with no updates, exactly as a repeated `ALTER TABLE` does.
Refusing those for ever would break jobs that set their properties at each start, so it lasts an hour. A grace period in which nothing is
hidden was the other candidate. It does nothing for a table object that was loaded long before, and nothing for a table past the limit.
Still open: such an object whose first expiry comes after the hour, and an expiry whose commit and refresh lie on either side of the setting.

**A registered window** gets its owner's `gc.enabled` back. Keeping `false` was considered. The catalog's own deletions already spare
what two tables share, and an engine's clean-up of a copy already destroys the original's newer files, so it would have bought little for a
setting that nobody chose. A register over the table that has the rest is refused.

**Trino's `remove_orphan_files` cannot be stopped** by anything in a reply. A stand-in snapshot with a missing list would trip it, but a load
must never name a missing file. On a managed table with vended keys it deletes nothing, and a test on real Trino shows both.

## In the Java client

The first build decided before each update which snapshots to fetch, and needed special cases for validators, `manageSnapshots` and
transactions. A second reading found four faults among them. Now the metadata's private index by id is replaced with one that fetches a page at a miss,
so every walk through ancestors is complete whoever makes it. Two guesses about Iceberg were wrong, and tests caught both: the first call of
`snapshots()` replaces that index, and the builder checks refs against its copy of the list, not of the index. Iceberg also looks
up each new snapshot id twice to see that it is free, which would have been two requests for each commit.

A worker's copy of the metadata has no history, and fails whoever walks through it. Spark's expiry reads the same file, so it
is told by its class's name, and gets a whole one.

## What still costs a whole list

- An expiry searches all statistics entries under the table's lock. Setting a new snapshot's statistics no longer does.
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

docs/window.md has the longer of two runs at 5 million snapshots, both on a machine full of other work. The first had no expiry and 300 samples.
Its ratios of long to new, for p99 and CPU, were 1.02 and 1.01 for a stock append, 1.12 and 0.96 for ours, and 1.24 and 0.94 for our row delta.

The aim of 1.2 is met for medians and CPU on a warm owner, and is not shown otherwise. With an expiry running, our append's p99 was 4.8 times the new table's.
The suspect is the expiry, which removes 1,800 snapshots and searches 10,000 versions of the log under the table's lock. That was not separated from the machine's load, which rose
fivefold during the run. The first commit after a death took 1.25 times as long and 1.7 times the CPU, in four samples. Both need a quiet machine.
