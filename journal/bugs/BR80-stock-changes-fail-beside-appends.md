# Sound stock changes fail beside appends

- **Found by** models, before 60f72f1d.
- **Showed:** tags, `rewrite_manifests` and overwrites across specs fail. Of sound transactions, 112 of 204 were refused when overtaken, and 13 of 320 with no rival.
- **Cause:** the library gives the first three up before it sends them. The catalog refuses a compaction of a transaction's own upsert with older files, whatever overtook it.
- **Fixed for transactions.** We had thought that nothing shows where a retry's first try stood. But the library deletes no file until a transaction ends, so that try's first manifest list is still there,
  and its header has the parent and the sequence number (`FirstTry`). Only later deletes now count as a rival's, and a compaction takes the present number of the step whose old number it states.
  Without that list, or after a rollback, the earlier rules apply.
- **Cost:** one more read for a retried transaction whose later step rewrites files. The 204 and 320 transactions were not counted again.
- **Tests:** `SelfCompactionTest`, and `CopiedRowsTest.aRetriedStockTransactionRewritesAFileWhoseDeletesItSaw`.

| Still open | Why the catalog has no fix |
| --- | --- |
| Tags, and a transaction's new column (`StockLibraryTest`) | [It sees only two loads](stock-clients-that-the-catalog-cannot-stop.md#tags-and-columns-in-a-transaction-starve) |
| `rewrite_manifests` (`StalePlansTest`), and `OverwriteAcrossSpecsTest` | Both throw before any request, and only [never merging](M10-rewrite-of-manifests-after-a-merge.md) avoids that |
| `CopiedRowsTest.aStockOverwriteWithFreshRowsLandsBesideADelete` | It removes and adds the same files at the same times as `aStockClientBringsNoRowBack`, which must be refused |
