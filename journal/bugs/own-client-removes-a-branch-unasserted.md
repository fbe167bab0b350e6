# Waybill's Java client removes a branch without asserting it

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** a job removes a published branch in `catalog.commitTransaction` or in a replace transaction. A rival's append to that branch is acknowledged in between. The removal landed, and no ref kept the append.
- **Cause:** only `Operations.change` adds the assertion. `WaybillCatalog.commitAll` and `CreateOrReplace` send Iceberg's requirements.
- **Open,** rank 2.
- **Suggested fix, untried:** keep the base head of each removed ref, and assert it on both paths.
- **Test:** `UnguardedTransactionsTest.aJointTransactionThatRemovesABranchKeepsARivalsCommit` and `aReplacementThatRemovesABranchKeepsARivalsCommit`.
