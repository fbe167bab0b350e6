# Spark's PURGE of a copy deletes the original's files

- **Found by** a model that followed the manual's advice to drop an unwanted copy "with a purge", with Spark on a real node.
- **Showed:** after `DROP TABLE copy PURGE`, a read of the original failed on a missing file. After Trino's `DROP TABLE` it was whole.
- **Cause:** without `rest-catalog-purge`, Spark sends a plain drop and then deletes every file that the table names, as on any catalog.
- **Changed:** the manual now names `purgeRequested`, and warns against Spark's default.
- **Fixed in 0.6.0** by [showing a copy `gc.enabled=false`](../shown-properties.md). `ShownPropertiesTest.noClientMayCleanUpACopyWhileItsOriginalLives`.
- **It had stayed open,** with nothing built and no test. Trino's `unregister_table` and Spark's plain `DROP TABLE` send the same drop, so a refusal would stop those too. Not tried: showing a copy with `gc.enabled=false`, which would also stop its engines' expiries.
