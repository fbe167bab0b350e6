# A table's orphan-file clean-up deleted a view's file

- **Found by** the tester `t2-operator`, a model, with real Trino, together with [the archive's case](table-around-the-archive.md).
- **Showed:** a table had its namespace's whole folder, and a view got its default place in there. The table's `remove_orphan_files` deleted the view's metadata file. The view still loaded, and named that file.
- **Cause:** `Overlaps` compared only tables with tables.
- **Fix:** each view has a row under the directory of its current file (`ViewDirectory`). A table's create, register, move or undrop is refused if its location would gain a view. A view's create, register
  or replace is refused if its file would enter a live table's location. Each search is a condition of its command, so two that race cannot both land.
  A node enters the views of earlier releases at its first sweep.
- **Test:** `ViewLocationsTest`, and `OverlappingLocationsTest.noTableHoldsAView`, which was expected to fail.
- **Cost:** a row for each view, which earlier releases ignore, and a scan of all names at each start. Where a table has a namespace's whole folder, new views at their default place get 400, as new tables do.
  So does the undrop of a table that holds a view, even if it held it before. `waybill.shared-location.enabled` allows both. Nothing was timed.

| Other option | Why not |
| --- | --- |
| Enter views in the tables' index of directories | Its readers, those of earlier releases too, take each entry for a table that shares files, and would stop deleting there |
| Scan all names whenever a table is placed | An import would cost the square of its tables |
| Enter old views once, and mark that in a row | Nodes of the earlier release may write views after that. The last node to be upgraded starts after all of them |

An overlap that exists at the end of the upgrade stays, as between tables.
