# A rollback got past a restored table's search

- **Found by** the tester `t4-restores`, a model.
- **Showed:** loads and an append got 200 on a snapshot with missing manifests.
- **Cause:** the result was remembered by table.
- **Fix:** it is remembered by the current snapshot's list.
- **Since then** [one search](../tables-that-come-back.md) expires such a snapshot first. **Test:** `RestoredHeadsTest.mainCannotBeRolledBackToASnapshotThatLacksAManifest`.
- **Cost:** one more search after a rollback to a snapshot from before the restore.
