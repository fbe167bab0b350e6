# An incremental `rewrite_table_path` fails after appends

- **Found by** a tester, a model, at 60f72f1d.
- **Showed:** Spark copied a table, and the Python package appended six times. The next copy failed with "Cannot find provided version file". With three appends it worked.
- **Cause:** the metadata log [starts again](KW6-metadata-log-starts-again.md) after a version without a file.
- **Open,** rank 3.
- **Suggested fix, untried:** keep in the log the files that a reader was shown.
- **Test:** `UntrackedFilesTest.theMetadataLogKeepsTheVersionOfTheLastCopy`, which does not run Spark.
