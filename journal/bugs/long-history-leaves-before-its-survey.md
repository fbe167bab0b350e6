# A table that left before its survey was not covered by its notices

- **Found by** the tester `t4-files`, a model.
- **Showed:** a table of over 1,000 snapshots was registered and unregistered at once. After a restore, the purge of another table deleted a file of its first snapshot.
- **Cause:** `Departures.note` wrote notices for the known directories, though the survey that finds the rest had yet to run.
  The same held right after an upgrade, and where storage had refused a list.
- **Fix:** the unregister surveys the table itself. If a list or manifest is archived or denied, it notes the whole warehouse. Other failures get 503.
  A 503 until the background has surveyed it would have kept a table with an archived list from ever leaving.
- **Test:** `DepartedTablesTest.theNoticesCoverALongHistoryThatLeavesBeforeItIsRead`, `theNoticesCoverATableThatLeavesRightAfterAnUpgrade`,
  `aTableWhoseHistoryStorageWillNotShowIsNotedForTheWholeWarehouse`.
- **Cost:** such an unregister takes as long as reading the history. After a notice for the whole warehouse, a restored cluster deletes no file.
- **Left:** encrypted tables, and clusters that were never restored, which have [a page of their own](table-leaves-with-unknown-files.md).
