# A refused transaction ends a dropped table's grants

**Found by** a model, testing the fix of [BR61](BR61-grants-open-next-table.md), which caused it.

**How it showed.** A reader had `read` on `s.a`, which was then dropped. A transaction that would create `s.a` got 409 for a requirement on `s.z`.
After an undrop of `s.a`, the reader got 403. It got 200 without the transaction, and on 60f72f1d.

**Cause,** from reading the code. `Target.apply` throws `InTheWay` before the transaction's other tables are checked, so the node ends the grants for a request that then fails.

**Fix.** `Attempt` takes the names after every other check of every table. An undrop had the same order, and now checks its location first too.

**Test.** `LeftGrantsTest.aRefusedTransactionEndsNone`.

**Cost.** A create that is handed back writes a metadata file and deletes it. A rival can still fail the request in the second between its two tries, when the grants have already ended.
