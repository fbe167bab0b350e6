# A first snapshot whose parent a restore had lost

- **Found by** the simulation, with seed 49. The code was the same in 0.5.0.
- **Showed:** a restore emptied a table while a rerun of two snapshots was on its way, and that got a 500. With the 500 mended, it landed with the run's rows twice.
- **Cause:** a table's first snapshot may name a parent from elsewhere, as [Paimon's does](../other-writers.md). No census began at such a snapshot, so its child in the same request had none to ask for. And the lost parent's
  manifests held the run, of which the catalog no longer had a record.
- **Fix:** a census begins there, since all of that snapshot's files get notes. A commit that names a run gets 409 if it builds on an unknown parent.
- **Tests:** `LostRowsTest.aFirstSnapshotWithAnUnknownParentMayHaveAChildInItsRequest` and `aRunMayNotNameAnUnknownParent`. Each fails without its fix.
- **Cost:** a tool that copies a sink's snapshot, summary and all, into an empty table must leave out its parent.

The same run showed two faults of the simulation's checker, with seed 8 of the tables with windows. It expected a window's file to lack the window's own properties whenever others were shown too. And it expected a replay to be
shown the write modes of its old version, though [shown properties](../shown-properties.md) follow the table as it is now.
