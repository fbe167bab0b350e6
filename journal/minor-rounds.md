# Minor rounds, and the streaming soak

## The problem

[The soak](../docs/internals/testing.md#the-soak) had never passed. In [its one run](upkeep.md#measured) storage grew, a selective query took 9 s, two of nine stock statements failed, and upkeep did not commit for four minutes after a kill.
From a day's history it failed at once. We ran it again with storage counted by kind, and took a thread dump of whatever looked stuck.

| Symptom | Cause | Whose |
| --- | --- | --- |
| Storage grew | The hour of restore points. With a minute it levelled off at 165 to 203 MB after six minutes, on the old build too | The test's |
| Spark's MERGEs took 114 and 122 s, and outlasted the window | Spark copies a MERGE's source into its filters, and so ran the test's sleep three times | The test's |
| A day's history failed | Its snapshots followed one of today, so each was dated a millisecond after its parent, and the last 90 minutes ahead | The test's |
| A query took 7 to 9 s | It opened a quarter of 3,000 to 14,000 small files. Nothing was compacted while any statement might be running | The system's |
| No commit for minutes after a kill | A new owner waits 90 s for statements that it has not seen begin. Worse, each kill of the owner or of upkeep started the patience of 450 s again | The system's |
| New: a Trino MERGE took 321 s | [It read every rival's list after its commit](bugs/trino-reads-every-rival.md) | Iceberg's, and we can spare it that |
| New: one small file stayed for good after each round | Upkeep asked Iceberg's `TableUtil` for the format, which had the client write a copy of the metadata. Only a listing by name showed it | The system's |

## The least number of small files

A stock statement fails if a compaction removes a file that it has touched. [Yielding](yielding.md) took that to mean that nothing may go while one runs. But a statement sees only the files of the snapshot on which it began.
All later ones can go at any time. What must stay is what each load found uncompacted.

A round costs about twelve waits for storage in a row, or 2 s. With a pause of 3 s, a load finds about 300 files at 60 a second. So the floor is 300 files, and 300 more for each load that may have begun a statement since the last full round.

| Question | Chosen | Instead of |
| --- | --- | --- |
| How does the owner know what a load has shown? | It reads the head's sequence number after the load, and only for the loads that count | Taking it at upkeep's next request, which would keep up to 3 s of further files for each |
| Whose loads count? | Everybody's but a regular's, who loads more often than every 9 s and changes no rows | Only those that count for full rounds. A job that inserts rows and then updates them would lose nearly every time, and never be recognised, since it fails without a request |
| What if a load comes while a minor round rewrites? | Its groups wait for the next full round | Holding loads during the rewriting, whose length has no bound. Or throwing the groups away, which leaves orphans |
| Which files? | Tiny ones from writers, once. Full rounds merge the outputs | Merging each output into the next, which copies a row nine times on average in 90 s |
| What does a pause of our client keep? | The files that the table had then, by a number in its row | All. A MERGE of 15 minutes would leave 54,000 |
| How does it avoid reading a large table? | It skips the manifests that are older than the files that it may take, and than 10,000 commits | A filter on a scan. Iceberg has none for manifests |

`YieldingModelTest` gives the share of statements on the newest rows that land, and the mean number of small files. Each column adds one change.

| Statements | Before | Minor rounds | Unclaimed turns lapse | Spark's idleness is noticed |
| --- | --- | --- | --- | --- |
| Trino, back to back | 100% / 5,000 | **98.4%** / 1,100 | 100% / 1,100 | The same |
| Spark, 20 s apart | 99.5% / 5,700 | **97.8%** / 1,100 | 100% / 1,200 | The same |
| Spark and Trino in turn | 99.5% / 6,200 | 98.4% / 1,500 | 100% / 1,600 | 100% / 1,400 |
| Two Sparks and Trino in turn, as in the soak | 99.6% / 15,200 | 99.2% / 4,000 | 99.9% / 4,100 | 100% / 1,800 |
| Trino every ten minutes | 100% / 3,200 | 100% / 330 | The same | The same |
| The same, and it also serves the queries | 93.1% / 11,200 | 94.5% / 7,300 | 95.3% / 7,600 | The same |
| Spark and Trino, each two minutes apart | 100% / 5,600 | 99.5% / 970 | 100% / 980 | 99.7% / 950 |
| Two Sparks and Trino, each back to back | 96.2% / 18,600 | 96.1% / 7,200 | 96.2% / 7,300 | 96.1% / 7,300 |

- **Minor rounds at first cost statements.** A turn could begin while the worker was busy with other files. The held load went on after 5 s, and the commit came later. A turn that is not claimed within 2.5 s now lapses.
- **Spark's load after its commit** looks like the start of its next statement, so two Sparks in turn never left a gap. An earlier rule that ignored such loads cost overlapping statements five points.
  This one ignores them only at another statement's end, after Spark's cache has lapsed, and if that Spark's last statement began with a load of its own.
- **The patience outlasts kills.** The owner keeps it when a worker dies, and a worker brings it to a new owner.
- Not built: a partial turn at each statement's end. It would have to ignore the 90 s between full rounds, which protect readers' first statements, and with them gains about a third by arithmetic.

## Equality deletes

A sink's delete must stay until every older file of its partition has been rewritten, which is every 21 minutes. By arithmetic, 30 upserts a second leave 38,000 delete files by then, and 60 pass the number at which upkeep leaves a table alone.

| Option | Verdict |
| --- | --- |
| Rewrite the old files in every round | It copies whole partitions every 90 s |
| Turn the keys into positions | Not built. It reads the keys of all old files in each round, but would end the copying, and is the next step |
| Merge the deletes that lie between the same two data files' sequence numbers | Chosen. They reach the same files, so nothing else changes |

The merged file takes its inputs' highest number. The lowest would do for the table as it is, but another compaction that began among them would then keep deleted rows.
The catalog used to land such a commit only on its own parent, which would stop all writers for each. It now passes whatever a compaction does, if each delete states an earlier number. Iceberg's own retry checks nothing more.

## What storage must hold

A commit adds its data file, a list and a manifest, and a twentieth of a merged manifest. The last three came to 7.0 KB. They stay for the retention, the restore points, the grace and the collector's batch.
In the soak that is 150, 60, 20 and up to about 200 s, or 22,000 to 26,000 commits, which is what it held. [The manual](../docs/operating/streaming.md#what-it-stores) has the figures for the defaults.
A row is copied once by a minor round and once by a full one. After that it is copied every 21 minutes until its file has 1/64 of the target size, and then only to grow by half.

## Measured

All runs shared 22 cores with other work, at a load of 50 to 130 unless the table says otherwise. Each ran once. Spark's MERGEs are shorter than in the earlier entry's run, so its share of statements does not compare.
Pairs are the two halves that the soak compares.

| The soak | Stock statements that landed | Commits' p99, ms | Query, s | Live files | Storage, MB | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Before, stopped after 11 minutes | 4 of 4, one of them in 321 s | | 5 to 30 | 3,100 to 14,300, from its first round on | 165 to 203 | |
| Without the last fix below, at a load of 100 to 340, stopped after 24 minutes | **17 of 22** | | Up to 114 | Up to 14,700 | Rose to 520 | Starved, but it showed a bug |
| From a day's history, 16 minutes | 15 of 15, and 7 of 7 through our client | 1,783; 375 | 4.7; 4.2 | 2,900; 2,576 | Not compared | Passed |
| From nothing, 20 minutes | 22 of 22, and 10 of 10 | 328; **8,191** | 5.3; 5.8 | 2,757; 2,744 | 175; 210 | **Failed** |

Spark and Trino read the model's rows in both whole runs. Three further runs were stopped within twelve minutes, for a newer build or for lack of CPU, and had lost no statement.

- **The failure** is the killed owner's second return. It took the table back with a cold JVM on a full machine, and 1,586 commits queued there for 5 s on average, within half a minute. At its first return 12 were slow.
  The first half had no return, so the halves were not alike. We did not change the test, and had no time for a quiet run. Storage passed by a hair.
- **The starved run's bug.** A node that got the table for the second time went on with its old lease, and knew nothing of the loads in between. The worker now tells it whom it asked last. We found that by reading, after the run, and did not trace each loss.
  One was plainly another matter: the commit took over 20 s, and a held load goes on after 5.
- **A query still takes 4 to 6 s on average,** and 1.5 to 2 s with 1,000 files. The soak's dashboard loads only every 25 s or more, so it is no regular and each of its loads keeps files.
- The history comes by a restore, whose backup holds all files. So the collector never ran over those 5.4 million snapshots.

| `BusyTablesBenchmark`, 3 to 4 minutes | Result |
| --- | --- |
| A million large files | Appends' p99 was 180 to 400 ms. Rounds came every 5 to 9 s, and left 160 to 900 new files. Trino's rows were right |
| Half of the commits upsert | The writers were short of CPU for two minutes, with a p99 of up to 45 s and 1,700 delete files. Then it was 0.8 s, with 280 to 800. The rows were right |
| Ten tables | **No result.** The writers alone need more cores than the run got. Upkeep takes 2.3 ms of CPU for a file, and 32 fetches at once allow about 900 a second, so by arithmetic 600 fit |

Two upkeep processes also ran beside three tables with appends, upserts, position deletes and transactions across all three, which had once starved them. In 200 s, 60 runs landed, none was lost, and the rows were right.
