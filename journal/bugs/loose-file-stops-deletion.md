# One file at the top of the warehouse stops deletion for every table

**Open,** rank 2.

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Add `s3://warehouse/seed.parquet` to one table, and overwrite another that is managed and has a default location. Its erased file stayed, and `table garbage` said that its files stay for good.
With `s3://warehouse/uploads/seed.parquet` the file went.

**Cause.** `Footprint.addFile` enters a foreign file's directory like a table's own, and `tablesIn` lets an entry cover all below it. `Collector.look` then spares the files and forgets them.
By reading, purges free nothing either, a file in a namespace's folder does this to that namespace, and dropping the table does not end it.

**Suggested fix, not tried.** Give such a directory an entry of another kind, which does not cover those below it.

**Test.** `StalledDeletionTest.aFileAtTheTopOfTheWarehouseHoldsUpNoOtherTable`.
