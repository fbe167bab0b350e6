# A table with a key lost its changelog

**Fixed** before any release had it. **Found by** a tester, a model, which asked what else uses identifier fields.

**How it showed.** Stock Spark gave a table identifier fields, updated one row and read `create_changelog_view`. The read failed with "Delete files are currently not supported in changelog scans".
No sink had ever written the table. The same statements gave the four expected changes on 0.5.0, and with `write.update.mode=copy-on-write`.

**Cause.** [The default of merge-on-read](../merge-on-read-beside-upserts.md) took identifier fields as a sign of a sink. They are also how Spark's changelog pairs a row's versions, and how PyIceberg's upsert finds its key.
So the UPDATE wrote a delete file. The snapshot keeps that file whatever is set or compacted later, so its changes can never be read.

| Option | Verdict |
| --- | --- |
| An upgrade step: set `copy-on-write` on such tables | No. Whoever misses it learns only when the history is written |
| Count a key only if a Flink sink has committed, as `UpsertingSinks` does | Not built. That scans rows at each load |
| Count only `write.upsert.enabled` and equality deletes | Chosen. A table that has equality deletes has no readable changelog anyway |

**Cost.** Safety never rested on the mode, but on the refusal of copies. A sink can delete by key without that property, as one that reads a change stream does. Its table is now copy-on-write before its first delete,
and after a compaction has removed them all. A stock statement that meets the sink's next delete then gets 400, and its rerun is merge-on-read.
Real Flink, Spark and Trino raced on six such tables for 22 s each, with a compaction every second or so. Six statements got that 400, and no row was wrong.

**Test.** `WriteModesTest.aKeyDoesOnlyOnceRowsAreDeletedByIt` takes the place of `soDoesAKey`, and failed without the fix.
