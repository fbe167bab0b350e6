# A new cluster's first changes have no events

**Open,** rank 3.

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Start three new nodes, and create a namespace and a table as soon as all pass `/readyz`. `GET /v1/events?since-ms=0` lacked the namespace in both runs and the table in one,
with `more` false and no 410. After a wait of 6 s, every change had its event.

**Cause.** A new cluster begins in format 1, in which `Transaction.command` leaves events out, and `Node.introduce` takes a second or more to raise it. By reading, a founder that dies in that second holds it there until it returns.

**Suggested fix, not tried.** Begin an empty ledger in the newest format. Or answer changes with 503 while it is empty and in format 1.

**Test.** `YoungClusterTest.aChangeThatLandsBeforeTheFoundersAgreeOnAFormatHasItsEvent`.
