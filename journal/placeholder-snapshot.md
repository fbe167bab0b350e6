# A placeholder for the history that a window hides

## The problem

A window looked like a whole history, and only `gc.enabled=false` said otherwise. Three clean-ups got past that, and deleted the files of hidden snapshots:

- Trino's `remove_orphan_files` never reads the property. A test on real Trino showed the loss.
- Nor does Flink's `DeleteOrphanFiles`, by its source.
- Iceberg's expiry reads it once, from whatever version its table object last loaded. It then deletes the difference between two later versions.

All three learn what to keep in one way: they read the manifest list of every snapshot that they see.

## The options

They were weighed by reading Trino 483, Iceberg 1.12 and Flink's operators. Only the last was built.

| Option | Verdict |
| --- | --- |
| Show Trino all of history | Its requests look like those of any other user of Iceberg's Java library. And it could not load the long tables that need a window |
| A window only where engines cannot delete | The catalog does not know what keys engines have of their own. A table past the limit of its file would have no remedy on other clusters |
| Show `write.location-provider.impl`, at which Trino refuses the procedure | It then refuses every write too |
| List the hidden files as statistics, which clean-ups keep | As long as the history |
| An extra snapshot with a missing list | A load must never name a missing file. The [first verdict](window.md) stopped here |
| An extra snapshot whose list is a file written for the purpose | A better error, since its name could explain. But one more file to write, copy, check and delete |
| **An extra snapshot whose list is the version's metadata file** | Chosen. That file exists, and is not Avro |

The placeholder has a tag that never ages. Without one, an expiry inside a transaction would remove it and then delete, before the catalog heard of it.
And Iceberg before 1.10 takes its incremental clean-up whenever one ref is left, which skips lists that it cannot read.

It is shown only while a snapshot is hidden. It also replaced the refusal of empty commits for an hour after a window was set, and that rule's number in the head row.

## What it costs

- Stock clients see one more row in `snapshots` and `refs`, and about 450 more bytes.
- `all_files`, `all_manifests` and `all_entries` fail for them, where they used to answer for the window alone. Flink's clean-up reads these, so the two cannot be told apart.
- The errors speak of an unreadable file and not of a window. Only the placeholder's summary explains.
- An expiry returns early if the snapshots that it misses have no manifests at all. So it can still delete the list and statistics of an empty snapshot, if that alone slid out of the window while it ran. No row is in them.

## Checked

`WindowCleanUpTest` runs Iceberg's own expiry across the setting of a window, and `WindowedTablesTest` runs Trino's procedure. Spark, Flink, Trino, PyIceberg and ClickHouse
read and write a table that shows the placeholder. Flink's clean-up, Iceberg before 1.10 and DuckDB were not run.
