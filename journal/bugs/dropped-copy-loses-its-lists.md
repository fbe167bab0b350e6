# A copy that left by a plain drop lost its manifest list

- **Found by** a model that tested the operator's tools on a real node. 60f72f1d has it too.
- **Showed:** a table was registered as a copy, which was then dropped without a purge, as by Trino's `unregister_table`. Over 25 hours later, the original's expiry deleted the copy's current list.
- **Cause:** only an unregister counted as a departure. A dropped table stopped being a copy once it was erased.
- **Fix:** a plain drop is a departure if a table with the same UUID stays.
- **Not taken:** counting every plain drop. An earlier table of the same UUID, or a neighbour, would then stop deletions for good.
- **Cost:** after such a drop the catalog deletes none of its own files for the original any more. A drop with a purge avoids that.
- **Left at first,** by reading: a copy under another UUID was protected only by an unregister. A test then showed it. Since 0.6.0 a plain drop is also a departure if a live table has
  lists in a directory that the dropped one came with (`Copies`). A mere neighbour has none there.
- **Test:** `DepartedTablesTest.aDroppedCopyKeepsItsListUnlessItWasPurged`.
