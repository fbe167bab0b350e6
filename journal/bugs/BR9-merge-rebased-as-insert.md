# The default rebase took a MERGE for an INSERT

- **Found by** a tester, a model, with a stand-in for a plug-in that replaces Spark's MERGE operator. The journal had known the hole, and chose speed.
- **Showed:** two MERGEs of one new key both succeeded on default settings, and the key had two rows.
- **Cause:** `WriteKind.of` took the absence of Spark 4.1's MERGE label for proof of an INSERT.
- **Fix:** that test is gone. Spark's batch appends are `INSERT_OR_MERGE`, which needs the owner's `no-merges`. [The options](../consent-to-rebase.md).
- **Elsewhere:** the other three signs of a blind append are all things that a request has, and none is something that it lacks.
- **Test:** `BlindAppendsTest`, which failed before. Two rows each of `RebaseLimitsTest` and `RacingStatementsTest` required the rebase, and now require the 409 with the same rows.
  `DefaultRebaseTest` and `RebaseConsentTest` use a Spark stream's append where they needed a blind one.
- **Cost:** stock Spark 4.1's INSERTs take turns until the owner sets `no-merges`. [The measurements](../cost-of-safe-defaults.md).
