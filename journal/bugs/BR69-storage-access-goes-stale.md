# BR69: storage access stops at a rename, an expired token or a new directory

**Open,** rank 3.

**Found by** two models, testing storage credentials at 60f72f1d.

**How it showed.**

- With signing, a running query got 403 once its table was swapped for a rebuilt one, though its principal could read both.
- Stock PyIceberg raised `SignError` with 401 once its token had expired.
- An admin added a file from another directory. The next load showed it, with keys that could not read it.

**Cause.**

- `Permit.endpoint` names a table only by its name.
- PyIceberg logs in again only when a catalog call is refused, and its signer is not one.
- `DirectoryFinder` keeps directories for a minute under a tag that a commit of files does not change. The ETag does not cover them either, so a client can keep such keys for half of their life.

**Suggested fix, not tried.** Put the table's UUID in the endpoint, with a ticket that only signs and is judged by the grants of the moment. Put the directories' version in both tags.

**Test.** `SignedAccessTest.aQueryReadsOnAfterItsTableIsRenamed` and `aLoadOpensADirectoryThatWasJustAdded`, and `test_a_stock_tables_signer_outlives_its_token`.
