# A Java update dropped what it was given after an unknown outcome

- **Found by:** the tester `t5-clients`, a model, on a real node.
- **Showed:** an append's reply was lost. It was given another file, and its next `commit()` returned normally without that file. So did row deltas, transactions and changes of properties.
- **Cause:** the second commit took the first sending's receipt.
- **Fix:** a call to the builder of a change that was sent first settles that sending, and throws `AlreadyCommittedException` if it has landed. The check comes before the call and not at the commit, because Iceberg's builders delete the manifests that an addition outdates. A create or replace takes no new step until its outcome is known.
- **Test:** `CommittingAgainTest.anAppendThatHasLandedTakesNoMoreFiles` and the five after it, which failed without the fix.
- **Cost:** one look-up at the first such call after a failed commit. A retry that gives the same object the same file again now throws if the first sending has landed.
