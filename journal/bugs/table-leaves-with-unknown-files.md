# A purge deleted files of a table that had left unread

- **Found by** models: suspected from reading, shown by the tester `t5-purges` for an archived list, and by the fixer `leads` for an encrypted table.
- **Showed:** a table that had a file of another was unregistered. It was encrypted, or storage had archived one of its lists. The other's purge deleted that file,
  once the table that left was erased, or after a restore.
- **Cause:** the marks that say "this table may name any file" ended with the table's rows. Its notices heeded only a survey that failed, and not the mark of an encrypted table.
- **Fix:** `Departures.directories` adds the whole warehouse for any table with such a mark. When its departure becomes final, the catalog tries its survey once more,
  and if the mark stays, enters the whole warehouse as that of a table that has left. Earlier nodes understand that row.
- **Test:** `DepartedTablesTest.anEncryptedTableIsNotedForTheWholeWarehouse`, `aPurgeSparesWhatAnEncryptedTableMayHaveTakenAlong`, `aPurgeSparesWhatATableMayHaveTakenAlongWhoseHistoryStorageDidNotShow`.
- **Cost:** once such a table has left, no purge deletes a file again, and no command undoes that. Expiry still deletes, unless the cluster has been restored.
- **Not covered:** a table whose departure an earlier release made final, and a warehouse location that is added later, unless it lies within one of that time.
