# A file that a tag keeps gets 422 after an expiry

- **Found by** a model that checked 39af1ae8 with Spark and PyIceberg. It is a regression of that commit.
- **Steps:** insert a row, tag the snapshot, delete the row and insert another. Run Spark's `expire_snapshots`, and then `cherrypick_snapshot` of the tagged snapshot.
- **Showed:** 422, "An engine's expiry may be deleting", with either client, though Spark reported no deleted data file. `add_files` gets the same answer.
  So does an untagged file of a managed table, which Spark does not delete either. f14277df lands the cherry-pick.
- **Cause:** `ExpiryCleanUp.read` gives `DoomedFiles` every file that the expiring snapshots removed, whatever still holds it.
- **Fix:** the file is still noted, but may come back while a ref's head has it. Whenever the engine looks at the table, it then finds either that snapshot or the new one.
  The newest 16 heads are asked, each by a census, and only when a noted file returns.
- **Not taken:** leaving such files out at the expiry. Every expiry would read every tag, and a tag that went before the engine's next load would leave its files unguarded.
  Nor are managed tables exempt, since Trino with keys of its own deletes there too.
- **Test:** `ReaddedFilesTest.aFileThatATagKeepsMayComeBackAfterAnExpiry`.
