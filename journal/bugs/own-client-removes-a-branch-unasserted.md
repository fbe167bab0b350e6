# Waybill's Java client removes a branch without asserting it

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a job removes a published branch in `catalog.commitTransaction` or in a replace transaction. A rival's append to that branch is acknowledged in between. The removal landed, and no ref kept the append.
- **Cause:** only `Operations.change` adds the assertion. `WaybillCatalog.commitAll` and `CreateOrReplace` send Iceberg's requirements.
- **Fix:** `RemovedRefs` adds the assertion on all three paths. A replace does not assert main, which it is meant to discard. A `TableCommit` keeps no base, so `StagedUpdates` remembers it.
  One that was not built in a transaction of this client has only the requirements that Iceberg gave it.
- **Cost:** such a commit now conflicts.
- **Test:** `UnguardedTransactionsTest.aJointTransactionThatRemovesABranchKeepsARivalsCommit` and `aReplacementThatRemovesABranchKeepsARivalsCommit`.
