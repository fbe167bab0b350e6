# A retried stock transaction brings back rows that a rival deleted

- **Found by** models, before 60f72f1d.
- **Showed:** a transaction's overwrite validates from an earlier step of the same transaction. A rival deletes rows of its input, the retry lands, and the rows are back.
- **Cause:** Iceberg's library validates the step only from there on, and the request does not say where it began.
- **Fix:** `UnseenDeletes` refuses a later step of a retried stock Java transaction, if it adds rows and removes a file that any of the table's deletes may reach. Waybill's client validates such a step itself.
- **Not possible:** minding only the deletes since the first try. The library replays a transaction before it sends anything, so the catalog may never see that try.
- **Cost:** a sound retry is refused too, if the file had deletes before. The step lands if it comes first in its transaction, or by itself.
- **Test:** `SelfCompactionTest.aRetriedTransactionsOverwriteBringsBackNoRowsThatARivalDeleted`.
