# After a register, a file that an expiry was deleting could be added again

**Found by** the model that fixed [the other guards of a registered table](register-forgets-expired-guards.md), from reading the code.

**How it showed.** In a test, an engine's expiry landed and the table was unregistered and registered. An append of a file that the engine was about to delete then landed.

**Cause.** The notes of `DoomedFiles` stayed under the old table's id.

**Fix.** The guard reads the notes of the table's `Originals` too. That costs each commit a note's read, and one more for each original.

**Test.** `ReaddedFilesTest.aFileThatAnExpiryHasLeftMayComeBackAfterAnHour`, whose second case failed first.
