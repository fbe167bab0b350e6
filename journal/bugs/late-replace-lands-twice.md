# A late rerun of a job that replaces its table lands again

- **Found by** the tester of the clients, a model, at 60f72f1d.
- **Showed:** `nightly` replaces its table as run 41 and as run 42, and another writer appends. The rerun of 41 landed, and left only its own row.
- **Cause:** run 42 made the branch lose 41, and `RunRule.requireNew` admits a lost run before it asks whether a higher one has landed.
- **Fix:** `RunRule.requireLatest` answers "cannot tell" if a request clears a branch that has a higher number of the same writer.
- **Cost:** a replace that is meant to go back to an older run needs a new number.
- **Test:** `UnguardedTransactionsTest.aLateRerunOfAReplacementLeavesTheNextOnesRows`.
