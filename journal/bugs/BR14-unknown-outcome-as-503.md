# Stock PyIceberg took "may have landed" for a failure

- **Found by** a model, from PyIceberg's source.
- **Showed:** a commit whose outcome was unknown got 503. PyIceberg 0.11.1 raises `CommitStateUnknownException` only for 500, 502 and 504, and `ServiceUnavailableError` invites a rerun that doubles rows.
- **Cause:** the status was chosen for Iceberg's Java library, which resends at a 503.
- **Fix:** `UnknownOutcome` answers 504 to a commit from any other library that names itself in `X-Client-Version`. It took over the same rule for creates, and now keeps the cause in the message.
  A sender that names no library still gets the 503 that the manual promised it.
- **Elsewhere:** HAProxy makes 503s of its own, and did not resend at a 504. `deploy/haproxy.cfg` now resends at both, and applies the same rule to its last answer.
- **Not chosen:** 504 for everyone, since Iceberg's Java library would no longer resend. 504 for senders without a key, since a PyIceberg that sent keys would get the bug back.
- **Test:** `UnknownOutcomeTest` and `HaProxyResendTest.pyIcebergsCommitIsResentAndThenToldUnknownInItsOwnTerms`, which failed before.
- **Cost:** an older `haproxy.cfg` no longer resends those libraries' commits when a node answers that it cannot tell.
