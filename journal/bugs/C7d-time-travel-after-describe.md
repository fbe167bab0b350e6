# Spark's time travel failed after DESCRIBE

- **Found by** the tester `t2-clients`, a model.
- **Showed:** on a table with over 500 snapshots and expiry on, `VERSION AS OF` a retained snapshot threw `LostException` while Spark cached the table.
- **Cause:** the cached object had neither history nor a file. Only its `operations()` moved on when that history expired.
- **Tried, and undone:** `snapshot(id)`, `snapshots()` and `history()` moved the object to the latest version. The tester `t2-rebuilds`, a model, showed that this loses rows:
  a job that takes `currentSnapshot()` after its scan skips, or overwrites, what it never read.
- **Also showed,** to the tester `t3-clients`, a model: Flink's `IcebergSink` failed at its first checkpoint, as it walked back to its last commit.
- **Fix:** the object stays at its version, and `snapshot(id)` and `history()` answer from what the catalog retains of it. That is what a load would show had the expiry come
  first. `snapshots()` and an incremental scan that reaches an expired snapshot still fail, since they would leave out rows.
- **First try:** throw for any snapshot that is not retained. Flink's walk always ends at one.
- **Its own bug,** which the tester's script showed: the log was parsed with Iceberg's `JsonUtil`, whose Jackson is relocated in an engine's runtime jar. `ModuleBoundariesTest` now forbids that class.
- **Test:** `LongHistoryTest.aVersionFromBeforeAnExpiryStillFindsARetainedSnapshot`.
- **Cost:** an application's own walk through ancestors can end at a snapshot that expired after the load.
- **Also:** `io()` looked at its caller on every call. It now does so only while the version has no metadata file and no load is due. Removing the look takes a wrapper around every `FileIO`,
  which engines cast to their own classes.
