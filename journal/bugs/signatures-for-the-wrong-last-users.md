# Signatures after a swap or drop reached too far, and ended too soon

**Found by** a model, testing the fixes of [BR69](BR69-storage-access-goes-stale.md) and [Spark's PURGE](sparks-purge-fails-under-signing.md) on MinIO. They caused the first two.

| How it showed | Cause | Fix | Test in `SignedAccessTest` |
| --- | --- | --- | --- |
| A principal that was added under a removed one's name, and granted the table's name, could read the table that had been swapped out | `LastUsers` notes holders by name | A new grant strikes its holder off the name's notes | `norDoesThatOfALaterPrincipalOfTheSameName` |
| A table's dropper could delete its files once the namespace that made it managed was dropped too | The setting was inherited from a namespace that was gone | The dropper's access ends with the namespace | `aDroppedTableThatItsNamespaceManagedKeepsItsFilesWhenThatGoes` |
| A purge's requests got 403 once another table had the name | They were judged by the new table's directories | A permit for another UUID counts as no such table | `aPurgeGoesOnOnceAnotherTableHasTheName` |

**What held.** Spark's `DROP TABLE ... PURGE` deleted all 15 files of a table with either client, and none of a managed one. A lowered or revoked grant took effect at once.

**A wrong guess.** A dropped table seemed to stay open after another came into its directory. That was the minute for which a node keeps any table's directories.
