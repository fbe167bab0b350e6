# A refused transaction ends a dropped table's grants

**Open,** rank 3. **Found by** a model, testing the fix of [BR61](BR61-grants-open-next-table.md), which caused it. That fix stays, since the old bug let readers in and this one only shuts them out.

**How it showed.** A reader had `read` on `s.a`, which was then dropped. A transaction that would create `s.a` got 409 for a requirement on `s.z`.
After an undrop of `s.a`, the reader got 403. It got 200 without the transaction, and on 60f72f1d.

**Cause,** from reading the code. `Target.apply` throws `InTheWay` before the transaction's other tables are checked, so the node ends the grants for a request that then fails.

**Suggested fix,** not tried. Hand the request back only once every part of it has passed.

**Test.** `LeftGrantsTest.aRefusedTransactionEndsNone`, expected to fail.
