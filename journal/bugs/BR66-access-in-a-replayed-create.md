# BR66: a replayed create carries another table's access, or gets 503 for good

**Open,** rank 3.

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.**

- A table was renamed, and a new one took its name. The replay of its create showed the first table, with keys to the second. The principal had `write` on both.
- After its principal's grant was revoked, ten resends of a landed create all got 503. Without `X-Iceberg-Access-Delegation` they got 200.

**Cause.** `Delegation.afterCreate` finds the directories by name, and answers every failure with 503, a denial included.

**Suggested fix, not tried.** Return the replay without access if the grant is gone, or the name has another table.

**Test.** `SignedAccessTest.aReplayedCreateOpensNoOtherTable` and `aReplayedCreateGetsItsOutcomeAfterARevocation`.
