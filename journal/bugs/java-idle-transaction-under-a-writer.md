# An empty Java transaction under a writer guarded nothing

- **Found by:** the tester `t5-clients`, a model, on a real node.
- **Showed:** a job found no files to delete, and its transaction returned normally. Its rerun, under the same key and number, deleted later rows.
- **Cause:** Iceberg sends nothing for such a transaction, and the client used up the key only if no writer was named.
- **Fix:** it throws `IllegalArgumentException`, like any other change that adds no snapshot under a writer, unless some ref has its run. An empty append would not do: the transaction names no branch, so its rerun could change another.
- **Test:** `IdleChangesTest.anEmptyTransactionHasNowhereToKeepAWritersNumber`, which failed without the fix.
- **Cost:** a job that may find nothing must make its step anyway, such as a delete of no files. An empty transaction under a writer costs a write for each ref.
