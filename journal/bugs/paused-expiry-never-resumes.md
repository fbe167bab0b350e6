# A managed table does not expire again after a pause

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. Set `waybill.expire.enabled=false` on the catalog.
2. Overwrite a table that has its own `waybill.managed=true`, and a short retention and grace.
3. Unset the pause 40 s later.

A table that was made afterwards lost its overwritten file. 65 s after that, the first still had both snapshots and the file, and `table garbage` said that nothing was due. Without the pause the file went.

**Cause.** `Expirer.expire` returns false while there is no retention, so `Janitor.tend` deletes the table's `Changed` row. Only a commit or a rename brings it back. By reading, the same holds for a table that is made managed before cluster format 2.

**Fix.** A table with several snapshots keeps that row while its own properties ask for a retention (`Managed.asksForRetention`). A table that has lost the row already needs one commit.

**Test.** `StalledDeletionTest.expiryResumesAfterAPause`.
