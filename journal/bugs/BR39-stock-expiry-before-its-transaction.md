# A stock transaction that expires and then fails breaks its table

- **Found by** models, before 60f72f1d.
- **Showed:** the transaction fails, or its rerun is refused, and main names files that are gone.
- **Cause:** the library deletes expired files before it sends the transaction.
- **Open,** rank 2.
- **Suggested fix, untried:** show stock clients a tag on main's head, so that their expiry spares it. In a probe of the library alone, that kept main whole.
- **Test:** `StockLibraryTest.anExpiryInATransactionThatFailsDeletesNothing` and `ExpiringRerunsTest.aRerunThatMayHaveCopiedTheFirstsRowsLeavesTheTableWhole`.

## Why no answer to a commit can fix it

Before the deletions the catalog has seen only a load, the same as any reader's, and the client may die before it sends more. So only that load's reply, or storage, can stop them.
The same holds for live vectors and files that came back (BR38).

| Means | Why not |
| --- | --- |
| Show `gc.enabled=false`, or a ref on every snapshot | It stops every stock expiry, the sound ones too. A managed table with vended credentials makes that choice |
| Show a tag on the head | The older snapshots still lose their files while the table lists them |
| Show a snapshot off main | [Built, and it lost more than it saved](../the-anchor.md) |
