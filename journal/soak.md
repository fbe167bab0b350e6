# Making a managed table's soak pass

[The first soak](outside-check-of-managed-tables.md) kept every row, but its latency rose and its storage doubled.

## The bar

This section was committed before the first long run.

**The run** is the first soak's, with its driver and workload unchanged, on one build. Three nodes, the blob service (25 ms at the median, 150 at p99), the writers and Spark on `local[8]`
share eight cores. One managed table of format 2 and 16 partitions has a retention of two minutes, a grace and an archive of one minute each, and a window of 200.
It is offered 60 commits a second for 30 minutes: 82% appends, and the rest upserts, position deletes and overwrites. Four a second come from the stock client.
The compaction job repeats after 20 s. Every 200 s the table's owner or the leader is killed for 15 s.

| | Passes if |
| --- | --- |
| Right | Every acknowledged commit landed once, and no refused one. Every comparison of rows equals the model. No retained snapshot lacks a file |
| Load | Each five minutes acknowledge at least 58 commits a second |
| Flat | Minutes 20 to 30 have at most 1.2 times the p50 and 1.5 times the p99 of minutes 5 to 15, for each of our client's appends, its other commits and stock appends. Time counts from when a commit was due. The nodes' CPU for a commit is within 1.2 times too |
| Bounded | Minutes 21 to 30 have at most 1.15 times the mean bytes and objects of minutes 12 to 21, orphans included, and 1.25 times the live files. Steady growth would give 1.55 |

The p99 gets more room because three kills decide it. Storage counts from minute 12, since a metadata file waits for six graces, the archive and up to five minutes of gathering.

**A run is void** if the disk fills, or if something outside it ends one of its processes. Its verdicts on load and flatness, good or bad, are void if other work's
mean use of its eight cores differs by more than two cores between the two periods. Nothing is restarted or tuned during a run.

## What was wrong

**The job fell behind, and all else followed from the table's growth.** A task opened its files one by one, so 200 took it 11 s. Commits go one at a time and take one or two seconds each,
so at 200 files a commit more cores could not have helped much. And writers change mostly the newest files, so the group that had those often lost.

| Option | Outcome |
| --- | --- |
| Give Spark 32 cores | Tried in the first soak. The table still ended with 43,276 files |
| Fetch a task's next small files while it reads one | Chosen, as `ReadAhead`. In two rounds that were looked at, tasks took 0.3 to 2 s, against 2.6 to 12 s before |
| Groups of 2,000 files | Chosen. Without read-ahead one would take most of a retention |
| Leave files that came after the previous round's plan, or in the last 5 s | Chosen. A visit to a table that has just been written may first wait so long |
| Put all groups in one commit | Not tried. One position delete would spoil them all |

The three were only run together. Before them the job lost 36 commits for 18,246 files that it rewrote, and afterwards 49 for 99,928.

**Each validated commit reread its rivals' removals,** which lie in manifests that may hold all of the table's files. At 5,000 files that was 8% of the nodes' CPU, and it grows with the table.
`Removals` keeps the decoded entries by the snapshot's receipt, and the share fell to 3.5%, which is the first reading. It keeps no verdict, so each commit judges by its own rules as before.
Keeping only paths would not answer a filter on statistics. A manifest whose removed entries exceed an eightieth of the manifests' cache is still read by each commit.

**A former owner went on collecting.** Each read of a look now asks whether the node still owns the table. The price showed in the second short run, where an overloaded node gave its tables up and took them back:
the looks that were stopped lost their work on due snapshots. What they had learnt of kept snapshots stays in rows.

**The collector had little headroom,** which nobody had suspected. In that run it sent about 500 requests a second while it looked, and the table needed 330 all the time. A look now skips each due snapshot
whose remembered difference is empty, where an error can only leave files. It also writes a batch's small differences in one command, not eight. A test's second look reads one list, not seven.
In the long run the collector sent 4.2 requests for each commit, against 5.5 in the short one.

**Lists and manifests that a rebase replaced** waited as orphans, since a managed table's writers cannot delete them.

| Option | Outcome |
| --- | --- |
| `Garbage` rows | Not built. Those go unchecked, which is safe only for names that nobody else may use |
| A shorter age for orphans in the metadata directory | Not built. A transaction may hold its manifests for hours, and each search lists the table |
| Let our client delete them | Not built. Vended keys cannot, and stock clients would still leave theirs |
| `Uncollected` rows, as for a removed statistics file | Chosen. A look strikes out any that a snapshot reaches, so it needs no new argument and no new kind of row |

Only files that are named after the commit's UUID are handed over, since an application may keep any other manifest for a later commit.
The simulation's check of dry runs had to allow these files. It does so only for a snapshot that had landed with the catalog's list by the due version, and only if no kept version reaches them.

## The runs

Other work kept the machine's load average between 30 and 200. The short runs had no cores of their own, and no bar.

| Run | Build | Live data files | Storage at the end | Rows |
| --- | --- | --- | --- | --- |
| 6 minutes | Before any change | Rose steadily, to 8,600 | Nothing had been deleted | Right |
| 10 minutes | All but the collector's pace | 2,000 to 5,700 | 805 MB and rising. The collector finished no look in the last 150 s | Right |

In the ninth minute of the second, commits fell to 44 a second, and the median one waited 23 s for a writer.

### The first long run passed

