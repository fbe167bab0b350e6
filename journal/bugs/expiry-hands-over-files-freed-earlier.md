# An engine's expiry had the collector delete files that were not its own

- **Found by** a model that tested [the hand-over by name](BR82-files-stay-for-good.md) with Iceberg 1.12 on a real node. No release has it.
- **Showed:** in a managed table, a Java expiry led to the deletion of a file whose snapshots had expired before the table was managed. A new, uncommitted file under a collected name went the same way.
- **Cause:** the collector got every file that an expiring snapshot marks as deleted, though the snapshot that had the file might have expired long before.
- **Fix:** `ExpiryCleanUp` hands a file over only if the last snapshot that had it is still in the table. Any other was the collector's business at that snapshot's expiry.
- **Tried first:** a second reading for managed tables alone. The draft on which a commit is prepared does not know whether its table is managed.
- **Cost:** the lists and manifests that name such files are read twice. If an expiry is overtaken and then deletes only manifests, their files can stay.
- **Tests:** `UntrackedFilesTest.aFileWhoseSnapshotsExpiredBeforeTheTableWasManagedStays` and `aNewFileUnderACollectedNameStays`.
