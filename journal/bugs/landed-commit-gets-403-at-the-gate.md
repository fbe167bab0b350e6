# An open node answers 403 to the resend of a landed commit

**Found by** a model, testing the core at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.** Leave the balancer's name out of one node's `http.allowed-hosts`. An append for that host got 200 from another node, and the same bytes under the same key got 403 from this one.
Clients delete a commit's files after a 403. Only the status was measured. With the name on every node, the resend got 200.

**Cause.** `OpenGate.admit` refuses before any key is looked at. A secured cluster has `TokenGate.withoutCleanUp` for this. By reading, a bad `Waybill-Rebase` gets an unrecorded 400 in the same way.

**Fix.** A change for an unknown host gets 504, which says that its outcome is unknown. Reads still get 403. A bad `Waybill-Rebase` is refused by every node alike, so those bytes never landed.

**Rejected.** 422 says that the commit failed, so its sender would run it again. At a 503, Iceberg 1.10 deletes a create's manifests.

**Test.** `MisplacedNodeTest.theResendOfALandedCommitInvitesNoCleanUp`.
