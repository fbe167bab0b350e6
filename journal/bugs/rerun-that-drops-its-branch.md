# The rerun of a run that created, published and dropped a branch got 422

- **Found by** the testers `t4-clients` and `t4-last`, models. The fixer is a model too.
- **Cause:** the rerun creates its branch at a later head, which counted as an update that the first run had not made.
- **Fix:** that update is left out of the comparison if the request drops the branch, and starts it exactly where the branches that it publishes to are.
- **Test:** `RerunsTest.theRerunOfARunThatCreatedPublishedAndDroppedItsBranchIsDone`, and `butNotOneThatStartsItsBranchFurtherBack`.
- **What failed:** the first version called a run done that had gone on on main and lost that last snapshot, since the snapshot on its own branch counts as whole. A snapshot no longer repeats one from a branch that the same request feeds into its own: `HalfRunsTest.aPartThatCameThroughAnotherBranchDoesNotPassForTheRest`.
- **Left:** a rerun still gets 422 if another commit lands between its load and its request, or if it resets a branch that it keeps. Nothing is applied.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). The remaining 422 is the intended answer.
