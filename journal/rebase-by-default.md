# Rebase by default

## The problem

At 6335daf, 40 stock writers on a table with default settings and slow blobs landed 1.9 of 60 commits a second. The cure was a property that
few owners would find. Yet for most of those commits the 409 only made the engine do, slowly, what the catalog could do at once.

So the rule is: rebase wherever the engine's own retry would leave the same rows, and nowhere else. A request does not say what its retry
would validate, so each case needs evidence in the summary, and the engine's source to say what that evidence means.

## What the sources say

Read at Iceberg 1.12.0 (`core`, `spark/v4.1`, `flink/v2.1`, `kafka-connect`), Spark 4.1.4 and Trino 483.

| Case | Source | What the retry does | Verdict |
| --- | --- | --- | --- |
| The label `append` | `BaseRowDelta.operation`, `BaseOverwriteFiles.operation` | A validated update that only adds data files has this label. Java's overwrite by filter never does, though PyIceberg's does, even of no rows (`ManifestFilterManager.containsDeletes`) | Proves nothing |
| Spark's INSERT and streams | `SparkWrite.BatchAppend`, `StreamingAppend` | Validates nothing | Passes all |
| Spark 4.1's MERGE | `WriteToDataSourceV2Exec.getWriteSummary`; `BaseSparkWrite.setMergeSummaryProperties`, in 1.11.0 too, the first release for Spark 4.1 | Validates. It sets `spark.merge-into.*` even for counts of 0 | So an append from its writer without those is blind |
| A MERGE with only `WHEN NOT MATCHED` | Spark's `RewriteMergeIntoTable` | Becomes an anti-join and `AppendData`, so validates nothing | Passes all. Two of them double a key on any catalog |
| Spark's row-level statements | `SparkRowLevelOperationBuilder.isolationLevel`, `SparkPositionDeltaWrite.commit`, `SparkWrite.commitWithSnapshotIsolation` | Only table properties choose the level. At `snapshot` it looks for new deletes and removed files, which no append has. Copy-on-write removes files by name | Pass appends at `snapshot` |
| Spark's copy-on-write UPDATE and DELETE | `SparkWrite.OverwriteByFilter` | In 4.1 they look like an overwrite by filter, whose retry removes new files too. Iceberg's main labels them for Spark 4.2 (`spark/v4.2`, `BaseSparkWrite`), which was not run | Strict unless labelled |
| Trino's INSERT | `IcebergMetadata.finishInsert`, `getStatisticsCollectionMetadataForWrite` | Validates nothing. It sets statistics only if the table is empty or has counts of distinct values already | Passes all with statistics |
| Trino's MERGE, UPDATE and DELETE | `IcebergMetadata.finishWrite` | Sets no statistics. Minds new data only if `write.delete.isolation-level` is `serializable`, for all three | With deletes, pass appends at `snapshot` |
| Flink's appends and upserts | `commitDeltaTxn` in `IcebergFilesCommitter`, `IcebergCommitter` and `DynamicCommitter` | Sets no option, so its equality deletes get the new sequence number. The last looks for its own checkpoint. `BaseRowDelta` always looks for a rival vector, which a file of the same commit cannot have | Pass all but their own stream |
| Kafka Connect | `Coordinator.offsetValidator` | Looks only for its own offsets | Appends pass all but their own stream |
| Compactions | `BaseRewriteFiles.validate`, `IcebergMetadata.finishOptimize` | Its files must be live and have no new deletes | The catalog checks the same |
| Any snapshot whose branch has not moved | Each `validate(base, parent)` | Walks the same parent's history again | Gets new numbers |

## Where the plan was unsafe

- **"Row deltas with only position deletes, at snapshot isolation."** The properties bind only engines that read them. Flink's `EqualityConvertCommitter` writes
  nothing but vectors and always calls `validateNoConflictingDataFiles`, and any program may. So the case needs `spark.app.id` or `trino_query_id`.
- **`engine-name=spark`,** which 6335daf took for evidence. `SparkCatalog` puts it in `EnvironmentContext`, which is static, so a program that
  calls Iceberg's API in a Spark driver has it too. `spark.app.id` comes only from Spark's own writers, and `trino_query_id` from Trino's.
- **A position delete file across an upgrade to format 3.** The retry refuses it. Until now no rebase without checks added deletes.
- **A Flink summary on a vector for an older file.** The retry would look for a rival's vector, so the manifests are checked against the summary.

