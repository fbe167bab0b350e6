# The metadata log starts again

- **Found by** the developers, all models, in DuckDB's source. DuckDB was not run.
- **Shows:** after an append that wrote no metadata file, the log no longer lists earlier files. If the table has changed since its transaction began,
  DuckDB takes the last entry from before that time, and fails if there is none.
- **Also shows** in stock PyIceberg with `delete-after-commit`, which deletes the files that have left the log, and, to the tester `t3-clients`, a model, in Spark's `rewrite_table_path`,
  whose `start_version` must be in the log.
- **Fix, for tables that ask:** with `write.metadata.delete-after-commit.enabled` or `waybill.full-metadata-log.enabled`, every version gets a file. We had
  taken the saving for a property of the catalog, and it can be one of each table. Such a table's appends write all of its history, as on a plain catalog.
  The first property needs no second switch, because stock PyIceberg deletes what leaves the log. Its spellings of true, such as `yes`, count too.
- **No fix is possible for the others,** whose appends write no file. DuckDB's 2.0 branch, too, reads the last entry at or before a time. So for a time in a gap, a log gives an earlier file, a later one, or
  none, and it can say "none" only by having no earlier entry with its true date. Each other log puts a silent wrong answer in the place of a loud failure.
- **Tried:** keeping the earlier files. The log then keeps what a reader loaded, and `MetadataTimesTest.theMetadataLogNeverLeadsToAnOlderTableThanThereWas` fails.

| A log that | Would |
| --- | --- |
| Keeps the earlier files, with gaps | Give DuckDB a file from before acknowledged commits. That was the first form of this bug |
| Names the next file for the time of a gap | Show commits from after that time, and list the current file as an earlier one, which clients delete when it leaves the log |
| Keeps the earlier files, dated at the end of the gap | Give `metadata_log_entries` the wrong time and snapshot for each |
| Has an entry without a file for a gap | Name a missing file, which `rewrite_table_path` opens |
| Has a file for every version | Make each append write all of history, which is what the append endpoint exists to avoid. On a hot table the log's 100 entries would then span a second or two, and stock PyIceberg would still delete files that are seconds old |

[A gap now has an entry](BR78-incremental-copy-loses-its-start.md) whose file exists and cannot be scanned, which this page had missed. That keeps the earlier files in the log, and DuckDB still fails for a time in the gap.
A file cannot be written on demand, since DuckDB reads it from storage.

- **Tests:** `MetadataLogTest`, and `test_a_commit_deletes_no_metadata_file_that_the_table_keeps` with stock PyIceberg.
