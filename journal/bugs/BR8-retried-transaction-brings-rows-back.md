# A retried stock transaction brings back rows that a rival deleted

- **Found by** models, before 60f72f1d.
- **Showed:** a transaction's overwrite validates from an earlier step of the same transaction. A rival deletes rows of its input, the retry lands, and the rows are back.
- **Cause:** Iceberg's library validates the step only from there on, and the request does not say where it began.
- **Open,** rank 2.
- **Suggested fix, untried:** refuse a retried transaction that removes a file which has gained deletes since its first try. That would refuse sound retries too.
- **Test:** `SelfCompactionTest.aRetriedTransactionsOverwriteBringsBackNoRowsThatARivalDeleted`.
