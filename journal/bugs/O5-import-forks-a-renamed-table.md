# A second import still registered a renamed table again

- **Found by** the tester `t3-operator`, a model.
- **Showed:** if the table could not be loaded under its new name, or the source had that name too, the old name came back as a stale fork.
- **Cause:** the [search by UUID](O5-import-registers-a-renamed-table.md) took a failed load for absence, and skipped the names that were being imported.
- **Fix:** it loads every table. While one cannot be loaded, each table that is not found fails.
- **Test:** `MigrationTest`: `doesNotRegisterATableAgainThatWasRenamedToANameInTheSource`, `doesNotRegisterATableAgainThatCannotBeLoadedUnderItsNewName`.
- **Cost:** a resumed import loads Waybill's tables twice, and one table that cannot be loaded holds up every new one.

A lead said that `import` gives up on a table whose register takes over 120 s. It does not: the client resends under its key for 30 minutes.
The tester's script imported 30,000 files at 300 ms in 149 s.
