# A transaction with an expiry was refused, and main was then unreadable

- **Found by** the tester `t4-last`, a model, with stock Iceberg 1.10.1. Fixed by `stock`, a model.
- **Showed:** two appends and `retainLast(1)` in one transaction always got 400. The fixer found that one append is enough on a node that has just started: that got 409.
- **Cause:** the library's expiry deletes lists and manifests before the commit is sent. The catalog wanted the list of each new snapshot, and the list and dropped manifests
  of its parent, also where the request removes that snapshot. Its caches often hid the second part.
- **Fix:** a snapshot that the request removes needs no list. The next one that stays answers for its files (`Survivor`), and is compared with what is left of the base.
  This path is taken only if a file really is gone. It stores nothing new.
- **Test:** `ExpiringTransactionsTest`, `StockLibraryTest.aTransactionThatExpiresItsOwnSnapshotLands`. A throwaway test sent 500 tables one or two random transactions each,
  on formats 1 to 3, with deletes, compactions, upgrades, tags and cold caches. The catalog refused none.
- **Cost:** where the base's manifests are gone, only counts show that the new list loses or revives no file. If its list is gone too, all the survivor's manifests are read
  into memory, and only a loss is noticed. A file that a vanished manifest had can count as live for up to a day after such a step deleted it.
- **Left:** the catalog cannot write such a snapshot again, so one that needs other numbers gets 409. A confined writer gets 403 for a file outside the table's directories
  that only vanished files could vouch for. Like any other failure of such a transaction, these break the table.
- **Rejected:** dropping the table's censuses after such a commit. A new one would forget the inputs of a vanished compaction, which could then be added again.
- **Later** narrowed to appends: see [expired-steps-go-unchecked.md](expired-steps-go-unchecked.md). Then [replaced](../expiry-in-a-transaction.md).
