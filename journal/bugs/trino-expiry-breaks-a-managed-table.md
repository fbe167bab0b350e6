# Trino's expiry deleted a live file of a managed table

- **Found by** a model, with Trino 483 on a real node.
- **Showed:** after two DELETEs on format 3, Trino ran `expire_snapshots('7d')` with nothing to expire, while the catalog expired six snapshots. Trino deleted a live Puffin file, and the next SELECT failed.
- **Cause:** Iceberg's library cleans up after every snapshot that went between its two loads. A managed table only sent `s3.delete-enabled=false`, which Trino ignores.
- **Not taken:** refusing the commit, which removed nothing and in a transaction comes too late. Keys that cannot delete need STS.
- **Fix:** stock clients are [shown `gc.enabled=false`](../shown-properties.md) on every table that the catalog expires.
- **Tests:** `SharedPuffinFilesTest.anExpiryThatTheCatalogsWouldFollowAtOnceDoesNotBegin`, `ShownPropertiesTest`, and Trino itself in `KeylessEnginesTest`.
