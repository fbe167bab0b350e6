# BR66: a replayed create carries another table's access, or gets 503 for good

**Found by** a model, testing grants and storage credentials at 60f72f1d.

**How it showed.**

- A table was renamed, and a new one took its name. The replay of its create showed the first table, with keys to the second. The principal had `write` on both.
- After its principal's grant was revoked, ten resends of a landed create all got 503. Without `X-Iceberg-Access-Delegation` they got 200.

**Cause.** `Delegation.afterCreate` finds the directories by name, and answers every failure with 503, a denial included.

**Fix.** A replay carries access only if the grant still holds and the name still has the UUID that the reply shows. Otherwise it is the plain replay.

**Test.** `SignedAccessTest.aReplayedCreateOpensNoOtherTable` and `aReplayedCreateGetsItsOutcomeAfterARevocation`.

**Cost.** A replay waits for one more read index.
