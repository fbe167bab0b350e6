# An incremental `rewrite_table_path` fails after appends

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** Spark copied a table, and the Python package appended six times. The next copy failed with "Cannot find provided version file". With three appends it worked.
- **Cause:** the metadata log [starts again](KW6-metadata-log-starts-again.md) after a version without a file.
- **Fix:** the log keeps its files, and each gap gets one entry under the time of its first version (`LogGaps`). That entry's file has the table's definition and only a placeholder as its head.
  Spark copies it like any version. DuckDB, which takes the last entry before a time, gets a table that it cannot scan rather than an older one. That is from its source, and DuckDB was not run.
- **The log still starts again** if a snapshot expires that no file had, or the table has a window. Spark learns of expired snapshots from the logged files, and would leave such a one's data out of the copy.
- **Not chosen:** keeping only the files that a reader was shown, which gives DuckDB an older table.
- **Cost:** one small write for each gap, so at most one for each metadata file. It was not timed. Such a table's log now holds up to 100 entries, like any other's.
- **Tests:** `UntrackedFilesTest.theMetadataLogKeepsTheVersionOfTheLastCopy`, `MetadataLogTest` and `MetadataTimesTest`. Spark's second copy had every row after 6 appends and after 138, in one run each.
