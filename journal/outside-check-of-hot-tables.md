# An outside check of hot tables

A model that had written none of it tried to break default rebase, builds that give up their lock, the smaller manifests, Python's append and the new turns.
It had about 40 minutes. Its programs were not kept; each find has a test.

## Found

| Find | How it showed | Cause | Fix and test |
| --- | --- | --- | --- |
| **A key twice**, under `over-appends` | By reading, and then 11 doubled keys in three runs on real nodes | An append counted as blind if its commit could pass anything, which holds for every commit that brings checks. So a stock MERGE passed our client's MERGE of the same key. A request to the append endpoint that asserted its head counted as blind too | Neither does now. `RebaseConsentTest.overAppendsNeverLetsAMergePass…` |
| **Writers give up** once `over-appends` is on | In a run of 70 s all 16 commits that gave up were on the two tables with that setting. Six PyIceberg writers gave up 14 times in 12 s with it, and never without | A commit that may pass only appends was taken for one that needs no turn. With a new snapshot id it waited out its own writer's turn, and such lapses put the table in debt. Snapshot isolation did the same to row-level statements | It uses the turn. Then 1 commit and no PyIceberg writer gave up, in one run each. `aRetryThatMayPassOnlyAppendsUsesItsWritersTurn` |
| **Deleted rows come back, an upsert erases its own rows, or format 3 cannot be scanned**, on default settings | Random transactions of two steps left a table that could not be scanned | A step that compacts its own transaction's files states their number of the first try. Iceberg's retry also keeps the earlier step's old numbers, by accident, so on its in-memory catalog the compacted deletes still reach their rows. Waybill corrects those, or rebases the step, and left the stated number behind | A 409, at every try. `SelfCompactionTest` |
| A position delete file landed after an upgrade to format 3 | By reading | The rule ran only if the branch had moved. No row was wrong | It runs for new numbers too. `aPositionDeleteFileIsNotRenumberedAfterAnUpgradeToFormat3` |

6335daf brings the deleted rows back too. The fix for the third refuses work that a plain catalog lands. Raising the stated number would land it, but a request does not say which step's number was meant, and a wrong guess loses rows.
Refusing every stated number in a transaction that moved would be simpler, but would also refuse an append followed by a compaction, which is harmless.
Raising it only where the step just before added every replaced file looks safe, and would pass the open test. It was not built: a real compaction takes older files too, and raising those would hide a rival's equality deletes. [It was built later](self-compaction.md).

## Tried

**A model of rows, on three real nodes.** Forty-eight writers, half stock and half ours, used Iceberg 1.12 on six tables: formats 2 and 3, each with default settings, snapshot isolation
and `over-appends`. They sent Spark's and Flink's summaries with appends, upserts, deletes and counters by both copy-on-write and merge-on-read, MERGEs of one key, compactions of data,
deletes and manifests, a second branch, new columns, transactions on one and two tables, and expiry with clean-up. The files' rows were kept in the program, and Iceberg's scan said which deletes
reach them. Half of our clients resent after 250 ms, so copies of one key raced. At the end each row, counter, live file and file's first row id was checked.

| Run | Faults | Commits that landed | Wrong |
| --- | --- | --- | --- |
| 15 s | Slow blobs | 547 | 1 doubled key |
| 150 s | Slow and failing blobs, six kills, two pauses | 3,457 | 5 doubled keys |
| 70 s | Slow blobs | 1,883 | 5 doubled keys |
| 120 s, after the first two fixes | Slow blobs, merges at 6 manifests, and an upgrade from 6335daf one node at a time | 3,319 | Nothing |
| 70 s, after the first two fixes | Slow blobs | 1,852 | Nothing |

A wrong lead: some stock upserts on format 3 failed on a missing manifest list. Iceberg looks for rival vectors through all history if it has no starting snapshot, and that raced the expiry.

**Iceberg's in-memory catalog as the oracle,** in one process. The statements of `DefaultRebaseTest`, alone and in pairs, were delivered late across new columns and specs, rollbacks, replaced branches,
expiry, upgrades of format, rewritten manifests and cold owners. In 130 seeds, 2,337 landed, 600 of them on a moved branch, and all left the same files, numbers and deletes. Twelve seeds ended where the oracle
could not validate for lack of history. A pair was made afresh on the oracle, since Iceberg's retry of a transaction keeps stale numbers; that checks its result and not its validation.
An earlier run of 496 seeds had one compaction whose retry failed with "Missing required files". It was not traced, and looks like the case at the end of [rebase-by-default.md](rebase-by-default.md).

**Python.** Twenty-three programs ran with stock PyIceberg and with our catalog class: stale objects across changes of schema and spec, odd partition values and names, pickling, rollback, expiry and
renames. None differed in its rows. After an append and then a rename, our object's `snapshots()` has only those that refs name. Eight threads appended 160 times through one object, on formats 1 and 2,
and stock PyIceberg and ClickHouse read every row from the merged manifests.

## Not tried

Real Spark, Flink, Trino or DuckDB; ClickHouse on format 3 or with deletes; `no-merges` for a principal on a secured cluster; the 400 on a table of over a day, which was only read;
row ids that are written into data files; network partitions.
