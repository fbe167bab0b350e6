# A hot table closes to stock clients, and a late reader loses its manifests

- **Found by** models, before 60f72f1d.
- **Showed:** standard loads and commits get 413 once the metadata passes 240 MiB, which takes about ten hours at 60 commits a second. A reader that plans over an hour after an expiry fails.
- **Cause:** by default nothing expires or hides snapshots. Readers never say that they are done.
- **Open,** rank 3.
- **A window by default would be worse,** and was not built. A reply has all snapshots or hides some. [A window](../../docs/known-issues.md#tables-with-a-window) can give wrong answers,
  also through Waybill's clients, which serve such a table today. The 413 names both remedies, and `metadata-limit` warns at a quarter of the limit.
- **The reader has no fix.** It sends nothing between its load and its plan, so it looks like one that has ended. Only a catalog that never deletes serves every such reader, which `gc.enabled=false` gives.
- **Test:** `RetentionTest.aTableWithDefaultSettingsStaysOpenToStockClients` and `ExpiryLimitsTest.aReaderCanPlanTwoHoursAfterItsSnapshotExpired`.
  The two cases that require a 413 now use a table whose owner has ruled out a window and a retention.
