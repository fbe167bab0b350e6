# A published run that was rolled back could not be made again

- **Found by** the tester `t4-last`, a model. The fixer is a model too. It came with the first fix in [reruns-that-move-branches.md](reruns-that-move-branches.md).
- **Showed:** one transaction reset `audit`, appended to it and published it. After main was rolled back, the rerun got 422.
- **Cause:** the run was found on the audit branch's old head, though main lacked it.
- **Fix:** it lands if one of its branches has lost it, and every branch that it moves off the run still ends in the run's own snapshot. So it discards no later commit there.
- **Test:** `RerunsTest.aPublishedRunThatWasRolledBackLandsAgainThroughItsAuditBranch`.
- **Left:** if the audit branch has gone on since, the rerun gets 422 until that branch is reset in a commit of its own. The catalog cannot tell which of the two branches matters.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). Such a rerun now gets "cannot tell" until the audit branch has lost the run too.
