# Undrop and register succeeded with data files gone

- **Found by** the developers by reading, and shown by the tester `commit`, all models.
- **Showed:** both answered 2xx for a table that lacked four of its five files.
- **Cause:** undrop looked for one file of each manifest, and register for none.
- **Fix:** both look for the refs' live files (`FileSample`).
- **Test:** `SparedFilesTest.neitherUndropNorRegisterBringsBackATableThatLacksADataFile`.
- **Cost:** up to 20,000 requests to storage for each. A damaged table can be registered only with `check-data-files=false`.
- **Left at first:** past 20,000 files it was an even sample. Now [one search](../tables-that-come-back.md) looks for all.