One hole stays. The lack of a label is weaker evidence than a label. Spark finds a MERGE by looking for `MergeRowsExec` in the plan, and an accelerator may replace that:
NVIDIA's had to be taught to pass the summary on (NVIDIA/cudf-spark pull request 15429, read in excerpt). Such a MERGE that matches no row is, byte for byte, an INSERT. The
alternative is to keep every Spark INSERT strict, which is the 1.9 a second. The manual said how to tell, and what to set. That was the wrong choice, and
[consent-to-rebase.md](consent-to-rebase.md) takes it back.

A statement that was planned under `serializable`, and commits after its table was changed to `snapshot`, is judged by the new level. Its retry would use the old.

One rule was too strict at first. New numbers were given only to a snapshot that declares all its changes, and a model of RisingWave's promotion, which just leaves
its parent's manifests out, still lost every try to another branch. On its own parent only the added files need declaring.

## Which appends are blind, afterwards

`over-appends` passes only blind appends. Otherwise two MERGEs that match no row, both labelled `append`, would pass each other.

| Option | Outcome |
| --- | --- |
| Walk the snapshots since the base, and judge each by its summary | Not built. It costs a row for each, under the lock. And a summary does not show the append endpoint, the header or the principal, so our own client's appends would count as not blind |
| Add a key to the summary | Not built. It would be in every reply, for every snapshot |
| Keep, in each snapshot's row, the serials of its newest ancestors that were no append and no blind append | Chosen. Two small numbers, and a check of two rows at any distance. A row of an earlier release lacks them, and so is a barrier, which is safe while old nodes own tables |

## `no-merges` for a principal

A flag on the principal's row would vanish with the principal, but needs an endpoint, a command and a field in the forwarding format, and a provider's
principals have no row. A property with the principal's name in its key needs none of those, and can be said of one namespace. Like a grant on a table, it goes with the name.

## Advice in a 409

6335daf suggested its properties to every append that lost, even to a rollback. Now the same function that decides is asked again with each setting in turn, against
the commits that did overtake this one. `RebaseConsentTest` applies what the message says, and sends the commit again.

## Tests

`DefaultRebaseTest` stages 17 models of statements on two tables, and has Iceberg's real retry commit on the second whatever the catalog lands on the first.
It fails if the engine's name is taken for evidence, or if other overwrites pass appends at snapshot isolation; both were tried.
`RacingStatementsTest` does the same with the engines themselves, in 21 races. It confirmed the two results that look like bugs and are not: Spark's MERGE with only
`WHEN NOT MATCHED`, and its full MERGE at snapshot isolation, each double a key on a strict table too.

## Measured

Three nodes and the generator on one machine that others shared, slow blobs, `--defaults`. Nobody gave up in any run, and no promise broke.

`workloads/hot-defaults.json` landed 61.3 and 61.4 of 61.3 commits a second, with an append p99 of 572 and 567 ms.

The mixed load has 24 stock writers that append, and 16 of ours that mostly delete rows, at 61 commits a second in all:

| Run | Load average | Append p99, ms | Row delta p99, ms | Compactions landed, of those timed | Slowest, ms |
| --- | --- | --- | --- | --- | --- |
| First, with 10 s of rehearsal | 140 | 4,866 | 5,923 | 0 of 14 | |
| Manifests read before the lock, on quiet cores | 27 | 566 | 734 | 1 of 14 | 3,729 |
| The same, on shared cores | 35 | 561 | 746 | 1 of 14 | 3,645 |
| Compactions send their checks | 35 | 594 | 765 | 4 of 14 | 868 |
| The same, with another seed and five times the compactions | 50 | 541 | 760 | 14 of 91 | 875 |

The first run's tail is its first 28 s; after that each second's p99 was near 800 ms. The likely cause is cold JVMs on starved cores, so the second row does not show what
reading before the lock gains, and that was not measured alone. In the second run the sample of real Iceberg clients, about 140 commits, had a p99 of 1,093 ms.

Few compactions land because the load deletes rows in each partition every 2 s, and a compaction takes all its files 5 s ahead. In the last two runs the
generator traced every refusal to a delete or a compaction of its own files.

## Compactions through our client

The guess was that compactions needed nothing, since they were rebased already. But before it sends one, Iceberg reads the list of every snapshot with
deletes since its plan, one by one. A plan of 5 s took 3.6 s to commit, and that grows with the compaction. The first try now
skips history and sends checks of the kind `rewrite`. Later tries send none: Iceberg has validated those, and the older rebase lands them on an owner of any release, at any number of files.

`ValidatedRacesTest` found one difference in 16 seeds, on each format. Iceberg's retry failed with "Missing required files" where the owner landed the commit. The files were obsolete
delete files, which its first try had dropped unasked and a rival had dropped too. No row depends on them, so the test ends a seed that meets this on one side only.
