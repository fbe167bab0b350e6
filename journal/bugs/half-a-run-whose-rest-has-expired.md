# A register took half of a run for all of it, if the rest had expired

- **Found by** the fixer of [the same bug for a rest that had not](half-a-run-counts-as-whole.md), a model.
- **Showed:** the second snapshot of a run was rolled back and expired. After an unregister and a register, the rerun got 200 and added nothing.
- **Cause:** the metadata file shows no child that names the run. The table that wrote it knows better, but was asked only after the runs were recorded.
- **Fix:** `Import` asks it first, and records no run for a snapshot that names one without completing it there.
- **Test:** `HalfRunsTest.alsoIfThatSnapshotExpiredBeforeTheRegister`, and `RegisteredRunsTest.aRunOfWhichTheFirstReleaseKeptNoRecordIsNotTakenForAHalf` for its limit.
- **Cost:** a register reads a row of the original for each snapshot that names a writer's run. Nothing new is stored.
- **Not fixed:** nothing shows the half if the catalog no longer has that table, or if the snapshot's line began in the first storage format.
  `HalfRunsTest.alsoIfItsTableIsErasedByThen` is marked as expected to fail.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). The part now gets "cannot tell" also when its table has been erased.
