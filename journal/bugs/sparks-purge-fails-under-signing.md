# Spark's `DROP TABLE ... PURGE` fails under remote signing

**Found by** a model, testing the fix of [BR69](BR69-storage-access-goes-stale.md). It is older than that fix.

**How it showed.** With `credentials.mode=signing` on MinIO, create a table in Spark and run `DROP TABLE t PURGE`, with either client.
The statement fails with "Table does not exist" (404). The table is dropped and its files stay. With `sts` the statement succeeds.

**Cause.** Without `rest-catalog-purge`, Spark sends a plain drop and then reads and deletes the files itself. Each of those requests needs a signature.
`DirectoryFinder.follow` leads only to a table that was renamed, so the signer answers 404. Vended keys outlive the drop.

**Fix.** A drop notes its sender (`LastUsers`). For an hour the nodes go on signing for that principal, by its grant on the name, as if it held vended keys.
That ends if the table comes back under any name, or another has files in its directories. It does not hold after an unregister, or a drop that asks the catalog to purge. A managed table's files still cannot be deleted.

**Test.** `SignedAccessTest.theEngineThatDropsATableCanStillReadItToPurgeIt`, `aTableThatAnotherDroppedOrTheCatalogIsToPurgeIsClosedAtOnce` and `aDroppedTableThatIsRegisteredElsewhereIsClosedToItsDropper`.
