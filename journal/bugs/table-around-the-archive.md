# A table's orphan-file clean-up deleted the archive and a view's file

- **Found by** the tester `t2-operator`, a model, with real Trino.
- **Showed:** a table was created around `archive.location` and a view. Its `remove_orphan_files` deleted every piece of the archive, and the view's metadata file.
- **Cause:** `Overlaps` compares only tables with tables.
- **Fix:** no table may get a location in or around the `_waybill/` of a warehouse or of the archive. One that is there already takes commits as before.
- **Test:** `OverlappingLocationsTest.noTableHoldsTheMarksOrTheArchive`. The tester's case holds.
- **Views** have [a fix of their own](table-around-a-view.md).
