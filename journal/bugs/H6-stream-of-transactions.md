# A stream of transactions that waited for one table's storage stopped a healthy table

- **Found by** the tester `t-ledger`, a model. The fix for H6 was incomplete.
- **Showed:** storage answered no write under one table, and ten transactions a second named it and a healthy table. Appends to the healthy table
  took about 11 s or more at the median, and 43 and 4 of 100 got 503 in two runs. In 27a0e44 all did.
- **Cause:** each transaction got its own 2 s in the healthy table's queue, and an append that was built again landed behind the next one. Nothing
  remembered that the other table's storage was stuck. A transaction also kept its place in one queue while it waited 60 s for a place in another.
- **Fix:** once a step has given way, the writes that were under way when it queued count as late. While one of those lies in a table's metadata
  directory, a transaction on that table makes its first attempt outside the queues. Its own writes then keep the mark alive, and if they succeed
  its next attempt queues as usual. A transaction holds places for 2 s while it waits for another, then gives them back and begins with the full queue.
- **Test:** `HeldTablesTest.laterTransactionsOnAStuckTableHoldNoAppendUp`, `LaneTest.aTransactionThatWaitsForASlotInOneQueueGivesUpItsSlotInAnother`.
  In one run of the tester's script, none of 100 appends failed and the slowest took 0.2 s.
- **Cost:** while a table has a late write, a transaction on it loses its first attempt to any other commit. The transactions of an outage's first
  2 s still delay their healthy tables, by up to 4 s. The rule for places [had to be mended](H6-transaction-between-full-queues.md).
- **Left:** [storage that is slow](H6-slow-transactions-undo-a-queue.md), but answers.
