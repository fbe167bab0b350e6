# What stock clients do wrong on their own side

Found by the testers `engines`, `clients` and `t-clients`, all models. The fixer `clients`, a model, read the source of Iceberg 1.12.0 and PyIceberg 0.11.1 for a way to stop
each from the catalog. Waybill's own clients have none of these but the last.

## An expiry inside a transaction that fails

`RemoveSnapshots.commit` calls `ops.commit` and then `cleanExpiredSnapshots`. In a transaction, `ops` is `TransactionTableOperations`, whose `commit` and `refresh` only set
and return a field. So the files are deleted, straight from storage, before the first request about them. The catalog has seen only a load. Showing `gc.enabled=false` in
every load would stop it, and every other expiry too. **No fix is possible** for a transaction that fails. [A sound one lands](../expiry-in-a-transaction.md). Test: `StockLibraryTest.anExpiryInATransactionThatFailsDeletesNothing`.

## An expiry deletes a Puffin file with live deletion vectors

The catalog [now steers the library](C1-stock-expiry-deletes-live-vectors.md) to its safe clean-up, unless another expiry overlaps it.

## Tags, and columns in a transaction, starve

`BaseTransaction.applyUpdates` loads the table and, if it is another object, commits each step again. `UpdateSnapshotReferencesOperation.commit` and `SchemaUpdate.commit` pass the base
that they were made with, so `TransactionTableOperations.commit` throws, and `PendingUpdateFailedException` ends the retries. The catalog sees two loads, which look like any reader's.
To help, it would have to answer the second with an old version, which breaks linearizable reads, or stop commits after every load. **No fix is possible.**
Tests: `StockLibraryTest.aTagLandsBesideAnAppend`, `aTransactionsNewColumnLandsBesideAnAppend`.

## A lost reply fails the statement

PyIceberg's `RestCatalog.commit_table` posts once, and `_RETRY_ARGS` retries only refused tokens. Iceberg's `RESTTableOperations.commit`, which Trino uses, throws when the connection breaks.
The reply is the only thing that the catalog can send, and it is what was lost. **No fix is possible** in the catalog; a proxy that resends helps, and the manual has one.
Tests: `test_stock_pyiceberg_survives_a_lost_reply`, `TrinosLostReplyTest`.

## PyIceberg deletes recent metadata files

With `write.metadata.delete-after-commit.enabled`, `Catalog._delete_old_metadata` deletes each file that is in its old version's metadata log and not in the reply's.
The catalog starts that log again after a version that has no file, because DuckDB reads a log with gaps wrongly. It sends no request first, and goes by the reply alone, so only a false property or another log would stop it.
**No fix is possible**: see [KW6](KW6-metadata-log-starts-again.md). Test: `test_a_commit_deletes_no_metadata_file_that_the_table_keeps`.

## An overwrite crashes after a new spec

`ManifestFilterManager` takes `specsById` in its constructor, and looks each manifest's spec up in it. The merge that sets this off may come before the spec changes, so no
rule about merging after a change of spec prevents it; only never merging does. It throws before any request. See [KT1](KT1-overwrite-crashes-after-a-new-spec.md).
