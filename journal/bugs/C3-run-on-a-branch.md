# A writer's rerun on a branch failed as cleanable

- **Found by** a model, reading the fix for a writer's cherry-pick.
- **Showed:** a transaction under `asWriter` rolled main back and appended to a branch. Its rerun's rollback threw `ValidationException`, at which a job deletes the files that the branch has.
- **Cause:** before a transaction's first write, the client looked for its run on main alone.
- **Fix:** until a write has got as far as its branch, the client asks about every ref.
- **Test:** `HonestOutcomesTest.theRerunOfAnEarlyStepOfARunOnABranchIsNotCleanable`.
- **Cost:** such a failure takes a write for each of the table's refs.
