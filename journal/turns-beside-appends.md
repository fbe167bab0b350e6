# Turns beside appends

[turns-for-those-who-return.md](turns-for-those-who-return.md) has since removed the forecast, and has what is left now.

## The problem

At the peak, the only commits that gave up were stock row deltas on the busiest ordinary tables. `workloads/strict-beside-appends.json` shows it in 70 s:
11 to 21 of them gave up in each run, and the appends beside them had a p99 of over 4 s.

**Our guess was wrong.** We thought that a row delta's retry outgrew its turn. A log of every load, turn and commit showed something else:

| In one run, on four tables | Turns used | Lapsed | Denied for the table's debt |
| --- | --- | --- | --- |
| Row deltas | 11, of 330 ms at the median | 2 | 268 |
| Overwrites | 10 | 28, for 54 s in all | 122 |

Iceberg 1.12's `MergingSnapshotProducer.validationHistory` reads the list of each snapshot since the start whose operation matters, one after another. A refresh that finds a new version
drops what it has read. These row deltas skip appends, and are quick. A serializable overwrite reads every one, at about 87 ms each. At 15 commits a second, each second of age adds 1.3 s to its next attempt.
So one got turns of 1, 2.9 and 5 s, each sized by its last attempt, and missed all three. Others found a conflict and left without a word.
Those lapses were the appends' p99. They also ran up the table's one debt, which then denied the row deltas their turns until their starting snapshot had expired.

## The least that it can cost

A stock retry must validate up to the very head that it lands on, and starts again if that moves. So the table stands still for the whole validation, or the commit does not land.
Here that is 1 to 2 s at the second attempt, and the busiest table gets an overwrite every 2 s. No rule gives both those overwrites and a quiet table's p99.

## Options

| Option | Outcome |
| --- | --- |
| Decide on the owner, from the commit's files | Not built. A request does not say what its statement read, so the retry may refuse a file in any partition. That is `over-appends`, which needs consent |
| Infer the filter from the appends that an earlier attempt passed | Not built. It clears only files within the bounds of one that was passed, which would help the generator's files, without statistics, and few real ones |
| Hold the table from the first loss | Not built. It saves reading what lands in a backoff of 100 ms, stalls for as long, and stalls for writers who never retry |
| Deny a turn if an append has reached a partition that the commit rewrites | Not built. That proves no conflict on an unpartitioned table or at snapshot isolation. And by arithmetic the rest would hold these tables for a third of the time |
| **Forecast the reading, and keep a debt for each kind of turn** | Chosen |

A turn now allows two reads for each snapshot since the loser's parent, counted as the turn starts. A writer that cannot finish in 5 s gets none. Every overwrite and row delta of the Java library is taken to
read, until a retry comes too soon for that. Long validations that lapse may take a hundredth of a table's time, and those that land are free. So a table whose overwrites are valid goes on serving them, and one
whose ingest keeps invalidating them soon stops.

## What each step gave

Single runs on twelve quiet cores, which up to three such runs shared.

| Build | Gave up | Append p99, ms | What the log showed |
| --- | --- | --- | --- |
| `2e6559b6` | 17 | 3,910 | Above |
| A forecast and three debts. A writer is cleared if an attempt took little longer than its last | 3 | 2,734 | Overwrites were cleared wrongly: a first attempt also writes manifests, and another thread's load hid a retry's start. Their plain turns lapsed |
| Cleared by all the reading since its first attempt, and timed by its snapshot | 0 | 3,490 | Five lapses, where there were 30. The long stalls are in the first 15 s, until each table has had a long turn abandoned |
| `31716bea`, which is much the same, for 150 s and timed from 40 s | **2**, before 40 s | 1,446 | Another thread's load took a retry's turn 8 s late, so it looked quick. One plain lapse of 5 s followed |
| The same for 70 s, with no long turn at all | 0 | 1,478 | Not kept, since no overwrite behind more than eight appends would get a turn |
| The turns of `3d308759`, which time a retry from its client's first load after the loss, for 150 s and timed from 40 s | 0 | 1,416 | |
| The same for 70 s, with seed 3 | **1** | 3,684 | Five long turns on one table, from 1.6 to 5 s each, outlasted a row delta's 10 s of history |

The third row's code against `2e6559b6`, alternately, three times each, on eight cores each of an idle 32-core machine:

| | Gave up, before | After | Append p99 before, s | After |
| --- | --- | --- | --- | --- |
| The workload | 11, 13, 18 | 0, 0, 0 | 3.9, 4.4, 4.5 | 4.3, 3.7, 3.4 |
| With seed 2 | 21, 15, 18 | 0, 0, 0 | 4.5, 4.9, 4.8 | 2.7, 4.5, 3.4 |
| With `--real-stock` | 13, 13, 15 | 0, 0, 0 | 4.1, 3.9, 4.5 | 3.3, 3.0, 2.3 |

Of 1.5 to 1.7 overwrites a second, 0.3 or 0.4 landed where 0.1 had. On cores with a load average of 137, the second row's build let 19 give up. We did not repeat that with a later one.

## What is left

- **Appends still wait for validations.** A run's first long turns set its p99. Later it is about 1.4 s, mostly from validations that land.
- **One abandoned long turn bars the others for a hundred times its length,** up to eight minutes, valid ones too (`RevalidationsTest.aValidLongValidationLandsSoonAfterAnotherWasAbandoned`).
  In the generator nearly all of those meet a real conflict. But one to three in each logged run, before and after, went on until their history had expired, and the report counts those as invalid.
- **Long turns feed each other.** The appends that wait out one give the next more to read, so a row delta can wait for over 10 s. A rest after each long turn might cure that,
  at the cost of the overwrites that it turns away. That was not tried.
- A stock row delta often lands at its third attempt, since its second only shows that it is quick.
- A move of the table forgets the forecast, and a transaction on several tables has none.

## Five strict commits a second

Forty writers that only append, with blobs at 25 ms, one run each:

| | Load to queue, ms | From there to the next turn | Lapsed | Commits/s |
| --- | --- | --- | --- | --- |
| 61 offered a second | 132 | 54 | 7% of the time | 5.1 |
| One commit in flight each | 157 | 55 | None | 4.7, and 7 or 8 for each writer |

The first is no gain. The report says 4.5, as it did before, because it leaves out the two unaided clients, which landed 0.7 a second on the same table.
The second misses by 12 ms in 212, and no turn in it is wasted. The first is quicker because a client's own loads race.

What remains are the five waits of [the roofline](turns-that-help.md#the-roofline). We built none of the ways round them. Reusing the lost attempt's check of its manifest and data file would save about 25 ms,
but a 409 lets the client delete both. Writing the metadata file before the list is read would save a wait, but needs a build that can be taken back. Letting two clients race spends one of the loser's four retries.
