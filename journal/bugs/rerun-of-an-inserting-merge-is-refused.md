# The rerun of a stock MERGE that only inserted gets 422

- **Found by** the tester `v2-again`, a model, at e9ff15db. It was a foreseen cost of [comparing the kinds of changes](another-kind-of-change-is-told-done.md).
- **Steps:** in stock Spark, set `waybill.writer` and `waybill.writer-sequence` through `spark.sql.iceberg.snapshot-property.*`. Run a copy-on-write MERGE that may update or insert, and matches no row. Run it again.
- **Showed:** the rerun got "cannot tell", and the rows were right. It is told "done" at ff1c82ba, through Waybill's client, or if the first run matched a row.
- **Cause:** Iceberg calls the first snapshot an append, and the rerun's an overwrite. `RunFiles.isOfAnotherKindThan` takes that for another change, since a copy-on-write delete of some appended rows has the same operation and removes the same files.
- **Fix:** the rerun is done if it replaces the first run's files by [exact copies](overwrite-under-an-appends-number-is-told-done.md).
- **Left:** a rerun that orders or splits its rows otherwise, or writes the time, still gets 422. An UPDATE under the same number sends that request too, and must not be told "done".
- **Test:** `StockRerunsTest.aMergeThatOnlyInsertedIsDone` failed before. Its files are stand-ins, and real Spark was not tried.
