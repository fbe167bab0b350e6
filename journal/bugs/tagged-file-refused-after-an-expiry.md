# A file that a tag keeps gets 422 after an expiry

- **Found by** a model that checked 39af1ae8 with Spark and PyIceberg. It is a regression of that commit, and open.
- **Steps:** insert a row, tag the snapshot, delete the row and insert another. Run Spark's `expire_snapshots`, and then `cherrypick_snapshot` of the tagged snapshot.
- **Showed:** 422, "An engine's expiry may be deleting", with either client, though Spark reported no deleted data file. `add_files` gets the same answer.
  So does an untagged file of a managed table, which Spark does not delete either. f14277df lands the cherry-pick.
- **Cause:** `ExpiryCleanUp.read` gives `DoomedFiles` every file that the expiring snapshots removed, whatever still holds it.
- **Suggested fix:** leave out the files that a surviving ref's snapshot has. Check first what the engine deletes if that ref goes between its commit and its next load.
  Do not exempt managed tables, since Trino with keys of its own deletes there too.
- **Test:** `CleanUpGuardLimitsTest.aFileThatATagKeepsMayComeBackAfterAnExpiry`, an expected failure.
