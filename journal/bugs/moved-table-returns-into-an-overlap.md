# A moved table comes back with live files in another table's location

- **Found by** the tester `v-restore`, a model, on real processes. It is a hole in BR35's fix. 60f72f1d has no such check.
- **Showed:** append to a table, move it, drop it, and create another at its former location. Both an undrop and a register of the first passed.
  An orphan-file clean-up of the second would delete its live file. None was run.
- **Cause:** `Overlaps.place` counts former directories only for the other table.
- **Open,** rank 2. No fix has been tried.
- **Suggested fix:** for a table that was not live, also search around its former locations. Leave out directories in which it only names files, or [more undrops are refused](undrop-refused-for-an-old-overlap.md).
- **Test:** `OverlappingLocationsTest.aMovedTableCannotComeBackWithItsFilesInAnothersLocation`, expected to fail.
