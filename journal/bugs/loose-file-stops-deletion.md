# One file at the top of the warehouse stops deletion for every table

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Add `s3://warehouse/seed.parquet` to one table, and overwrite another that is managed and has a default location. Its erased file stayed, and `table garbage` said that its files stay for good.
With `s3://warehouse/uploads/seed.parquet` the file went.

**Cause.** `Footprint.addFile` enters a foreign file's directory like a table's own, and `tablesIn` lets an entry cover all below it. `Collector.look` then spares the files and forgets them.
By reading, purges free nothing either, a file in a namespace's folder does this to that namespace, and dropping the table does not end it.

**Fix.** Such an entry is *shallow*: a flag in its value says that it covers nothing below. It stays so when its table is erased or leaves.

**Not taken.** A key of another kind. A node of the last release would not find it, and would take the table's manifests for overwritten.

**An earlier release's entry** looks like a former location's. Every six hours a node looks for such entries that have another table below them (`Footprints.narrow`).
It enters the directory of each of the table's files and dates the entry. Once no reader, backup or restore point is older than that, the entry becomes shallow.
`aLooseFileThatAnEarlierReleaseEnteredHoldsUpNoOtherTable` failed before, and `aFileBelowAnotherTablesFormerDirectoryStays` guards the other side.

**Left.** The entry of a table that is dropped or erased first stays as it is, and so do the files that fall due before the entry is narrowed.

**Test.** `StalledDeletionTest.aFileAtTheTopOfTheWarehouseHoldsUpNoOtherTable` and `aFileAtTheTopOfTheWarehouseHoldsNothingUpOnceItsTableIsErased`.
