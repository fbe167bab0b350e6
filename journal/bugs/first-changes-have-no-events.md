# A new cluster's first changes have no events

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Start three new nodes, and create a namespace and a table as soon as all pass `/readyz`. `GET /v1/events?since-ms=0` lacked the namespace in both runs and the table in one,
with `more` false and no 410. After a wait of 6 s, every change had its event.

**Cause.** A new cluster begins in format 1, in which `Transaction.command` leaves events out, and `Node.introduce` takes a second or more to raise it. By reading, a founder that dies in that second holds it there until it returns.

**Fix.** A founder hears all the others before its log begins, and their profiles show whether any runs 6335daf or older. If none does, it puts format 2 in force before it serves (`ClusterFormat.leaveFirst`).

**Rejected.** Waiting for the negotiation would stop a majority whose third founder has died. Beginning in the newest format unasked would halt a founder of an earlier release.

**Cost.** One command before a new cluster is ready. The later formats are still negotiated afterwards.

**Test.** `FirstStartsTest.aNewClustersFirstChangeHasItsEvent` and `ClusterFormatTest`. The earlier test had no node, and so no founding.
