# An append hid that a restored table had lost manifests

- **Found by** the tester `t4-operator`, a model.
- **Showed:** after the restore of a backup whose hold had ended, a load got 422, an append 200, and every later load 200, with a snapshot that named missing manifests.
- **Cause:** only loads asked for the search, and it skips a head that is dated after the restore.
- **Fix:** a commit that adds a snapshot waits for the same search, and gets 503 while a file is missing. Nothing is recorded, so it can land once the files are back.
- **Test:** `BrokenSnapshotsTest.aRestoredTableTakesNoSnapshotUntilItsManifestIsBack`.
- **Cost:** after a restore, a table's first such commit waits for a read of its list and a look for each manifest, and gets 503 if storage fails those.

This describes an earlier design. Today [one search](../tables-that-come-back.md) checks every table that comes back, with other costs and limits.
