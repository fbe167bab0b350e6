# A joint transaction ignores the `Commit` that its steps were made under

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a job opens `table.under(commit).newTransaction()` on two tables, and sends both with `catalog.commitTransaction(changes)`. Its rerun doubled the rows, under a writer's number and under a saved key. `commitTransaction(commit, changes)` is right.
- **Cause:** the steps do not carry their `Commit`, so `WaybillCatalog.commitAll` makes a new one.
- **Open,** rank 2.
- **Suggested fix, untried:** note each update's `Commit` by identity, and have `commitAll` use it or throw.
- **Test:** `UnguardedTransactionsTest.jointStepsUnderAWritersNumberLandOnce` and `jointStepsUnderASavedKeyLandOnce`.
