# A rerun on top of a part of its first run doubled rows

- **Found by** the tester `t4-last`, a model. The fixer is a model too.
- **Showed:** a run of an append and a cherry-pick was rolled back by one snapshot and run again. The appended row was there twice.
- **Cause:** only a run's last snapshot had a record, so a branch with the earlier ones seemed to have nothing of it.
- **Fix:** the first snapshot of a writer's run that does more than delete is recorded as a run of its own, under a derived name (`RunParts`). A run that would land on top of that gets 422.
- **Test:** `HalfRunsTest`. `aRegisteredRunLandsAgainIfItsLastSnapshotIsRolledBack` required the doubling. It now requires the 422, and the landing once the rest is rolled back too.
- **Cost:** a run of several snapshots writes up to three more rows, of kinds that earlier releases read and expire alike, and each writer's commit reads a few more. A rerun is refused even if repeating its first part would be harmless, as with an upsert.
- **Not fixed:** runs that earlier releases recorded, or that were registered from another catalog, have no such record and land again as before. Without one it would take a walk of the branch at every commit.

The rule has since changed: see [one rule for runs](../one-rule-for-runs.md). A register now records parts, and a lapsed part gets "cannot tell".
