# An undrop is refused for an overlap from before the drop

- **Found by** the tester `v-restore`, a model, on real processes. It is new with BR35's fix.
- **Showed:** append a table's file to a second table too, as `add_files` does, and drop the first. Its undrop and its register were refused. So was the undrop of a nested table that 60f72f1d had created.
  The message asks for a directory of its own, which a dropped table cannot be given.
- **Cause:** an undrop tells `Overlaps.place` of no earlier placement, and the other table's footprint has every directory in which it names a file.
- **Fix:** a drop notes which live tables it overlaps, and those do not count when the table comes back. Nor do a live copy's.
  Leaving out every directory in which the other only names files was rejected: the index cannot tell those from its former locations.
- **Test:** `OverlappingLocationsTest.aTableComesBackThoughAnotherNamedItsFileBeforeTheDrop`.
- **Cost:** each drop searches the index and writes one more row, which goes with the table. A table that an earlier release dropped, or that has been erased, has no such row, and is judged as a new one.
