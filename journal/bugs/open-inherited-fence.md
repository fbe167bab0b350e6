# A fence that a cluster inherits is paid wrongly

Open.

- **Found by** a tester, a model, after [the repair](old-debt-halts-production.md) of another such case. Each showed in two runs of two, on clusters of one node. None lost confirmed data.
- **Cause,** by reading: the row that says a fence is owed names no debtor and no region. It travels in backups and the archive, and whoever has it pays it through its own `standby.origin.*`.

| Shows | Why | A fix to try |
| --- | --- | --- |
| A standby drill's backup is restored on copies, and production halts. 0.6.0 does that too | Every drill has the row, and its restore is no drill | Drop the row when a drill's rows begin a cluster |
| After going back to the old cluster, a restore of the promoted one's backup halts it again | The notice that the operator deleted is written anew | Skip a cluster that already has successors in the origin |
| A second promotion reports the first region as fenced, and one key lands on both once that cluster is started | Its replicated marks in the second region pass for the first region's | Keep an inherited debt, and report it |

One rule may close all three: only the cluster that incurred a debt pays it, and any other only reports it.

- **Test:** `PromotionTest.aDebtFromABackupSparesTheClusterThatWasGoneBackTo` is the expected failure for the second. The others have none yet.
