# A hot table closes to stock clients, and a late reader loses its manifests

- **Found by** models, before 60f72f1d.
- **Showed:** standard loads and commits get 413 once the metadata passes 240 MiB, which takes about ten hours at 60 commits a second. A reader that plans over an hour after an expiry fails.
- **Cause:** by default nothing expires or hides snapshots. Readers never say that they are done.
- **Open,** rank 3.
- **Suggested fix, untried:** show a window when a table would otherwise get 413. Any grace for readers can be outlasted.
- **Test:** `RetentionTest.aTableWithDefaultSettingsStaysOpenToStockClients` and `ExpiryLimitsTest.aReaderCanPlanTwoHoursAfterItsSnapshotExpired`.
