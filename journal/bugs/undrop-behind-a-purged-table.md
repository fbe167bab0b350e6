# No undrop reaches a whole table behind one that Spark purged

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. Drop `t`, and create and fill another `t`.
2. Drop that one plainly and delete its file, as Spark's `DROP TABLE ... PURGE` does.
3. Run `table undrop` twice.

Both tries failed on the second table's file, though the first was whole. With the second renamed away, the first came back.

**Cause.** `TableNames.undrop` falls back only to drops with `purgeRequested`.

**Fix.** After those, it takes the newest drop of another UUID whose refs are whole. An earlier drop of the same UUID would lack commits, and is passed over.

**Test.** `UnsoundFilesTest.anUndropReachesAWholeTableBehindOneWhoseFilesAnEngineDeleted`.
