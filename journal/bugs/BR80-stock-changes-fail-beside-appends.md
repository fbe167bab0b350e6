# Sound stock changes fail beside appends

- **Found by** models, before 60f72f1d.
- **Showed:** tags, `rewrite_manifests` and overwrites across specs fail. Of sound transactions, 112 of 204 were refused when overtaken, and 13 of 320 with no rival.
- **Cause:** the library gives the first three up before it sends them. The catalog refuses a compaction of a transaction's own upsert with older files, whatever overtook it.
- **Open,** rank 3.
- **Suggested fix, untried:** refuse that compaction only if a rival added equality deletes.
- **Test:** those that are expected to fail in `StockLibraryTest`, `StalePlansTest` and `OverwriteAcrossSpecsTest`, and `SelfCompactionTest.aTransactionThatCompactsItsOwnUpsertWithOlderFilesLandsAfterAnAppend`.
