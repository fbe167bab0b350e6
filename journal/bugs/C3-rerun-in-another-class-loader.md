# In another class loader, a landed transaction's rerun was called cleanable

- **Found by** the tester `t-clients2`, a model. The fix of C3 caused it, and it was never released.
- **Showed:** with the client in a child of Iceberg's class loader, a rerun under a saved key got a `ValidationException` from a step of `transaction.table()`, and the job deleted a live file. Other reruns threw `IllegalStateException`.
- **Cause:** there the transaction is wrapped, not extended, and steps made from its table pass no guard.
- **Fix:** a transaction under the caller's `Commit` is refused in that layout, as the last release did with an `IllegalAccessError`. A plain transaction that has handed out its table is never sent as built, since its steps are unknown.
- **Test:** `OtherClassLoaderTest.aTransactionUnderTheCallersCommitIsRefused` and `aStepMadeFromATransactionsTableNeedsNoRetryAfterARivalsAppend`.
- **Cost:** `under(commit).newTransaction()` and `under(commit).manageSnapshots()` need one class loader.
- **Left then, and fixed since:** a writer that is named in the summary of a step from `transaction.table()` (`aWritersRerunFromATransactionsTableIsNotCleanable`).
