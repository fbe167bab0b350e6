# A late rerun of a job that replaces its table lands again

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** `nightly` replaces its table as run 41 and as run 42, and another writer appends. The rerun of 41 landed, and left only its own row.
- **Cause:** run 42 made the branch lose 41, and `RunRule.requireNew` admits a lost run before it asks whether a higher one has landed.
- **Fix:** `RunRule.requireLatest` answers "cannot tell" if a request clears a branch and its writer has landed a higher number anywhere.
- **A hole in the first fix,** found by the tester `v2-reruns`, a model: it asked only whether the branch has the highest number, which may be staged or rolled back.
- **The same for an append:** run 41 appended, 42 replaced the table, and the rerun of 41 added its rows to the replacement. `Runs.isReplaced` now gives "cannot tell" if the branch's history
  began after all of the run's landings, and a higher number has landed since. The lines of `Ancestry` show both, so it needs no new record.
- **Not chosen:** refusing every lost run that has a successor. A job could then redo only its last run after a rollback, or after the table was emptied for a reload.
- **Cost:** a replace that is meant to go back to an older run needs a new number.
- **Test:** `UnguardedTransactionsTest.aLateRerunOfAReplacementLeavesTheNextOnesRows` and `aLateRerunOfAnAppendAddsNothingToALaterReplacement`.
