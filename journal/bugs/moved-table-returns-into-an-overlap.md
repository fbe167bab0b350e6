# A moved table comes back with live files in another table's location

- **Found by** the tester `v-restore`, a model, on real processes. It is a hole in BR35's fix. 60f72f1d has no such check.
- **Showed:** append to a table, move it, drop it, and create another at its former location. Both an undrop and a register of the first passed.
  An orphan-file clean-up of the second would delete its live file. None was run.
- **Cause:** `Overlaps.place` counts former directories only for the other table.
- **Fix:** a table that comes back counts with the directories in which its copies here have files, and with those of its manifest lists, up to the shortest 100.
- **Test:** `OverlappingLocationsTest.aMovedTableCannotComeBackWithItsFilesInAnothersLocation`.
- **Cost:** the register of a foreign table whose lists lie in another table's location needs `waybill.shared-location.enabled`.
