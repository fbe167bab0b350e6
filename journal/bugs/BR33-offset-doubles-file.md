# A `content_offset` let a live data file in twice

- **Found by** the tester `guards`, a model.
- **Showed:** an entry for a live data file with `content_offset` 4 got 200, and readers saw its rows twice.
- **Cause:** `FileEntry.identity` added the offset to any path, and took any entry with one for a deletion vector.
- **Fix:** the offset counts for nothing in a Parquet, Avro or ORC file, as for readers. That covers delete files too. The commit gets the usual 422.
- **Test:** `SecondNamesTest.anOffsetDoesNotMakeAnotherDataFile`, which failed without the fix.
- **Cost:** none known. A table that has a file twice keeps it twice.
