# Grants ended during a rolling upgrade

**Found by** a model, testing the fix of [grants that 60f72f1d left](grants-left-by-the-last-release.md), which caused it.

**How it showed.** With one node on 60f72f1d and two upgraded, grant on a namespace through the old node and create it through a new one, in the order of that release's manual.
The holder got 403 six times in six. So it did after a view's swap that began on the old node, and twice in six for a table.

**Cause.** An old node writes neither a promise nor a mark, so the new one took its grant for a left one. The exception for swaps needed a `FormerName`, which views lack.

**Fix.** An unmarked grant counts as left only from cluster format 3. That replaces the exception. Nodes log the format in force, so that an operator can tell.

**Cost.** Until the last node is upgraded, a grant that 60f72f1d left opens the next of its name on every node, where it did so only on the old ones.

**What stays open.** A grant that was set ahead on 60f72f1d ends if its table or namespace is created after the upgrade. A namespace that was granted and dropped leaves the same rows,
so keeping one keeps the other. The refusal is the lesser harm, and one command mends it.

**Test.** `LeftGrantsUpgradeTest.oneThatAnOldNodeSetsAheadDuringTheUpgradeOpensItsNamespace`.
