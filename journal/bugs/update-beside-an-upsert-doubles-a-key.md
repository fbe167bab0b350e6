# An UPDATE beside an upsert doubled a key

- **Found by** a model that reviewed the known issues of release 0.5.0, where it was listed as one that no catalog can stop.
- **Showed:** stock Spark updated key 2 while Flink upserted key 1. Key 1 then had its old and its new row.
- **Cause:** the statement copied both rows into a file that is too new for the sink's delete, and checked only for deletes of key 2.
- **Fix:** [merge-on-read by default, and a refusal](../merge-on-read-beside-upserts.md).
- **Tests:** `WriteModesTest`, and `CopiedRowsTest.aStockClientBringsNoRowBackThatIsDeletedBeforeItHasWrittenAFile`, which was expected to fail. `RealRowsTest` no longer spares stock clients the filter.