It had all these changes, and the [earlier turns](turns-for-those-who-return.md). Other work used 2.0 and 2.1 of its cores in the two periods. There were nine kills. Times are p50 / p99 in ms.

| Minutes | Commits a second | Our appends | Our others | Stock appends | Nodes' CPU for a commit, ms | Objects | MB | Live files |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-5 | 59.6 | 2,001 / 21,142 | 2,981 / 22,415 | 1,612 / 8,061 | 24.5 | 40,740 | 279 | 5,462 |
| 5-10 | 59.5 | 181 / 6,644 | 693 / 8,040 | 619 / 5,419 | 19.4 | 89,831 | 684 | 3,031 |
| 10-15 | 59.8 | 235 / 7,962 | 843 / 9,209 | 665 / 5,452 | 23.8 | 91,029 | 771 | 3,007 |
| 15-20 | 59.7 | 194 / 13,512 | 727 / 15,084 | 638 / 5,322 | 18.5 | 92,475 | 883 | 2,919 |
| 20-25 | 59.2 | 226 / 8,060 | 817 / 9,190 | 698 / 5,892 | 22.1 | 94,415 | 795 | 3,186 |
| 25-30 | 60.1 | 173 / 4,757 | 675 / 5,551 | 579 / 4,669 | 16.5 | 94,025 | 893 | 2,705 |
| **5-15** | 59.7 | 198 / 7,401 | 755 / 8,650 | 639 / 5,419 | 21.6 | 90,496 | 732 | 3,019 |
| **20-30** | 59.7 | 191 / 7,359 | 727 / 8,470 | 625 / 5,561 | 19.2 | 94,198 | 850 | 2,944 |
| **12-21** | 59.6 | 201 / 12,556 | 764 / 14,118 | 645 / 5,547 | 20.8 | 91,747 | 822 | 3,022 |
| **21-30** | 59.7 | 181 / 6,966 | 696 / 7,931 | 605 / 5,420 | 17.8 | 94,559 | 867 | 2,881 |

All 107,408 acknowledged commits landed once, and none of 383 refused ones. Rows equalled the model's in all 50 comparisons, and none of 8,264 retained snapshots lacked a file.

**Flat is not fast.** The p99 was 5 to 9 s in both periods. The table stood still for 3 to 5 s about twice a minute, far more often than a node was killed, which we put down to stock writers' turns.
Of those writers' 745 commits other than appends, 218 were acknowledged.

### The second passed too

It ran `94a6ccaf`, which has the new turns. Other work used 3.8 and 2.7 of its cores in the two periods, which favours the later one. There were nine kills.

| Minutes | Commits a second | Our appends | Our others | Stock appends | Nodes' CPU for a commit, ms | Objects | MB | Live files |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-5 | 59.7 | 667 / 8,479 | 1,639 / 9,590 | 1,359 / 5,825 | 23.9 | 42,178 | 290 | 5,661 |
| 5-10 | 59.7 | 163 / 6,994 | 622 / 8,607 | 567 / 4,599 | 18.6 | 85,078 | 674 | 2,766 |
| 10-15 | 59.7 | 188 / 9,939 | 699 / 10,775 | 627 / 5,860 | 18.3 | 91,676 | 859 | 2,966 |
| 15-20 | 59.7 | 149 / 1,803 | 579 / 2,256 | 515 / 2,177 | 17.0 | 96,950 | 891 | 2,297 |
| 20-25 | 59.8 | 151 / 7,426 | 584 / 8,530 | 534 / 4,759 | 22.3 | 99,934 | 963 | 2,512 |
| 25-30 | 59.5 | 156 / 3,183 | 605 / 4,010 | 538 / 3,610 | 16.9 | 93,050 | 868 | 2,418 |
| **5-15** | 59.7 | 171 / 9,024 | 647 / 10,103 | 588 / 5,460 | 18.4 | 88,743 | 777 | 2,866 |
| **20-30** | 59.7 | 154 / 6,774 | 596 / 7,878 | 535 / 4,475 | 19.5 | 96,109 | 910 | 2,465 |
| **12-21** | 59.9 | 159 / 9,182 | 607 / 10,149 | 548 / 5,204 | 18.5 | 96,829 | 887 | 2,534 |
| **21-30** | 59.6 | 152 / 6,928 | 591 / 7,976 | 533 / 4,527 | 18.3 | 95,034 | 905 | 2,457 |

All 107,498 acknowledged commits landed once, and none of 272 refused ones. Rows equalled the model's in all 50 comparisons, and none of 8,409 retained snapshots lacked a file.

| | First run | Second |
| --- | --- | --- |
| Gaps of over 3 s between snapshots | 59 | 19 |
| Stock upserts that were acknowledged | 61 of 286 | 284 of 289 |
| Stock overwrites and position deletes that were | 157 of 459 | **16 of 456** |

The p99 stayed at 7 to 10 s for our client, so turns were not its only cause. What the kills add to it was not measured apart.

## What is left

- What a refused commit wrote still waits for the orphans' age. The first 15 minutes left about 25 MB that nothing reaches, where the first soak left 534 MB in 20. So storage still grows by some 100 MB an hour, for one to two weeks.
- Metadata files are about two thirds of the storage. Twenty-one from the first 15 minutes were never deleted, probably those of commits that did not land. The search for orphans takes no such file.
- A stock overwrite or position delete nearly always fails on this table. Its starting snapshot leaves a window of 200 in three seconds.
- The job was run only with Spark's executors in the driver's process.
