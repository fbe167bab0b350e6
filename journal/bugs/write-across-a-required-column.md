# A write or a rollback crossed a REPLACE that required a column

- **Found by** the tester `v-rows`, a model, in the fix of [BR3](BR3-append-across-replaced-types.md).
- **Showed:** a replace made a column `NOT NULL` during an INSERT of a null, and Spark then read the null as 0. If the replace added such a column, reads failed.
  A rollback across the replace also showed a null as 0.
- **Cause:** the checks on new files, on branches and in our client compared only types.
- **Fix:** `Promotions.unfilled` names the required columns that files may leave without a value, and all three checks ask it.
  - Our Java client does not relabel its files across such a change.
  - `FormerTypes` notes each column that becomes required. `NewFileTypes` refuses a Parquet data file whose footer counts nulls there, or lacks the column.
  - `BranchSchemas` refuses a move to such a snapshot unless a branch led to it, and a replace that leaves one under a side branch.
- **Rejected without a trial:** refusing every file that declares the column optional, which would shut out a writer that declares all columns so. Holding every branch to
  its head's schema, which would ban `allowIncompatibleChanges`. The manifests' counts of nulls, which a table's metrics mode can turn off.
- **Test:** `RequiredColumnsTest`. Five of its tests fail without the fix.
- **Cost:** once a table has required a column, it makes more requests to storage for each new data file, for good. If it has lost a type too, it reads each footer twice.
  Neither was timed. The client and the check on branches go by schemas, so they also refuse rows that happen to have no null.
- **Left,** with an expected failure for each:
  - A stock writer's file lands if it is ORC or Avro, or if its footer does not show the null. Parquet counts no nulls for a struct, list or map, and a member's count includes its parents'.
  - A rollback within a branch's history can reach nulls that were deleted before the user required the column.

  No fix for either was tried, for lack of time. Columns that became required under an earlier release, or before a register, are not remembered.

## What the fix's tester found

The tester was a model, with real Spark.

- **A table without a main branch** kept a null on a side branch across the replace, and a fast-forward then published it. `BranchSchemas` knew a replace by its discarding main. It now assumes one where there is no main,
  which also refuses `requireColumn` on such a table. `aReplaceLeavesNoOldRowsUnderABranchOfATableWithoutMain` failed before.
- **Open, rank 1: our client does not protect a Spark stream** that writes ORC or Avro. The stream keeps its old schema, but its table object is fresh at each batch. This is the first open case by another route.
  Left to try: refuse a new file whose manifest entry counts nulls in such a column, and read the schemas of ORC and Avro files.
- **Open, rank 3, and new with the fix: rows without nulls get 400** if their snapshot names the older schema and is on no branch. That is so for an append through a stale stock PyIceberg object, and for the undoing of a rollback.
  Left to try: judge a new snapshot by its footers alone. `aRollbackOfRowsThatWereVouchedForCanBeUndone` is expected to fail.
