# BR69: storage access stops at a rename, an expired token or a new directory

**Partly fixed.** What is left has rank 3.

**Found by** two models, testing storage credentials at 60f72f1d.

**How it showed.**

- With signing, a running query got 403 once its table was swapped for a rebuilt one, though its principal could read both.
- Stock PyIceberg raised `SignError` with 401 once its token had expired.
- An admin added a file from another directory. The next load showed it, with keys that could not read it.

**Cause.**

- `Permit.endpoint` names a table only by its name.
- PyIceberg logs in again only when a catalog call is refused, and its signer is not one.
- `DirectoryFinder` keeps directories for a minute under a tag that a commit of files does not change. The ETag does not cover them either, so a client can keep such keys for half of their life.

**Fix.**

- Endpoints carry the table's UUID. If the name has lost that table in the last day, the node finds its new name and judges the grants on both.
- A rename notes who had grants on the name (`LastUsers`). While they keep them, their reads are signed for an hour after a swap, and for a minute while the name is free. A later grant opens nothing.
- The tag under which a node keeps a table's directories has a hash of them.

**Test.** `SignedAccessTest.aQueryReadsOnAfterItsTableIsRenamed`, `aQueryUnderATablesOwnGrantReadsOnAfterASwap`, `aGrantAfterASwapDoesNotOpenTheRetiredTable`, `aRenameIntoAClosedNamespaceEndsAQueryAndShowsItNoName` and `aLoadOpensADirectoryThatWasJustAdded`.

**Cost.** Each signature, and each load with access, lists the table's directories in the ledger. Each node walks all names once for a renamed table that is still being read. Speed was not measured.

**What stays open.** Stock PyIceberg's signer still ends with its token (`test_a_stock_tables_signer_outlives_its_token`).
It sends only what it had at the load. To serve it for ever, the catalog would have to accept an expired token, or put a credential without an end into the endpoint.
Either lets a stolen token, or a principal that its provider has removed, reach storage for good. That is worse than the refusal, so neither was built.
