# A transaction gave up once while members were changed

- **Found by** a run of the whole suite at a9b2637, on a machine with a load average of about 250.
- **Showed:** in `RunbookTest.replacingADeadNodeAndGrowingTheClusterFailNoCommit`, a stock transaction lost five races in a row. No row was lost.
- **Causes,** which the fixer `core`, a model, saw with turns logged, and the test held to four cores beside 16 busy loops:
  - A transaction's turn on its first table lapsed while it waited for the second.
  - It loads its tables one by one, so a load after a lapse made it look like a writer that had left. It needed 2.3 s and was noted as needing 160 ms.
  - A lapse was forgiven only if the late commit lost, and only if its wait behind other turns ended within 5 s. So the table ran into debt, and gave nobody a turn.
  - Each change of members moves tables to a node that does not know who has lost, and that starts with a turn of 150 ms.
- **Fix** of the first three: a lapsed table is taken again, and all turns start together. A transaction's later loads say nothing about its pace. A lapse is forgiven when the commit arrives.
- **Rejected:** holding the first turn for the whole wait, which would pass one table's line on to another's appends. The hold doubles only after a lapse.
- **Tests:** `TurnsTest.aTransactionGetsATableBackThatLapsedWhileItWaitedForTheNext`, `aSlowTransactionLandsByItsThirdAttempt` and `aLapseDoesNotCountIfTheLateCommitLands`. `RunbookTest` is unchanged.
- **Measured** in three starved runs each, at load averages that varied from 40 to 190, so they compare poorly:

  | Code | Transactions | With four attempts or more | Turns refused for debt | Runs in which a commit gave up |
  | --- | --- | --- | --- | --- |
  | Before | 56 | 5 | 5 | 1, and another failed as leadership moved |
  | First two causes fixed | 52 | 1 | 21 | 1, and the third run was stopped early |
  | All three | 62 | 0 | 0 | 1 |

  A script with one slow transaction on a steady cluster landed it by the third attempt both before and after.
- **Left open then:** the fourth cause. In the last failure an overwrite lost on three nodes in 8 s. A stock client carries nothing from one node to the next, and a node that has died hands nothing over.
  First turns of 1 s on a node that has seen few [soften it](../ci.md#what-overlap-exposed), and are now the rule.
- **Later,** another fixer, a model, found no small fix. The new owner could learn who has lost only from a row that each refusal writes and each load reads, and that each landing must remove.
  It gave `RunbookTest`'s tables 100 retries. That was taken back, since the test would no longer have shown that a stock client's four are enough.
- **Closed** by a note in the ledger for each loss, which lapses by itself. See [turns-that-help.md](../turns-that-help.md#when-a-table-moves).
