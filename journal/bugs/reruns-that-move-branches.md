# Four faults in a writer's transactions and reruns

- **Found by** the tester `t4-clients`, a model.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The rerun of a rollback and an append landed again, and discarded every commit since | The run was looked for from the request's own rollback target | It is looked for at the real head if the request states steps, or the run did more than add snapshots | `RerunsTest.butTheRerunOfARunThatRolledBackDiscardsNothing`, `OtherChangesTest.theRerunOfARollbackAndAnAppendDiscardsNothing` |
| A first run with a cherry-pick and another snapshot got "is in the commit twice" | The client names its writer on the pick too, and that passed for the source's run | Only a source's run counts | `aRunMayPickSnapshotsBesideItsOtherWrites` |
| The rerun of a run that published and dropped its own branch got 422 | The branch had to exist | Not if the request removes it | `theRerunOfARunThatPublishedAndDroppedItsBranchIsDone` |
| A rerun that validated from an expired snapshot threw `IllegalArgumentException` | The client asked for its run only after a cleanable failure | It asks after that one too | `aRerunThatValidatesFromAnExpiredSnapshotIsDone` |

- **Cost:** Waybill's clients can no longer roll back past a run and make it again in one transaction: that gets 422, and takes two commits. So does the rerun of a run whose rollback had found nothing to undo.
- **No fix seemed possible** for that last rerun from a stock client, which states no steps. Its first request was a plain append, so its second is exactly a deliberate redo, and landed.
  [One rule for runs](../one-rule-for-runs.md) then gave up the redo in one request, so both get 422 (`RerunsTest.theRerunOfAStockWriterWhoseRollbackWasIdleDiscardsNothing`).
  This page was not updated, and a later reading took the bug for open. `norDoesItOnceTheRunsRecordHasLapsed` was written to find a remainder.
- **Left:** if such a run first calls `createBranch` at the head, its rerun names another snapshot there, and still gets 422. Nothing is applied.
