# An overtaken transaction dropped its own equality deletes

- **Found by** a tester, a model, with random transactions on real rows against a real node.
- **Showed:** a transaction upserted a key, rewrote all of the table's files, and made one more step. A rival appended that key first. The upsert's snapshot had the key once, and the last had it twice. Stock clients and Waybill's did this alike.
- **Cause:** Iceberg's library drops delete files that are older than all data. Its retry reuses the manifest from which the first try dropped them, though the rival's rows are older still.
  5982ddea refused a stock retry if the table had deletes before, and landed the others. [Judging by the first try](BR80-stock-changes-fail-beside-appends.md) let that one land too.
- **Fix:** `RebaseRules.requireOwnDeletesKept` answers 409 if a retried or rebased step drops an earlier step's equality deletes while its parent has older rows. A compaction that writes new equality deletes passes.
- **Not chosen:** keeping the file, as [`NeededDeletes`](M3-deletes-undone.md) does. That rule does not see the other steps, and the reused entry has the first try's number.
- **Cost:** such a transaction is refused even if the rival's keys are others. It lands without a rival, or if the step commits by itself.
- **Left,** by reading: a transaction that has also expired its base and deleted those files must land, and so is not checked.
- **Test:** `SelfCompactionTest.anOvertakenTransactionCannotDropItsOwnEqualityDeletes`.
