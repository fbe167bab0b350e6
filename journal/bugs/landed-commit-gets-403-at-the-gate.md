# An open node answers 403 to the resend of a landed commit

**Open,** rank 3.

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Leave the balancer's name out of one node's `http.allowed-hosts`. An append for that host got 200 from another node, and the same bytes under the same key got 403 from this one.
Clients delete a commit's files after a 403. Only the status was measured. With the name on every node, the resend got 200.

**Cause.** `OpenGate.admit` refuses before any key is looked at. A secured cluster has `TokenGate.withoutCleanUp` for this. By reading, a bad `Waybill-Rebase` gets an unrecorded 400 in the same way.

**Suggested fix, not tried.** Refuse a change with a status that invites no clean-up, such as 421 or 422.

**Test.** `MisplacedNodeTest.theResendOfALandedCommitInvitesNoCleanUp`.
