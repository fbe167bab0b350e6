# A transaction between two full queues never landed

- **Found by** the tester `t2-access`, a model. The fix for the stream of transactions caused it.
- **Showed:** with slow storage and 900 appenders on each of two tables, ten of ten transactions on both got 503.
- **Cause:** a transaction kept one place for 2 s and then went to the back of the other line, so with two lines of over 2 s it never had both.
- **Fix:** it gives its places back only if the line in which it waits has stood still, for 2 s at first and twice as long each time.
- **Test:** `LaneTest.aTransactionKeepsItsSlotInOneQueueWhileTheOtherMoves`.
- **Cost:** transactions that wait in a slow line keep their places in a healthy table's queue, for up to a minute.
