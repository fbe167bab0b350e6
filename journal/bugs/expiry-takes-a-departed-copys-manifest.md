# An expiry deleted a manifest of a copy that had left

- **Found by** the tester `t4-files`, a model.
- **Showed:** a copy was unregistered, and the original emptied by a snapshot without deleted entries. Two days later the copy could not be read.
- **Cause:** the check for shared files saw what a neighbour names and what it has listed as garbage, but not a manifest between the two. Nor did it see the metadata files that a log has lost, which a purge deletes.
- **Fix:** it counts both.
- **Test:** `DepartedTablesTest.aCopyThatLeftKeepsAManifestThatWaitsForALaterSnapshotToExpire`, `aCopyThatLeftKeepsAMetadataFileThatTheOriginalsLogHasLost`.
- **Cost:** in those cases the shared directories are never purged.
