# A retried stock transaction brings back rows that a rival deleted

- **Found by** models, before 60f72f1d.
- **Showed:** a transaction's overwrite validates from an earlier step of the same transaction. A rival deletes rows of its input, the retry lands, and the rows are back.
- **Cause:** Iceberg's library validates the step only from there on, and the request does not say where it began.
- **Fix:** `UnseenDeletes` refuses a later step of a retried stock Java transaction, if it adds rows and removes a file that any of the table's deletes may reach. Waybill's client validates such a step itself.
- **A wrong guess:** that minding only the deletes since the first try is impossible, since the catalog may never see that try. [Its manifest list shows where it stood](BR80-stock-changes-fail-beside-appends.md).
- **Cost:** a sound retry is refused too, if the file had deletes before and that list is gone. The step lands if it comes first in its transaction, or by itself.
- **Test:** `SelfCompactionTest.aRetriedTransactionsOverwriteBringsBackNoRowsThatARivalDeleted`.
