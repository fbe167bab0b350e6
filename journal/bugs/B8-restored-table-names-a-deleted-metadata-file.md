# A restored table's load named a metadata file that had been deleted

- **Found by** the tester `t4-operator`, a model.
- **Showed:** with `write.metadata.delete-after-commit.enabled` and a backup whose hold had ended, a load named a missing `metadata-location`, also after the takeover.
- **Cause:** the restored cluster looked only for lists and manifests.
- **Fix:** after the takeover it also looks for each table's metadata file, and writes a new one if that is gone.
- **Test:** `BrokenSnapshotsTest.aRestoredTableThatLacksOnlyItsMetadataFileGetsANewOne`.
- **Cost:** one look in storage for each table.
- **Left at first:** until the takeover a load named the old file. Now [one search](../tables-that-come-back.md) comes before the first load (`aRestoredClustersFirstLoadNamesNoMissingMetadataFile`).
