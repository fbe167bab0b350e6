# An undrop is refused for an overlap from before the drop

- **Found by** the tester `v-restore`, a model, on real processes. It is new with BR35's fix.
- **Showed:** append a table's file to a second table too, as `add_files` does, and drop the first. Its undrop and its register were refused. So was the undrop of a nested table that 60f72f1d had created.
  The message asks for a directory of its own, which a dropped table cannot be given.
- **Cause:** an undrop tells `Overlaps.place` of no earlier placement, and the other table's footprint has every directory in which it names a file.
- **Open,** rank 3. No fix has been tried.
- **Suggested fix:** refuse only overlaps that arose after the drop.
- **Test:** `OverlappingLocationsTest.aTableComesBackThoughAnotherNamedItsFileBeforeTheDrop`, expected to fail.
