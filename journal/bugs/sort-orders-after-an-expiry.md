# Sort orders and statistics could not be read after an expiry

- **Found by** the tester `t4-clients`, a model.
- **Showed:** `sortOrders()`, `statisticsFiles()` and `partitionStatisticsFiles()` threw "Refresh the table" on a Java table object with a long history, part of which had expired since its load.
- **Cause:** Iceberg's methods take them from the whole metadata.
- **Fix:** sort orders come from the definition, and statistics from what is retained.
- **Test:** `LongHistoryTest.aVersionFromBeforeAnExpiryStillShowsItsSortOrdersAndRetainedStatistics`.
- **Cost:** none.
