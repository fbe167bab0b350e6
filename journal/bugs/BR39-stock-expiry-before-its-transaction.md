# A stock transaction that expires and then fails breaks its table

- **Found by** models, before 60f72f1d.
- **Showed:** the transaction fails, or its rerun is refused, and main names files that are gone. Iceberg before 1.10 also deletes live files on a table without `waybill-head`.
- **Cause:** the library deletes expired files before it sends the transaction.
- **Open,** rank 2.
- **Suggested fix, untried:** show stock clients a tag on main's head, so that their expiry spares it. In a probe of the library alone, that kept main whole.
- **Test:** `StockLibraryTest.anExpiryInATransactionThatFailsDeletesNothing`, `ExpiringRerunsTest.aRerunThatMayHaveCopiedTheFirstsRowsLeavesTheTableWhole` and `HeadTagTest`.
