# One key landed on a restored backup and on its old cluster

- **Found by** models, as testers, on real processes, in two ways.
- **Showed:** a backup that was restored beside its live cluster applied that one's key again, under another snapshot id. And a cluster that had been suspended while a restored backup served did the same with that one's key.
- **Cause:** a backup's restore fenced nobody, so clusters inferred from the times of marks who had run. A mark that landed at the resume hid the stand-in.
- **Fix:** [epochs](../epochs.md). The restore halts the old cluster, or makes a drill that takes no commits.
- **Rejected:** dating the stop by a time inside the mark, as the finder proposed. It mends the suspension, and leaves two writers side by side.
- **Test:** `OneWriterTest.aClusterThatSleptThroughItsSuccessorDoesNotDecideThatOnesKey`, `KeysAfterATakeoverTest.theyAreRefusedBeforeTheTakeoverToo` and `DrillsTest`.
