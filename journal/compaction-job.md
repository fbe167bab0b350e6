# The compaction job

## The problem

The job must follow the catalog's ranking within a budget, land on a table with 60 commits a second, and leave the rewriting to Iceberg.
Reading Iceberg's Spark actions showed why one call for each table would not do. None of these four was measured.

- `rewriteDataFiles` takes a filter and a count of files, but no budget of bytes and no list of files.
- It validates every commit from the one snapshot at which it planned. In a long run that snapshot expires, and ever more position deletes come between.
- It takes every file under 75% of the target, so a job that runs each minute copies a 300 MB file each minute.
- The action that removes dangling deletes fails if any snapshot lands while it runs.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| How to give the action its files | A proxy of the table, whose scan returns them. A check stops any commit that is validated from another snapshot than the plan's | A filter for each partition, which cannot leave one large file out or count bytes |
| How to remove dangling deletes | In a commit that also replaces a data file, the smallest if need be | A commit of their own. Iceberg validates nothing for it on a retry, so after a rollback it would bring rows back. A custom validator would make it strict |
| How to avoid conflicts | Short rounds, groups drawn at random, and smaller groups after a conflict | A lock, which a killed job would leave behind and no other writer would heed |
| How to call Spark | A few calls by reflection, and Iceberg's `ActionsProvider` | A provided dependency, which every first build would have to download |

A file of half the target or more is not merged. With Iceberg's 75%, files of one row group each could be copied for ever without becoming fewer.
In `PlanTest`'s model of a partition that is compacted each minute for a day, each byte is copied 6.0 times.

## Measured

Three local nodes with fast blobs shared busy cores with everything else. A managed table of format 2 had four partitions and a retention of 20 s. For 330 s it took 60 commits a second:
79% appends, 10% upserts by equality, 10% row deltas that delete in their own file, and 1% position deletes in files a few seconds old. The job ran on `local[8]` with
`--repeat-seconds 20` for 3.5 minutes, and one node was killed meanwhile. This was one run.

It began at about 5,000 data files and 1,000 delete files. After its first visit, samples 20 s apart showed 74 to 1,564 data files and 19 to 504 delete files. Ten of its commits lost to position
deletes, in eight visits, and none of those visits ended as contested.

That run's check of rows failed: the table had rows that the model had deleted, 5 among the first thousand. Its writer validated each position delete from the
newest snapshot, so a delete in a file that was already compacted was accepted and did nothing. The rows were not traced one by one. In a second run the writer validated from before
the file was added, as an engine does, and two jobs ran at once, again with a node killed. It made 9,769 commits in 200 s. Of its position deletes 71 landed and
16 were refused, and the rows equalled the model's. Neither run had slow blobs. With those the job fell behind, until it [read ahead and took larger groups](soak.md).

## What went wrong

- The first test of dangling deletes did not reach the job's code. Iceberg itself drops delete files that are older than all data, and dropped 109 of 110. The test now keeps
  one old file in a partition of its own.
- The manual's command for a checkout lacked a JVM option that the tests' launcher has, and every task failed in Arrow. Running the command as written found that.
- On a hot table of format 2, delete files go one round after their data files, and so at times one visit later.
