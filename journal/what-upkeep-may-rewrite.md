# What upkeep may rewrite

Testers found five ways in which a round changed values, after three earlier ones had each got a rule of their own. In all of them Iceberg's generic reader differs from the engine that the table's users read with,
and reading the copy back with that reader cannot notice. So the list of what is left alone became a list of what may be rewritten.

## Where the proof comes from

| Option | Verdict |
| --- | --- |
| Mend each misreading: match names without case, read ORC in its own calendar | Not taken. It makes Trino's view permanent in place of Spark's, and the next difference goes unseen again |
| Hold the rows against the manifest's counts and bounds | Not taken. A round holds up to 50,000 files at 4 KB each, and a wide table's statistics are several times that, by estimate. Imported files often have none |
| The file's own footer, through the format's library | Taken. It is there when the file is read, and shows the layout, types and calendar as well. Avro has no statistics, so only its schema is checked |

The guard is in the client's jar, so that the Spark job has it. Iceberg's jar for Spark hides its Parquet and ORC, but Spark brings its own, so the guard uses those and passes none of their classes to Iceberg.
The job sees no rows. It [compares footers](bugs/spark-job-commits-unchecked-copies.md) for counts and bounds, and refuses by the footer what upkeep decides by the values.

**A wrong guess:** that writers count rightly. The first run of `JudgedRewritesTest` left 8 of 12 files of PyIceberg and PyArrow alone, since Arrow counts too few nulls for a member of a struct in a list: 10 values stated, and 6 there.
So counts are used only for Parquet columns outside lists and maps. Bounds are used for all exact numbers, dates and times.

## A delete that the engines miss

A writer's own Parquet file with UUIDs from both halves has bounds by which Iceberg's library applies no delete to it, so Spark and Trino show rows that were deleted.

| Option | Verdict |
| --- | --- |
| Leave the file alone, and keep the delete | No query changes. But a table of upserts by UUID would never be compacted, and would stay wrong |
| Apply the delete | Taken. The format leaves no doubt that the row is deleted, and it mends the files of 0.6.0 whose deletes remain. It is the one case in which a round is meant to change what those engines show |
| Trust no bounds at all for deletes | Not taken. Upserts of recent keys would reach every old file, which would be rewritten for ever |

Dropping the bounds from the manifest is not enough, since readers also judge each row group by Parquet's own statistics. So those are off for UUIDs.

## The test

`JudgedRewritesTest` has 22 tables, and passed with the seeds 1 and 2. Its own planted fault is Iceberg's `rewrite_data_files`, which has no guard. With the guard's rules for names and for ORC's early times taken out of upkeep,
it failed on three tables: Trino's ORC, PyArrow's ORC and Hive's Parquet. It has no partitions, variants or Flink.

## The cost

`upkeep --once` on 110 Parquet files with 2.75 million rows of six columns, with a heap of 1 GB and three cores, alternately on a machine that others kept busy. The figures are seconds of CPU, and are too noisy to show a cost below a third.

| Output | 0.6.0 | With the guard |
| --- | --- | --- |
| Parquet | 16.4, 14.5 | 16.9, 20.5 |
| ORC | 20.3, 20.8 | 17.8, 22.3 |

The Spark job's cost was not measured.
