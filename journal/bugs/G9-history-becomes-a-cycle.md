# A reused snapshot id made history a cycle

- **Found by** the tester `commit`, a model.
- **Showed:** an append chose the id of an expired snapshot that a kept one named as its parent, and walks of ancestors never ended.
- **Cause:** an id was forgotten a day after its snapshot expired, or at once by a register.
- **Fix:** `MissingParents` keeps a row for such an id until its child expires, and for good at a fork. The commit gets a 422.
- **Test:** `GainedFilesTest.noSnapshotTakesTheIdOfAnotherOnesParent` and `noSnapshotTakesTheIdOfAForkWhoseOtherChildHasExpired`.
- **Cost:** one look-up a snapshot. A parent that expired under an earlier release has no row.
