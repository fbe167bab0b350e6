# A secured node without a majority answered 503 to a landed commit

**Found by** a model, from reading the gates. It is the rest of [BR14](BR14-unknown-outcome-as-503.md).

**How it showed.** A commit lands on a secured cluster, and a balancer resends it to a node that has lost its majority. PyIceberg 0.11.1 raised
`ServiceUnavailableError`, which invites a rerun that doubles the rows. Iceberg 1.10.1 threw `ServiceUnavailableException` for its create. That table stayed readable, since the catalog copies a create's manifests.

**Cause.** `UnknownOutcome` wrapped only the catalog's handler. A token cannot be checked without a majority, so the gate answered first.
A node that lacks the secret, and a replay that finds no room in the buffers, went past it too.

**Fix.** `Exchange` applies the rule to every answer of a standard commit. The gate keeps no stranger's body, so there a commit of Iceberg's Java library without a key counts as a create.

**Not chosen.** 504 for every commit that the gate turns away. Iceberg 1.12 would no longer resend it.

**Test.** `UnknownOutcomeTest.soDoesOneWhoseSenderCannotBeChecked`.
