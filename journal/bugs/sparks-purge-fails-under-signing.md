# Spark's `DROP TABLE ... PURGE` fails under remote signing

**Found by** a model, testing the fix of [BR69](BR69-storage-access-goes-stale.md). It is older than that fix, and still open.

**How it showed.** With `credentials.mode=signing` on MinIO, create a table in Spark and run `DROP TABLE t PURGE`, with either client.
The statement fails with "Table does not exist" (404). The table is dropped and its files stay. With `sts` the statement succeeds.

**Cause.** Without `rest-catalog-purge`, Spark sends a plain drop and then reads and deletes the files itself. Each of those requests needs a signature.
`DirectoryFinder.follow` leads only to a table that was renamed, so the signer answers 404. Vended keys outlive the drop.

**Suggested fix.** Record who dropped a table. For as long as vended keys would last, let that principal's requests with the table's UUID read and delete in its directories.
That must not hold for a managed table, or once another table has come into those directories. A plain drop is also how Trino unregisters a table, so sign nothing for anyone else.

**Test.** `SignedAccessTest.theEngineThatDropsATableCanStillReadItToPurgeIt`, which is expected to fail.
