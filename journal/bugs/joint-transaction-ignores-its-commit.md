# A joint transaction ignores the `Commit` that its steps were made under

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a job opens `table.under(commit).newTransaction()` on two tables, and sends both with `catalog.commitTransaction(changes)`. Its rerun doubled the rows, under a writer's number and under a saved key. `commitTransaction(commit, changes)` is right.
- **Cause:** the steps do not carry their `Commit`, so `WaybillCatalog.commitAll` makes a new one.
- **Fix:** `StagedUpdates` notes each update's `Commit` by identity, and the transaction is sent under it. Steps under another key or number than the transaction's throw `IllegalArgumentException` before anything is sent.
- **Cost:** a weak map entry for each update of a transaction.
- **Test:** `UnguardedTransactionsTest.jointStepsUnderAWritersNumberLandOnce` and `jointStepsUnderASavedKeyLandOnce`.
