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
- The tag under which a node keeps a table's directories has a hash of them.

**Test.** `SignedAccessTest.aQueryReadsOnAfterItsTableIsRenamed`, `aRenameIntoAClosedNamespaceEndsAQueryAndShowsItNoName` and `aLoadOpensADirectoryThatWasJustAdded`.

**Cost.** Each signature, and each load with access, lists the table's directories in the ledger. Each node walks all names once for a renamed table that is still being read. Speed was not measured.

**What stays open.** A grant on the table alone stays with the name, so its query stops at a swap (`aQueryUnderATablesOwnGrantReadsOnAfterASwap`).
Letting it follow would also open the retired table to whoever is granted the name later.
Stock PyIceberg's signer still ends with its token (`test_a_stock_tables_signer_outlives_its_token`). A ticket in the endpoint would be a second credential that outlives the token, and was not built.
