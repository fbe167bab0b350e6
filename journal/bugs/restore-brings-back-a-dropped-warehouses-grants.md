# A restore brought back the grants of a warehouse that had been dropped

- **Found by** a model as tester, by reading.
- **Showed:** a warehouse was dropped after a backup. Once that was restored, its principals could read and write its tables again.
- **Cause:** the drop deleted grants and memberships without the notice that every other revocation leaves in storage.
- **Fix:** the drop leaves one notice for the whole warehouse, and waits for the archive as other revocations do. A notice for each grant would have cost a write apiece.
- **Test:** `WarehouseRestoreTest.aWarehouseThatWasDroppedSinceTheBackupComesBackWithoutItsGrants`.
- **Cost:** a restored cluster reads one more name for each warehouse.
