# The rerun of a writer's cherry-pick failed as cleanable

- **Found by** the tester `t-clients2`, a model, who saw it once. It happens every time.
- **Showed:** under `asWriter`, the rerun threw `CherrypickAncestorCommitException`. So did any step of a transaction that failed before the first one that adds a snapshot.
- **Cause:** the client asked the catalog for the writer's run only on behalf of appends, overwrites, deletes and rewrites.
- **Fix:** it asks for a cherry-pick too, and on main for a transaction that has no such step yet.
- **Test:** `HonestOutcomesTest.theRerunOfAWritersCherryPickIsNotCleanable`, `theRerunOfAStepBeforeAWritersFirstSnapshotIsNotCleanable`.
- **Also:** such a rerun's `addColumn` threw `IllegalArgumentException`, and now says that the run has landed (`aWritersRerunThatFindsItsColumnSaysSo`).
- **Cost:** such a failure takes two writes.
