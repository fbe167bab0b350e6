# A late rerun of a job that replaces its table lands again

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** `nightly` replaces its table as run 41 and as run 42, and another writer appends. The rerun of 41 landed, and left only its own row.
- **Cause:** run 42 made the branch lose 41, and `RunRule.requireNew` admits a lost run before it asks whether a higher one has landed.
- **Fix:** `RunRule.requireLatest` answers "cannot tell" if a request clears a branch and its writer has landed a higher number anywhere.
- **A hole in the first fix,** found by the tester `v2-reruns`, a model: it asked only whether the branch has the highest number, which may be staged or rolled back.
- **Left, for lack of time:** an append that a later replace discarded counts as rolled back, so its rerun lands. `aLateRerunOfAnAppendAddsNothingToALaterReplacement` is expected to fail.
- **Cost:** a replace that is meant to go back to an older run needs a new number.
- **Test:** `UnguardedTransactionsTest.aLateRerunOfAReplacementLeavesTheNextOnesRows`.
